#pragma once

#include <chrono>
#include <future>
#include <utility>

namespace landfall {

/// While it lives, it hears when its thread sleeps in `block_on`. So a ready queue can tell a
/// worker that waits for a callback from one that is merely slow.
class [[gnu::visibility("default")]] WaitObserver {
 public:
  WaitObserver(const WaitObserver&) = delete;
  WaitObserver& operator=(const WaitObserver&) = delete;

  static bool is_on_this_thread() { return innermost_ != nullptr; }

  static void wait_for(const auto& future) {
    WaitObserver* const observer = innermost_;
    if (observer == nullptr) return;
    observer->begin_wait();
    while (future.wait_for(observer->keep_waiting()) != std::future_status::ready) continue;
    observer->end_wait();
  }

 protected:
  WaitObserver() = default;
  ~WaitObserver() { innermost_ = outer_; }

 private:
  virtual void begin_wait() = 0;
  /// Returns when to call it again.
  virtual std::chrono::milliseconds keep_waiting() = 0;
  virtual void end_wait() = 0;

  static inline thread_local WaitObserver* innermost_ = nullptr;
  WaitObserver* outer_ = std::exchange(innermost_, this);
};

}  // namespace landfall
