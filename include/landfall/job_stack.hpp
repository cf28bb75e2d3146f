#pragma once

#include <atomic>
#include <utility>

#include "landfall/handover.hpp"
#include "landfall/ready_queue.hpp"

namespace landfall {

/// Passes jobs between threads without a lock: the building block for `ReadyQueue::push`.
class JobStack {
 public:
  void push(Batch batch) {
    Job* const oldest = batch.pop();
    if (oldest == nullptr) return;
    Job* newest = oldest;
    while (Job* job = batch.pop()) job->next = std::exchange(newest, job);
    detail::hand_over_at(this);
    oldest->next = newest_.load();
    while (!newest_.compare_exchange_weak(oldest->next, newest)) {
    }
  }

  /// Everything pushed so far, oldest first.
  Batch take() { return take(Batch::from_newest); }
  /// The same, for a caller that has its own way to do what `Batch::from_newest` does.
  Batch take(auto from_newest) {
    if (empty()) return {};
    Job* const newest = newest_.exchange(nullptr);
    detail::take_over_at(this);
    return from_newest(newest);
  }

  [[nodiscard]] bool empty() const { return newest_.load() == nullptr; }

 private:
  std::atomic<Job*> newest_{nullptr};
};

}  // namespace landfall
