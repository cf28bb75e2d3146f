#include "chaos/record/entries.hpp"

#include <chrono>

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

}  // namespace

Micros now_us() {
  static const Clock::duration epoch = find_epoch();
  return (epoch + Clock::now().time_since_epoch()) / std::chrono::microseconds(1);
}

}  // namespace landfall::chaos
