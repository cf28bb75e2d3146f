#pragma once

#include <atomic>
#include <cstdint>
#include <limits>
#include <mutex>

#include "landfall/adapters/detail/waiting_jobs.hpp"

namespace landfall::openmp::detail {

/// Decides which jobs start in a region, and when the region may end.
///
/// The region owes the jobs that were pushed before `finish`. Later ones start too while those run,
/// since they may be awaited. Then no more start, or a steady stream would keep the region open.
class RegionJobs {
 public:
  enum class Stage : std::uint8_t {
    open,
    ending,  ///< Only jobs that are not owed still run.
    ended,
  };

  explicit RegionJobs(landfall::detail::WaitingJobs& jobs) : jobs_(jobs) {}

  void open() {
    const std::lock_guard lock(mutex_);
    owe_up_to(all);
  }
  void finish() {
    const std::lock_guard lock(mutex_);
    owe_up_to(jobs_.pushed());
  }
  /// For when the last jobs are slow to end, and so may be waiting for later ones.
  void owe_those_that_run() {
    const std::lock_guard lock(mutex_);
    owe_up_to(jobs_.popped());
  }

  /// Gives jobs to `run` until none may start. False if the region is no longer open then.
  bool run_all(const auto& run) {
    std::unique_lock lock(mutex_);
    if (last_owed_ == all) {
      // Until `finish`, the whole run counts as one job that is owed, which saves it the lock.
      count(0, 1);
      lock.unlock();
      while (Job* const job = last_owed_ == all ? jobs_.pop() : nullptr) run(*job);
      lock.lock();
      count(0, -1);
    }
    std::atomic<std::uint64_t> number = 0;
    while (Job* const job = owes_any() ? jobs_.pop(&number) : nullptr) {
      count(number, 1);
      lock.unlock();
      run(*job);
      lock.lock();
      count(number, -1);
    }
    return owes_any();
  }

  [[nodiscard]] Stage stage() {
    const std::lock_guard lock(mutex_);
    if (owes_any()) return Stage::open;
    return running_ > 0 ? Stage::ending : Stage::ended;
  }

 private:
  static constexpr std::uint64_t all = std::numeric_limits<std::uint64_t>::max();

  /// No job after `last` may have started.
  void owe_up_to(std::uint64_t last) {
    last_owed_ = last;
    running_owed_ = running_;
  }
  [[nodiscard]] bool owes_any() const { return running_owed_ > 0 || jobs_.popped() < last_owed_; }
  void count(std::uint64_t number, int change) {
    running_ += change;
    if (number <= last_owed_) running_owed_ += change;
  }

  landfall::detail::WaitingJobs& jobs_;
  std::atomic<std::uint64_t> last_owed_{0};  ///< It changes only under the lock.
  alignas(64) std::mutex mutex_;
  int running_ = 0;
  int running_owed_ = 0;
};

}  // namespace landfall::openmp::detail
