#pragma once

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

namespace landfall::detail {

/// Keeps the peer-event handler within the life of its node. It has to capture the node to call
/// `readmit`, and a queue that outlives the node still runs the events that were waiting in it.
class HandlerGate {
 public:
  /// Calls `handle`, unless the gate is shut.
  void pass(const auto& handle) {
    std::unique_lock lock(mutex_);
    if (is_shut_) return;
    const auto place = inside_.insert(inside_.end(), std::this_thread::get_id());
    lock.unlock();
    handle();
    lock.lock();
    inside_.erase(place);
    left_.notify_all();
  }

  /// Waits for the handlers that are running, unless one of them is the caller. The wait is
  /// bounded, since a handler may be waiting for the caller, as when both call exit().
  void shut() {
    std::unique_lock lock(mutex_);
    is_shut_ = true;
    if (std::ranges::count(inside_, std::this_thread::get_id()) > 0) return;
    // Second by second, so that a pause of the whole process uses up only one.
    for (int waited_s = 0; waited_s < longest_wait_s && !inside_.empty(); ++waited_s) {
      left_.wait_for(lock, std::chrono::seconds(1), [this] { return inside_.empty(); });
    }
  }

 private:
  static constexpr int longest_wait_s = 5;

  std::mutex mutex_;
  std::condition_variable left_;
  std::list<std::thread::id> inside_;
  bool is_shut_ = false;
};

}  // namespace landfall::detail
