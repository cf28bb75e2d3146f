#pragma once

#include <atomic>
#include <mutex>

#include "landfall/job_stack.hpp"

namespace landfall::replay {

/// A mutex for sections of about a microsecond, at which a thread need not wait: it can leave its
/// section as a job for the holder. So a holder that loses its core stalls nobody, and the busier
/// the mutex is, the more sections run in a row on one warm cache.
class alignas(64) CombiningMutex {
 public:
  /// Sleeping and waking takes tens of microseconds, so it first tries for about as long.
  void lock() {
    if (try_lock(1000)) return;
    mutex_.lock();
    is_held_ = true;
  }

  /// Locks, unless that would take more than a few microseconds. It then leaves the job that
  /// `make_job` makes, and returns false if another thread is sure to see that.
  bool lock_or_leave(const auto& make_job) {
    if (try_lock(150)) return true;
    left_.push(Batch(make_job()));
    return lock_if_jobs_are_left();
  }

  /// Under the lock.
  void run_what_is_left() { left_.take().run_all(); }

  /// Whoever calls it must call `lock_if_jobs_are_left` soon afterwards.
  void unlock() {
    is_held_ = false;
    mutex_.unlock();
  }

  bool lock_if_jobs_are_left() {
    if (left_.empty() || is_held_) return false;
    lock();
    return true;
  }

 private:
  bool try_lock(int tries) {
    for (; tries > 0; --tries, relax()) {
      if (is_held_.load(std::memory_order_relaxed) || !mutex_.try_lock()) continue;
      is_held_.store(true, std::memory_order_relaxed);
      return true;
    }
    return false;
  }

  static void relax() {
#if defined(__x86_64__)
    __builtin_ia32_pause();
#elif defined(__aarch64__)
    asm volatile("yield");
#endif
  }

  std::mutex mutex_;
  std::atomic<bool> is_held_{false};  ///< Waiters spin on reads of this, not on the mutex.
  JobStack left_;
};

}  // namespace landfall::replay
