#pragma once

#include <algorithm>
#include <chrono>

#include "landfall/completion.hpp"

namespace landfall::replay {

/// The time for which a task has had its core, measured without a system call.
///
/// Reading the thread's CPU clock enters the kernel, which may then hand the core to a waiting
/// progress thread. Real tasks give it no such chance. So a task runs in short steps and reads the
/// wall clock after each. Time beyond what a step can take went to another thread.
class TaskClock {
 public:
  /// Ends a step that takes at most `longest` when nothing interrupts it.
  void end_step(std::chrono::nanoseconds longest) {
    const Clock::time_point now = Clock::now();
    used_ += std::min<std::chrono::nanoseconds>(now - last_, longest);
    last_ = now;
  }

  /// Computes until the task has used `work` in all, or until `cancelled()`.
  void spin_until(std::chrono::nanoseconds work, const auto& cancelled) {
    while (used_ < work && !cancelled()) end_step(std::chrono::microseconds(1));
  }

  [[nodiscard]] std::chrono::nanoseconds used() const { return used_; }

 private:
  Clock::time_point last_ = Clock::now();
  std::chrono::nanoseconds used_{};
};

}  // namespace landfall::replay
