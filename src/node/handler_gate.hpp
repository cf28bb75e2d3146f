#pragma once

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <list>
#include <memory>
#include <mutex>
#include <thread>

#include "landfall/peer_event.hpp"
#include "node/exit_turn.hpp"

namespace landfall::detail {

/// Keeps the peer-event handler within the life of its node. It has to capture the node to call
/// `readmit`, and a queue that outlives the node still runs the events that were waiting in it.
class HandlerGate {
 public:
  /// From now on, events go to this handler while it exists. The engine hears of it only later, and
  /// may queue events for the one before meanwhile.
  void prefer(const std::shared_ptr<const PeerEventHandler>& handler) {
    const std::scoped_lock lock(mutex_);
    newest_ = handler;
  }

  /// Delivers an event that was queued for `handler`, unless the gate is shut.
  void pass(const PeerEvent& event, const std::shared_ptr<const PeerEventHandler>& handler) {
    std::unique_lock lock(mutex_);
    if (is_shut_) return;
    auto newest = newest_.lock();
    if (!newest) newest = handler;
    const auto place = inside_.insert(inside_.end(), std::this_thread::get_id());
    lock.unlock();
    (*newest)(event);
    newest.reset();  // Its destructor may destroy the node, which shuts this gate.
    lock.lock();
    inside_.erase(place);
    left_.notify_all();
  }

  /// Waits for the handlers that run on other threads. The wait is bounded, since one of them may
  /// be waiting for the caller. Those that are held in exit() are not waited for.
  void shut() {
    std::unique_lock lock(mutex_);
    is_shut_ = true;
    const auto is_alone = [this] {
      return is_exiting_alone() ||
             std::ranges::count(inside_, std::this_thread::get_id()) == std::ssize(inside_);
    };
    // Second by second, so that a pause of the whole process uses up only one.
    for (int waited_s = 0; waited_s < longest_wait_s && !is_alone(); ++waited_s) {
      left_.wait_for(lock, std::chrono::seconds(1), is_alone);
    }
  }

 private:
  static constexpr int longest_wait_s = 5;

  std::mutex mutex_;
  std::condition_variable left_;
  std::list<std::thread::id> inside_;
  std::weak_ptr<const PeerEventHandler> newest_;
  bool is_shut_ = false;
};

}  // namespace landfall::detail
