// Runs jobs as tasks of an OpenMP team.
//
// Only a member of a team can give it tasks. So the team's first thread sleeps until jobs come, and
// then creates "runner" tasks, each of which runs jobs until none is left.
//
// Programs pick their data by thread number, and every thread outside a team has the number 0. So
// no thread of the queue's own runs jobs. Outside a region they wait for the thread that made it.
#pragma once

#include <omp.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <memory>
#include <mutex>
#include <span>
#include <thread>
#include <utility>
#include <vector>

#include "landfall/adapters/detail/busy_time.hpp"
#include "landfall/adapters/detail/openmp_jobs.hpp"
#include "landfall/adapters/detail/openmp_spare_tasks.hpp"
#include "landfall/adapters/detail/stall_warning.hpp"
#include "landfall/adapters/detail/waiting_jobs.hpp"
#include "landfall/adapters/detail/wake_up.hpp"
#include "landfall/error.hpp"
#include "landfall/on_cores.hpp"
#include "landfall/task_groups.hpp"
#include "landfall/thread_inbox.hpp"

// What GCC makes of `#pragma omp taskgroup`, and LLVM's runtime exports too. The directive needs a
// block, and a callback's parameters would be destroyed before the end of that.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" void GOMP_taskgroup_start() noexcept;
extern "C" void GOMP_taskgroup_end() noexcept;
// NOLINTEND(readability-identifier-naming)

namespace landfall::openmp::detail {

/// The state of a `TeamQueue`, which its nodes share.
class Team final : public ReadyQueue, public std::enable_shared_from_this<Team> {
 public:
  void push(Batch batch) noexcept override {
    if (jobs_.size() == 0) waiting_for_.begin();
    jobs_.push(std::move(batch));
    if (!is_open_) return tell_the_owner();
    if (unstarted_ < workers_) dispatcher_.wake();
  }

  /// Runners queue behind the program's tasks, so jobs wait whichever kind keeps the team busy.
  [[nodiscard]] std::size_t backlog() const noexcept override {
    return is_open_ && jobs_.size() > 0 ? waiting_for_.backlog() : 0;
  }
  [[nodiscard]] unsigned worker_count() const noexcept override { return workers_; }
  [[nodiscard]] bool owes_callbacks_in_order() const noexcept override { return false; }
  [[nodiscard]] bool has_worker(std::thread::id thread) const noexcept override {
    return std::ranges::any_of(members_, [&](const auto& id) { return id.load() == thread; });
  }

  /// It holds from the next region on.
  void confine_workers(std::span<const unsigned> cores) override {
    const std::lock_guard lock(cores_mutex_);
    cores_.assign(cores.begin(), cores.end());
  }

  /// Runs `first` and all other jobs in a parallel region, until `finish` is called.
  ///
  /// The region is opened here, and not by the program, so that no `cancel` can drop a runner: the
  /// program has no code directly inside the region, and no task group lies around the runners.
  void open(Function<void()> first, int threads) {
    if (is_open_.exchange(true)) {
      throw Exception(ErrorCode::invalid_argument, "this TeamQueue is already running a team");
    }
    region_.open();
    waiting_for_.begin();
    jobs_.push(Batch(Job::from(std::move(first))));
    std::unique_lock lock(cores_mutex_);
    const std::vector<unsigned> cores = cores_;
    lock.unlock();
#pragma omp parallel num_threads(threads)
    {
      const OnCores confined(cores);
      const TaskGroups groups(GOMP_taskgroup_start, GOMP_taskgroup_end);
      std::atomic<std::thread::id>& member = members_[omp_get_thread_num() % members_.size()];
      member = std::this_thread::get_id();
      if (omp_get_thread_num() == 0) {
        omp_get_num_threads() == 1 ? work_alone() : dispatch();
      }
      // The workers run all tasks here. Thread 0 comes only when the program has none left.
#pragma omp barrier
      member = std::thread::id();
    }
    workers_ = 1;
    is_open_ = false;
    has_lost_its_queue_ ? run_the_rest() : tell_the_owner();
  }

  void finish() {
    region_.finish();
    dispatcher_.wake();
  }

  /// For the queue's destructor. A region that is open runs what is left, once it has ended.
  void lose_the_queue() {
    has_lost_its_queue_ = true;
    run_the_rest();
    warning_.stop();
  }

 private:
  using Stage = RegionJobs::Stage;

  static constexpr std::chrono::milliseconds first_retry{1};
  static constexpr std::chrono::milliseconds longest_retry{32};
  /// How long jobs go without a runner before a spare is spent. An error can wait that long.
  static constexpr std::chrono::milliseconds spare_period{1000};

  static void run_job(Job& job) {
    TaskGroups::call([&] { job.run(); });
  }

  void work_alone() {
    while (region_.run_all(run_job)) dispatcher_.sleep();
  }

  void dispatch() {
    workers_ = omp_get_num_threads() - 1;
    SpareTasks spares;
    spares.make([this] { start_runner(); });
    // It grows, so that a stream of slow jobs is cut off in the end.
    Clock::duration patience = first_retry;
    for (dispatch_while_open(spares); !ends_within(patience); dispatch_while_open(spares)) {
      region_.owe_those_that_run();
      patience *= 2;
    }
    while (!spares.empty()) release_a_runner(spares);
  }

  /// OpenMP does not promise that another thread ever takes a task, and libomp can miss the wake-up
  /// of a thread that is just falling asleep. So while runners stay unstarted, this makes more.
  void dispatch_while_open(SpareTasks& spares) {
    Clock::duration retry = first_retry;
    Clock::time_point spare_due = Clock::now() + spare_period;
    for (bool is_late = false; region_.stage() == Stage::open;) {
      const std::size_t wanted = std::min<std::size_t>(jobs_.size(), workers_);
      const std::size_t unstarted = unstarted_;
      for (std::size_t n = unstarted; n < wanted; ++n) make_a_runner();
      if (is_late && wanted > 0 && unstarted >= wanted) make_a_runner();

      if (!std::exchange(was_refused_, false) || unstarted_ > 0) {
        spare_due = Clock::now() + spare_period;
      } else if (Clock::now() > spare_due && !spares.empty()) {
        release_a_runner(spares);
        spare_due = Clock::now() + spare_period;
      }

      if (wanted == 0 && unstarted == 0) {
        dispatcher_.sleep();
        spare_due = Clock::now() + spare_period;
        is_late = false;
      } else {
        is_late = !dispatcher_.sleep_for(retry);
      }
      retry = is_late ? std::min<Clock::duration>(2 * retry, longest_retry) : first_retry;
    }
  }

  bool ends_within(Clock::duration limit) {
    for (const auto end = Clock::now() + limit; region_.stage() != Stage::ended;) {
      const auto left = end - Clock::now();
      if (left <= Clock::duration::zero()) return false;
      dispatcher_.sleep_for(left);
    }
    return true;
  }

  void make_a_runner() {
    ++unstarted_;
#pragma omp task priority(omp_get_max_task_priority())
    start_runner();
  }

  void release_a_runner(SpareTasks& spares) {
    ++unstarted_;
    spares.release_one();
  }

  /// A runtime whose queues are full runs a new task at once, on its maker.
  void start_runner() {
    --unstarted_;
    if (omp_get_thread_num() == 0) {
      was_refused_ = true;
    } else if (!region_.run_all(run_job)) {
      dispatcher_.wake();
    }
  }

  void tell_the_owner() {
    if (is_open_ || jobs_.size() == 0 || has_lost_its_queue_ || is_owner_told_.exchange(true))
      return;
    owner_->push(Batch(Job::from([weak = weak_from_this()] {
      const std::shared_ptr<Team> self = weak.lock();
      if (!self) return;
      // The owner counts as told meanwhile, so a job's own `block_on` starts no other job.
      self->run_outside(self->jobs_.pushed());
      self->is_owner_told_ = false;
      self->tell_the_owner();
    })));
  }

  void run_outside(std::uint64_t last) {
    const TaskGroups groups(GOMP_taskgroup_start, GOMP_taskgroup_end);
    while (!is_open_ && jobs_.popped() < last) {
      Job* const job = jobs_.pop();
      if (job == nullptr) return;  // Its push has not finished, and will tell the owner.
      run_job(*job);
    }
  }

  void run_the_rest() {
    do {
      run_outside(jobs_.pushed());
    } while (!is_open_ && jobs_.size() > 0 && !exits_under_a_node());
  }

  landfall::detail::WaitingJobs jobs_;
  RegionJobs region_{jobs_};
  landfall::detail::BusyTime waiting_for_;
  landfall::detail::WakeUp dispatcher_;
  std::atomic<bool> is_open_{false};
  std::atomic<unsigned> workers_{1};
  std::atomic<unsigned> unstarted_{0};                        ///< Runners.
  bool was_refused_ = false;                                  ///< Only thread 0 uses it.
  std::array<std::atomic<std::thread::id>, 1024> members_{};  ///< Read without a lock.
  std::mutex cores_mutex_;
  std::vector<unsigned> cores_;

  std::shared_ptr<ReadyQueue> owner_ = this_threads_inbox();
  std::atomic<bool> is_owner_told_{false};
  std::atomic<bool> has_lost_its_queue_{false};
  landfall::detail::StallWarning warning_{
      jobs_,
      "the OpenMP team has no free worker, or the program is outside TeamQueue::run. Wrap a "
      "callback that others wait for in landfall::AtOnce"};
};

}  // namespace landfall::openmp::detail
