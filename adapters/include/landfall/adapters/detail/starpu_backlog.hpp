#pragma once

#include <starpu.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstddef>

#include "landfall/types.hpp"

namespace landfall::starpu::detail {

/// How many of StarPU's tasks wait for a worker. Counting takes a lock that workers hold, so it is
/// done as transfers end, and the network thread only reads the result.
class ReadyTasks {
 public:
  /// Call it while holding a handle, so that StarPU cannot have shut down.
  void count() {
    const Clock::time_point now = Clock::now();
    if (now - counted_at_.load(std::memory_order_relaxed) < between_counts) return;
    const unsigned workers = std::max(starpu_worker_get_count(), 1U);
    // Tasks that are running count as ready too.
    const unsigned each = std::max(starpu_task_nready(), 0) / workers;
    workers_.store(workers, std::memory_order_relaxed);
    backlog_.store(std::max(each, 1U) - 1, std::memory_order_relaxed);
    counted_at_.store(now, std::memory_order_relaxed);
  }

  [[nodiscard]] std::size_t backlog() const {
    const bool is_fresh = Clock::now() - counted_at_.load(std::memory_order_relaxed) < valid_for;
    return is_fresh ? backlog_.load(std::memory_order_relaxed) : 0;
  }
  [[nodiscard]] unsigned workers() const { return workers_.load(std::memory_order_relaxed); }

 private:
  static constexpr std::chrono::microseconds between_counts{50};
  /// A few of the longest pauses for grouping.
  static constexpr std::chrono::milliseconds valid_for{4};

  std::atomic<Clock::time_point> counted_at_{};
  std::atomic<unsigned> backlog_{0};
  std::atomic<unsigned> workers_{0};
};

/// Visible, so that libraries which hide their symbols share it.
[[gnu::visibility("default")]] inline constinit ReadyTasks ready_tasks;

}  // namespace landfall::starpu::detail
