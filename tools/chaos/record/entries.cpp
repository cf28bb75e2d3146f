#include "chaos/record/entries.hpp"

#include <chrono>
#include <cstdlib>
#include <string>

namespace landfall::chaos {

namespace {

/// A thread that is pre-empted between two readings would shift all of its process's times, so the
/// quickest of several tries counts.
Clock::duration find_epoch() {
  Clock::duration epoch{};
  Clock::duration quickest = Clock::duration::max();
  for (int tries = 0; tries < 16; ++tries) {
    const auto before = Clock::now();
    const auto wall = std::chrono::system_clock::now();
    const Clock::duration took = Clock::now() - before;
    if (took >= quickest) continue;
    quickest = took;
    epoch = wall.time_since_epoch() - (before + took / 2).time_since_epoch();
  }
  return epoch;
}

constexpr const char* epoch_variable = "CHAOS_CLOCK_EPOCH";

Clock::duration epoch() {
  static const char* const inherited = std::getenv(epoch_variable);
  static const auto value =
      inherited != nullptr ? Clock::duration(std::stoll(inherited)) : find_epoch();
  return value;
}

}  // namespace

void share_clock_with_children() {
  ::setenv(epoch_variable, std::to_string(epoch().count()).c_str(), 1);
}

Micros now_us() {
  return (epoch() + Clock::now().time_since_epoch()) / std::chrono::microseconds(1);
}

}  // namespace landfall::chaos
