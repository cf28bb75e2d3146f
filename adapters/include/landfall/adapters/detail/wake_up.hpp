#pragma once

#include <semaphore.h>

#include <atomic>
#include <chrono>
#include <ctime>

namespace landfall::detail {

/// Lets any thread wake one sleeper, without a lock. Calls made while it is awake count as one, and
/// end its next sleep. A sleep may also end early, for a signal.
class WakeUp {
 public:
  WakeUp() { sem_init(&semaphore_, 0, 0); }
  WakeUp(const WakeUp&) = delete;
  WakeUp& operator=(const WakeUp&) = delete;

  void wake() {
    if (!is_due_.exchange(true)) sem_post(&semaphore_);
  }

  void sleep() {
    if (sem_wait(&semaphore_) == 0) is_due_ = false;
  }

  /// False if nobody called `wake`.
  bool sleep_for(std::chrono::nanoseconds limit) {
    const auto end = std::chrono::steady_clock::now().time_since_epoch() + limit;
    const auto seconds = std::chrono::floor<std::chrono::seconds>(end);
    const timespec deadline{.tv_sec = seconds.count(), .tv_nsec = (end - seconds).count()};
    return sem_clockwait(&semaphore_, CLOCK_MONOTONIC, &deadline) == 0 && is_due_.exchange(false);
  }

 private:
  std::atomic<bool> is_due_{false};
  sem_t semaphore_{};  // Not std::binary_semaphore, which spins before it sleeps.
};

}  // namespace landfall::detail
