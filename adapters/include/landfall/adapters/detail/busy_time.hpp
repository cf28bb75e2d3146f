#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>

#include "landfall/types.hpp"

namespace landfall::detail {

/// Estimates the backlog of a runtime that does not count its tasks, from the time for which work
/// has found no free thread.
class BusyTime {
 public:
  void begin() { since_.store(Clock::now(), std::memory_order_relaxed); }

  /// Valid only while the work that `begin` stood for is still waiting.
  [[nodiscard]] std::size_t backlog() const {
    const Clock::time_point since = since_.load(std::memory_order_relaxed);
    return (Clock::now() - since) / per_task;
  }

 private:
  /// Longer than a sleeping thread usually takes to wake, so that an idle runtime reports none.
  static constexpr std::chrono::microseconds per_task{200};

  std::atomic<Clock::time_point> since_{};
};

}  // namespace landfall::detail
