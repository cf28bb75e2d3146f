#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

#include "harness/program.hpp"

namespace landfall::scenario {

/// Runs actions at their times, on threads that live as long as the process.
class Timers {
 public:
  using Action = std::function<void()>;

  void add_thread() { std::thread(&Timers::serve, this).detach(); }

  void after(i64 delay, Action action) {
    {
      const std::lock_guard lock(mutex_);
      due_.emplace(now_ns() + delay, std::move(action));
    }
    changed_.notify_one();
  }

  /// From now on, every action is due at once.
  void hurry() {
    const std::lock_guard lock(mutex_);
    hurries_ = true;
    changed_.notify_all();
  }

  [[nodiscard]] bool is_idle() {
    const std::lock_guard lock(mutex_);
    return due_.empty() && running_ == 0;
  }

 private:
  void serve() {
    for (std::unique_lock lock(mutex_);;) {
      if (due_.empty()) {
        changed_.wait(lock);
      } else if (const i64 left = due_.begin()->first - now_ns(); left > 0 && !hurries_) {
        changed_.wait_for(lock, std::chrono::nanoseconds(left));
      } else {
        Action action = std::move(due_.extract(due_.begin()).mapped());
        ++running_;
        lock.unlock();
        std::exchange(action, nullptr)();
        lock.lock();
        --running_;
      }
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::multimap<i64, Action> due_;
  int running_ = 0;
  bool hurries_ = false;
};

}  // namespace landfall::scenario
