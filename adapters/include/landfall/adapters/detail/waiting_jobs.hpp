#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <utility>

#include "landfall/job_stack.hpp"

namespace landfall::detail {

/// Jobs that wait for a runtime's threads, oldest first. Pushing takes no lock, so a pre-empted
/// worker cannot hold up the network.
class WaitingJobs {
 public:
  void push(Batch batch) {
    pushed_ += batch.size();
    incoming_.push(std::move(batch));
  }

  /// The oldest job, or null. `number` gets its place among all, from 1, before `popped` counts it.
  Job* pop(std::atomic<std::uint64_t>* number = nullptr) {
    if (size() == 0) return nullptr;
    const std::lock_guard lock(mutex_);
    if (taken_.empty()) taken_.append(incoming_.take());
    if (taken_.empty() || is_halted_) return nullptr;
    if (number != nullptr) number->store(popped_ + 1, std::memory_order_release);
    popped_.store(popped_ + 1, std::memory_order_release);
    return taken_.pop();
  }

  /// From now on `pop` returns null.
  void halt() {
    const std::lock_guard lock(mutex_);
    is_halted_ = true;
  }

  /// It may include jobs whose push has not finished, which `pop` cannot return yet.
  [[nodiscard]] std::size_t size() const {
    const std::uint64_t popped = popped_;  // First, so that it cannot exceed the other.
    return pushed_ - popped;
  }
  [[nodiscard]] std::uint64_t pushed() const { return pushed_; }
  [[nodiscard]] std::uint64_t popped() const { return popped_; }

 private:
  JobStack incoming_;
  std::atomic<std::uint64_t> pushed_{0};
  alignas(64) std::mutex mutex_;
  Batch taken_;
  std::atomic<std::uint64_t> popped_{0};
  bool is_halted_ = false;
};

}  // namespace landfall::detail
