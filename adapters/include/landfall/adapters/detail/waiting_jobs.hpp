#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <thread>
#include <utility>

#include "landfall/job_line.hpp"

namespace landfall::detail {

/// Jobs that wait for a runtime's threads, oldest first. Pushing takes no lock, so a pre-empted
/// worker cannot hold up the network.
class WaitingJobs {
 public:
  void push(Batch batch) { line_.push(std::move(batch)); }

  /// The oldest job, or null. `number` is 0 before `popped` counts the job, and then gets its place
  /// among all, from 1.
  Job* pop(std::atomic<std::uint64_t>* number = nullptr) {
    if (number != nullptr) *number = 0;
    for (int tries = 1; !is_halted_; ++tries) {
      if (const JobLine::Taken next = line_.take(); next.job != nullptr) {
        if (number != nullptr) number->store(next.number, std::memory_order_release);
        return next.job;
      }
      if (line_.empty()) break;
      // Another thread is about to show the next, and a runtime is slow to send this one back.
      tries < 32 ? std::this_thread::yield()
                 : std::this_thread::sleep_for(std::chrono::microseconds(50));
    }
    return nullptr;
  }

  /// Each `pop` that begins from now on returns null.
  void halt() { is_halted_ = true; }

  /// It may include jobs whose push has not finished, which `pop` cannot return yet.
  [[nodiscard]] std::size_t size() const { return line_.size(); }
  [[nodiscard]] std::uint64_t pushed() const { return line_.pushed(); }
  [[nodiscard]] std::uint64_t popped() const { return line_.taken(); }

 private:
  std::atomic<bool> is_halted_{false};
  JobLine line_{std::max(std::thread::hardware_concurrency(), 1U)};
};

}  // namespace landfall::detail
