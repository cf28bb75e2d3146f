#pragma once

#include <atomic>
#include <mutex>

namespace landfall::replay {

/// A mutex for sections of well under a microsecond. Going to sleep and waking takes tens of
/// microseconds, so a thread that finds it held first tries again for about as long.
class alignas(64) BriefMutex {
 public:
  void lock() {
    int look = 0;
    for (; look < most_looks; ++look) {
      if (!held_.load(std::memory_order_relaxed) && mutex_.try_lock()) break;
      relax();
    }
    if (look == most_looks) mutex_.lock();
    held_.store(true, std::memory_order_relaxed);
  }

  void unlock() {
    held_.store(false, std::memory_order_relaxed);
    mutex_.unlock();
  }

 private:
  static constexpr int most_looks = 1000;

  static void relax() {
#if defined(__x86_64__)
    __builtin_ia32_pause();
#elif defined(__aarch64__)
    asm volatile("yield");
#endif
  }

  std::mutex mutex_;
  std::atomic<bool> held_{false};  ///< Waiters only read it, which leaves the holder in peace.
};

}  // namespace landfall::replay
