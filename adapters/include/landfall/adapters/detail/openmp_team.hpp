// Runs jobs as tasks of an OpenMP team, with standard directives only.
//
// Only a member of a team can give it tasks. So the team's first thread, the dispatcher, sleeps
// until jobs come and then creates "runner" tasks, each of which runs jobs until none is left.
#pragma once

#include <omp.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <memory>
#include <mutex>
#include <span>
#include <utility>
#include <vector>

#include "landfall/adapters/detail/busy_time.hpp"
#include "landfall/adapters/detail/waiting_jobs.hpp"
#include "landfall/adapters/detail/wake_up.hpp"
#include "landfall/error.hpp"
#include "landfall/on_cores.hpp"

namespace landfall::openmp::detail {

/// The state of a `TeamQueue`, which its nodes share.
class Team final : public ReadyQueue, private Job, public std::enable_shared_from_this<Team> {
 public:
  /// `stand_in` runs the jobs while no region is open.
  explicit Team(std::shared_ptr<ReadyQueue> stand_in) : stand_in_(std::move(stand_in)) {}

  void push(Batch batch) noexcept override {
    if (jobs_.size() == 0) waiting_for_.begin();
    jobs_.push(std::move(batch));
    if (!is_open_) return wake_the_stand_in();
    if (unstarted_ < workers_) dispatcher_.wake();
  }

  /// Runners queue behind the program's tasks, so jobs wait whichever kind keeps the team busy.
  [[nodiscard]] std::size_t backlog() const noexcept override {
    return jobs_.size() > 0 ? waiting_for_.backlog() : 0;
  }
  [[nodiscard]] unsigned worker_count() const noexcept override { return workers_; }

  /// It holds from the next region on.
  void confine_workers(std::span<const unsigned> cores) override {
    stand_in_->confine_workers(cores);
    const std::lock_guard lock(cores_mutex_);
    cores_.assign(cores.begin(), cores.end());
  }

  /// Runs `first` and all other jobs in a parallel region, until `close` is called.
  ///
  /// The region is opened here, and not by the program, so that no `cancel` can drop a runner: the
  /// program has no code directly inside the region, and no task group lies around the runners.
  void open(Function<void()> first, int threads) {
    if (is_open_.exchange(true)) {
      throw Exception(ErrorCode::invalid_argument, "this TeamQueue is already running a team");
    }
    must_close_ = false;
    wait_for_the_stand_in();
    waiting_for_.begin();
    jobs_.push(Batch(Job::from(std::move(first))));
    std::unique_lock lock(cores_mutex_);
    const std::vector<unsigned> cores = cores_;
    lock.unlock();
#pragma omp parallel num_threads(threads)
    {
      const OnCores confined(cores);
      if (omp_get_num_threads() == 1) {
        work_alone();
      } else if (omp_get_thread_num() == 0) {
        workers_ = omp_get_num_threads() - 1;
        dispatch();
      }
      // The other threads run their tasks here, while they are still confined.
#pragma omp barrier
    }
    workers_ = 1;
    is_open_ = false;
    if (jobs_.size() > 0) wake_the_stand_in();
  }

  void close() {
    must_close_ = true;
    dispatcher_.wake();
  }

 private:
  static constexpr std::chrono::milliseconds first_retry{1};
  static constexpr std::chrono::milliseconds longest_retry{32};

  /// OpenMP does not promise that another thread ever takes a task, and libomp can miss the wake-up
  /// of a thread that is just falling asleep. So while runners stay unstarted, this makes more.
  void dispatch() {
    auto retry = first_retry;
    for (bool is_overdue = false; !must_close_;) {
      const std::size_t wanted = std::min<std::size_t>(jobs_.size(), workers_);
      const std::size_t unstarted = unstarted_;
      for (std::size_t n = unstarted; n < wanted; ++n) make_a_runner();
      if (is_overdue && wanted > 0 && unstarted >= wanted) make_a_runner();

      if (wanted == 0 && unstarted == 0) {
        dispatcher_.sleep();
        is_overdue = false;
      } else {
        is_overdue = !dispatcher_.sleep_for(retry);
      }
      retry = is_overdue ? std::min(2 * retry, longest_retry) : first_retry;
    }
  }

  void make_a_runner() {
    ++unstarted_;
#pragma omp task priority(omp_get_max_task_priority())
    {
      --unstarted_;
      // A runtime whose queues are full runs a task at once. If a job held the dispatcher, idle
      // threads would get no others, so it leaves them for its next try.
      if (omp_get_thread_num() != 0) {
        while (Job* const job = jobs_.pop()) {
          // A task for each, so that a job's `taskwait` and `depend` reach only its own tasks.
#pragma omp task if (false) firstprivate(job)
          job->run();
          if (must_close_) break;  // Otherwise a steady stream would keep the region open.
        }
      }
    }
  }

  void work_alone() {
    while (!must_close_) {
      if (Job* const job = jobs_.pop()) {
        // No other thread would run the job's tasks while this one slept.
#pragma omp taskgroup
#pragma omp task if (false) firstprivate(job)
        job->run();
      } else {
        dispatcher_.sleep();
      }
    }
  }

  void wake_the_stand_in() {
    if (is_stand_in_due_.exchange(true)) return;
    self_ = shared_from_this();
    stand_in_->push(Batch(this));
  }

  /// The stand-in's thread number is 0, as one of the team's is, so they must never both run jobs.
  void wait_for_the_stand_in() { const std::lock_guard lock(standing_in_); }

  /// On the stand-in. It runs only the jobs that are here now, so that its pool can be destroyed
  /// while more keep coming.
  void run() noexcept override {
    const std::shared_ptr<Team> self = std::move(self_);
    is_stand_in_due_ = false;
    const std::lock_guard lock(standing_in_);
    for (std::size_t left = jobs_.size(); left > 0 && !is_open_; --left) {
      if (Job* const job = jobs_.pop()) job->run();
    }
  }

  landfall::detail::WaitingJobs jobs_;
  landfall::detail::BusyTime waiting_for_;
  landfall::detail::WakeUp dispatcher_;
  std::atomic<bool> is_open_{false};
  std::atomic<bool> must_close_{false};
  std::atomic<unsigned> workers_{1};
  std::atomic<unsigned> unstarted_{0};  ///< Runners.
  std::mutex cores_mutex_;
  std::vector<unsigned> cores_;

  std::shared_ptr<ReadyQueue> stand_in_;
  std::recursive_mutex standing_in_;  // Recursive, since the stand-in's job may open a region.
  std::atomic<bool> is_stand_in_due_{false};
  std::shared_ptr<Team> self_;  // While the stand-in is due.
};

}  // namespace landfall::openmp::detail
