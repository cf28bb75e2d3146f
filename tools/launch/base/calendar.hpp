#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>

#include "landfall/types.hpp"

namespace landfall::launch {

/// The job's own clock, by which the ledger has its deadlines. It starts at the wall clock of the
/// first supervisor, and is steady from then on. Agents follow their supervisor's, and hand it to
/// the next, so the hosts' wall clocks may differ or jump.
class Calendar {
 public:
  using duration = std::chrono::system_clock::duration;
  using time_point = std::chrono::system_clock::time_point;

  static time_point now() { return time_point(Clock::now().time_since_epoch() + offset().load()); }
  /// For another process to `follow`.
  static std::uint64_t reading() { return now().time_since_epoch().count(); }
  static void follow(std::uint64_t reading) {
    offset() = duration(reading) - Clock::now().time_since_epoch();
  }

 private:
  static std::atomic<duration>& offset() {
    static std::atomic<duration> offset =
        std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
    return offset;
  }
};

}  // namespace landfall::launch
