#include "chaos/record/entries.hpp"

#include <chrono>

namespace landfall::chaos {

Micros now_us() {
  static const auto epoch =
      std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
  return (epoch + Clock::now().time_since_epoch()) / std::chrono::microseconds(1);
}

}  // namespace landfall::chaos
