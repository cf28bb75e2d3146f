#pragma once

#include <atomic>
#include <mutex>

namespace landfall::replay {

/// A mutex for sections of well under a microsecond. Going to sleep and waking takes tens of
/// microseconds, so a thread that finds it held first tries again for about as long.
class alignas(64) AdaptiveMutex {
 public:
  void lock() {
    int spins = 0;
    for (; spins < max_spins; ++spins) {
      if (!held_.load(std::memory_order_relaxed) && mutex_.try_lock()) break;
      relax();
    }
    if (spins == max_spins) mutex_.lock();
    held_.store(true, std::memory_order_relaxed);
  }

  void unlock() {
    held_.store(false, std::memory_order_relaxed);
    mutex_.unlock();
  }

 private:
  static constexpr int max_spins = 1000;

  static void relax() {
#if defined(__x86_64__)
    __builtin_ia32_pause();
#elif defined(__aarch64__)
    asm volatile("yield");
#endif
  }

  std::mutex mutex_;
  std::atomic<bool> held_{false};  ///< Waiters spin on reads of this, not on the mutex.
};

}  // namespace landfall::replay
