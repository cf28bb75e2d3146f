#include "protocol/bulk/striping.hpp"

#include <utility>

namespace landfall::protocol {

void Striping::note_arrival(std::uint64_t bytes, Time now, Duration window_time) {
  // Long enough that the chunks granted before the last change count for little.
  constexpr int windows = 8;
  bytes_ += bytes;
  measured_ += now - std::exchange(last_event_, now);
  if (measured_ < windows * window_time) return;
  const double seconds = std::chrono::duration<double>(std::exchange(measured_, {})).count();
  trials_.note_rate(static_cast<double>(std::exchange(bytes_, 0)) / seconds, movers_);
}

}  // namespace landfall::protocol
