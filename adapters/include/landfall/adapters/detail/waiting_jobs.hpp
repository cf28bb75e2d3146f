#pragma once

#include <atomic>
#include <cstddef>
#include <mutex>
#include <utility>

#include "landfall/job_stack.hpp"

namespace landfall::detail {

/// Jobs that wait for a runtime's threads, oldest first. Pushing takes no lock, so a pre-empted
/// worker cannot hold up the network.
class WaitingJobs {
 public:
  void push(Batch batch) {
    size_ += batch.size();
    incoming_.push(std::move(batch));
  }

  /// The oldest job, or null.
  Job* pop() {
    if (size_ == 0) return nullptr;
    const std::lock_guard lock(mutex_);
    if (taken_.empty()) taken_.append(incoming_.take());
    Job* const job = taken_.pop();
    if (job != nullptr) --size_;
    return job;
  }

  /// It may include jobs whose push has not finished, which `pop` cannot return yet.
  [[nodiscard]] std::size_t size() const { return size_; }

 private:
  JobStack incoming_;
  std::atomic<std::size_t> size_{0};
  std::mutex mutex_;
  Batch taken_;
};

}  // namespace landfall::detail
