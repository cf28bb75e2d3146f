// Runs jobs as tasks of an OpenMP team.
//
// Only a member of a team can give it tasks. So the team's first thread, the dispatcher, sleeps
// until jobs come and then creates "runner" tasks, each of which runs jobs until none is left.
//
// The dispatcher runs overdue jobs itself. It goes on until the jobs from before the close have
// ended, and under GCC their tasks too. Then it runs tasks. Meanwhile an idle runner, or a member
// that is in `block_on`, hands out the jobs.
//
// Outside a region, or while the whole team is in `block_on`, the queue's own threads run them: the
// stand-in, or a spare while that one waits. All these have the thread number 0, by which programs
// pick their data. So no thread with that number runs the program's code without the "turn".
#pragma once

#include <omp.h>
#include <pthread.h>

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
#include "landfall/adapters/detail/openmp_closures.hpp"
#include "landfall/adapters/detail/spare_threads.hpp"
#include "landfall/adapters/detail/waiting_jobs.hpp"
#include "landfall/adapters/detail/wake_up.hpp"
#include "landfall/adapters/detail/watchdog.hpp"
#include "landfall/error.hpp"
#include "landfall/on_cores.hpp"
#include "landfall/wait_observer.hpp"

namespace landfall::openmp::detail {

/// The state of a `TeamQueue`, which its nodes share.
class Team final : public ReadyQueue, private Job, public std::enable_shared_from_this<Team> {
 public:
  explicit Team(std::shared_ptr<ReadyQueue> stand_in) : stand_in_(std::move(stand_in)) {
    watchdog_.start([this] { look(); });
  }

  void push(Batch batch) noexcept override {
    if (jobs_.size() == 0) waiting_for_.begin();
    jobs_.push(std::move(batch));
    call_own_threads();
    if (is_open_ && (unstarted_ < workers_ || needs_thread_zero())) dispatcher_.wake();
    if (has_a_deputy_) deputy_.wake();
  }

  /// Runners queue behind the program's tasks, so jobs wait whichever kind keeps the team busy.
  [[nodiscard]] std::size_t backlog() const noexcept override {
    return jobs_.size() > 0 ? waiting_for_.backlog() : 0;
  }
  [[nodiscard]] unsigned worker_count() const noexcept override { return workers_; }

  /// It holds from the next region on.
  void confine_workers(std::span<const unsigned> cores) override {
    stand_in_->confine_workers(cores);
    watchdog_.confine(cores);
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
    has_closed_ = false;
    is_overdue_ = false;
    unstarted_ = 0;  // A cancel may have dropped one that was made in a wait.
    // The team begins after the callback that is running, unless that one is the caller.
    const bool had_the_turn = turn_holder_ == std::this_thread::get_id();
    if (!had_the_turn) take_the_turn();
    give_up_the_turn();
    waiting_for_.begin();
    jobs_.push(Batch(Job::from(std::move(first))));
    std::unique_lock lock(cores_mutex_);
    const std::vector<unsigned> cores = cores_;
    lock.unlock();
#pragma omp parallel num_threads(threads)
    {
      const OnCores confined(cores);
      const bool is_first = omp_get_thread_num() == 0;
      (is_first ? first_stack_ : workers_stack_) = this_threads_stack();
      if (is_first) {
        members_ = omp_get_num_threads();
        workers_ = std::max(members_ - 1, 1U);
        members_ == 1 ? work_alone() : dispatch();
        has_closed_ = true;
        take_the_turn();
      }
      const Role member(*this, {.is_member = true, .has_the_turn = is_first});
      // The threads run their tasks here, while they are still confined.
#pragma omp barrier
      if (is_first) {
        closures_.collect();
        closures_.destroy_all_unused();
      }
    }
    workers_ = 1;
    is_open_ = false;
    while (has_lost_its_queue_ && run_one_outside()) continue;
    if (had_the_turn) take_the_turn();
    call_own_threads();
  }

  void close() {
    must_close_ = true;
    dispatcher_.wake();
  }

  /// For the queue's destructor.
  void end_own_threads(std::unique_ptr<ThreadPool> stand_in) {
    std::unique_lock lock(looking_);
    is_ending_ = true;
    lock.unlock();
    stand_in.reset();
    has_lost_its_queue_ = true;
    // A callback or exit() cannot wait for the spares, since they may be waiting for the caller.
    if (!landfall::WaitObserver::is_on_this_thread() && !exits_under_a_node())
      spares_.wait_for_all();
    watchdog_.stop();
  }

 private:
  using Tasks = Closures::Tasks;
  using Watchdog = landfall::detail::Watchdog;

  /// What the calling thread is, except while it sleeps in `block_on`.
  class Role final : landfall::WaitObserver {
   public:
    struct Kind {
      bool is_member = false;
      bool has_the_turn = false;
    };

    /// If the thread has the turn, this gives it up in the end.
    Role(Team& team, Kind kind) : team_(team), kind_(kind) {}
    ~Role() {
      if (kind_.has_the_turn) team_.give_up_the_turn();
    }

   private:
    void begin_wait() override {
      ++team_.waiting_;
      count(1);
      if (kind_.has_the_turn) team_.give_up_the_turn();
      team_.dispatcher_.wake();
    }
    std::chrono::milliseconds keep_waiting() override {
      if (!kind_.is_member) {
        team_.call_own_threads();
        return Watchdog::patience;
      }
      if (!team_.is_dispatching_) team_.collect_closures();
      if (team_.needs_own_threads()) {
        team_.call_own_threads();
      } else if (team_.is_stuck() || (team_.has_closed_ && omp_get_level() != level_)) {
        team_.jobs_.take_those_that_wake(std::array{std::this_thread::get_id()}).run_all();
      } else if (team_.has_closed_ && team_.jobs_.size() > 0 &&
                 team_.unstarted_ < most_unstarted * team_.workers_) {
        team_.make_a_runner(/*is_in_a_wait=*/true);
      }
      return team_.is_dispatching_ ? longest_retry : first_retry;
    }
    void end_wait() override {
      count(-1);
      team_.closures_.await_the_search();
      if (kind_.has_the_turn) team_.take_the_turn();
      --team_.waiting_;
      if (team_.must_close_) team_.dispatcher_.wake();
    }

    void count(int change) {
      if (!kind_.is_member) return;
      team_.last_wait_changed_at_ = Clock::now();
      team_.waiting_members_ += change;
    }

    Team& team_;
    Kind kind_;
    int level_ = omp_get_level();  ///< In a nested region, tasks go to another team.
  };

  static constexpr std::chrono::milliseconds first_retry{1};
  static constexpr std::chrono::milliseconds longest_retry{32};
  static constexpr unsigned most_unstarted = 32;  ///< Runners for each worker, made in a wait.

  /// OpenMP does not promise that another thread ever takes a task, and libomp can miss the wake-up
  /// of a thread that is just falling asleep. So while runners stay unstarted, this makes more.
  void dispatch() {
    is_dispatching_ = true;
    Clock::duration retry = first_retry;
    for (bool is_overdue = false; !may_close(); collect_closures()) {
      const std::size_t wanted = std::min<std::size_t>(jobs_.size(), workers_);
      const std::size_t unstarted = unstarted_;
      for (std::size_t n = unstarted; n < wanted; ++n) make_a_runner();
      if (is_overdue && wanted > 0 && unstarted >= wanted) make_a_runner();
      if (wanted > 0 && needs_thread_zero() && on_the_dispatcher(&Team::run_one_with_the_turn))
        continue;
      if (are_tasks_overdue() && on_the_dispatcher(&Team::run_left_tasks)) continue;

      if (wanted == 0 && unstarted == 0 && !closures_.has_tasks()) {
        dispatcher_.sleep();
        is_overdue = false;
      } else {
        // `run` should return soon after the last task has ended.
        const bool is_closing = must_close_ && wanted == 0 && owed_ == 0;
        is_overdue = !dispatcher_.sleep_for(is_closing ? retry / 32 : retry);
      }
      retry = is_overdue ? std::min<Clock::duration>(2 * retry, longest_retry) : first_retry;
    }
    is_dispatching_ = false;
  }

  /// Has a job destroy the closures whose tasks have ended. It takes at most a tenth of the time.
  void collect_closures() {
    if (!closures_.has_tasks()) return;
    const Clock::time_point start = Clock::now();
    if (start < next_collection_.load()) return;
    const std::vector<Closures::Home> due = closures_.collect();
    const Clock::time_point end = Clock::now();
    next_collection_ = end + std::min<Clock::duration>(9 * (end - start), longest_retry);
    for (const Closures::Home& home : due) {
      ReadyQueue& queue = home ? *home : *this;
      queue.push(Batch(Job::from([this, home] { closures_.destroy_unused(home); })));
    }
    if (may_close()) dispatcher_.wake();
  }

  /// `work` gets the turn, and says whether it has run anything.
  bool on_the_dispatcher(bool (Team::*work)()) {
    if (!try_for_the_turn()) return false;
    is_dispatching_ = false;
    needs_a_deputy_ = true;
    if (unstarted_ == 0) make_a_runner();
    // With full queues there may be no runner to become the deputy, and the job may need one.
    const bool may_run = unstarted_ > 0 || runners_ > 0 || waiting_members_ >= workers_;
    if (!may_run) give_up_the_turn();
    const bool has_run = may_run && (this->*work)();
    needs_a_deputy_ = false;
    is_dispatching_ = true;
    deputy_.wake();
    return has_run;
  }

  void make_a_runner(bool is_in_a_wait = false) {
    const int maker = omp_get_thread_num();
    ++unstarted_;
    // After the close, a steady stream of jobs must not keep the last tasks from running.
    const int urgency = must_close_ && waiting_members_ == 0 ? 0 : omp_get_max_task_priority();
#pragma omp task priority(urgency) firstprivate(maker, is_in_a_wait)
    // A runtime whose queues are full runs a task at once, in the middle of its maker's work.
    if (omp_get_thread_num() == maker) {
      --unstarted_;
    } else if (is_in_a_wait) {
      // The program may cancel the group that the wait is in.
#pragma omp taskgroup
      run_as_a_runner();
    } else {
      run_as_a_runner();
    }
  }

  /// Queues a runner behind the tasks that are ready. False if the runtime's queues are full.
  bool make_a_successor() {
    static thread_local bool is_making = false;
    ++unstarted_;
    is_making = true;
#pragma omp task
    if (std::exchange(is_making, false)) {
      --unstarted_;
    } else {
      run_as_a_runner();
    }
    return std::exchange(is_making, false);
  }

  void run_as_a_runner() {
    ++runners_;
    --unstarted_;
    is_overdue_ = false;
    const bool is_owed = begin_to_owe();
    for (bool has_a_successor = false;; ++runners_) {
      while (Job* const job = next_job(has_a_successor)) {
        closures_.run(job, is_owed ? Tasks::owed : Tasks::left);
        // Otherwise a steady stream would keep the region open.
        if (must_close_ && waiting_members_ == 0) break;
      }
      --runners_;
      if (has_a_successor) break;
      if (!needs_a_deputy_ || has_a_deputy_) break;  // Else the dispatcher may count on this one.
    }
    if (is_owed) end_owing();
    if (must_close_ && jobs_.size() > 0) dispatcher_.wake();
  }

  /// While the dispatcher is in a job, one runner waits for the next as its deputy.
  Job* next_job(bool& has_a_successor) {
    Job* job = jobs_.pop();
    while (job == nullptr && needs_a_deputy_ && !has_a_deputy_.exchange(true)) {
      if (jobs_.size() == 0) deputy_.sleep_for(first_retry);
      collect_closures();
      has_a_deputy_ = false;
      job = jobs_.pop();
      // The tasks that thread 0 awaits may need others, which only this thread is free to run.
      has_a_successor = job == nullptr && closures_.holds_a_thread() && make_a_successor();
      if (has_a_successor) break;
    }
    if (job != nullptr && needs_a_deputy_ && unstarted_ < workers_) make_a_runner();
    return job;
  }

  void work_alone() {
    while (!may_close()) {
      take_the_turn();
      if (!run_one_with_the_turn()) dispatcher_.sleep();
    }
  }

  /// On thread 0 of the team.
  bool run_one_with_the_turn() {
    const Role alone(*this, {.is_member = true, .has_the_turn = true});
    const Tasks tasks = tasks_of_thread_zero();
    Job* const job = jobs_.pop();
    if (job == nullptr) return false;
    closures_.run(job, tasks);
    return true;
  }
  bool run_left_tasks() {
    const Role alone(*this, {.is_member = true, .has_the_turn = true});
    return closures_.run_left_tasks([this] { return are_tasks_overdue(); });
  }

  [[nodiscard]] Tasks tasks_of_thread_zero() const {
    if (members_ == 1) return Tasks::awaited_in_turn;
    // Workers that take no job would take none of its tasks either.
    if (waiting_members_ >= workers_ || (tasks_use_closures && is_overdue_)) return Tasks::awaited;
    return must_close_ ? Tasks::left : Tasks::owed;
  }

  /// Thread 0 is slow to take tasks over, since it can run no job until they have all ended.
  [[nodiscard]] bool are_tasks_overdue() const {
    return closures_.has_tasks() && waiting_members_ >= workers_ &&
           Clock::now() >= last_wait_changed_at_.load() + Watchdog::patience;
  }
  /// Every worker is in `block_on`, and thread 0 has long been held, perhaps by one of their tasks.
  [[nodiscard]] bool is_stuck() const {
    return !is_dispatching_ && !has_closed_ && waiting_members_ >= workers_ &&
           watchdog_.waited() >= Watchdog::patience;
  }

  /// In bytes, or 0 if that cannot be told.
  static std::size_t this_threads_stack() {
    static thread_local const std::size_t bytes = [] {
      std::size_t size = 0;
      pthread_attr_t attributes;
      if (pthread_getattr_np(pthread_self(), &attributes) != 0) return size;
      pthread_attr_getstacksize(&attributes, &size);
      pthread_attr_destroy(&attributes);
      return size;
    }();
    return bytes;
  }
  /// `OMP_STACKSIZE` does not reach thread 0, and a late callback is better than an overflow. The
  /// margin is for the environment, which lies on the main thread's stack.
  [[nodiscard]] bool has_a_workers_stack() const {
    return first_stack_ == 0 || first_stack_ + first_stack_ / 8 >= workers_stack_;
  }

  void take_the_turn() {
    turn_.lock();
    turn_holder_ = std::this_thread::get_id();
  }
  bool try_for_the_turn() {
    if (!turn_.try_lock()) return false;
    turn_holder_ = std::this_thread::get_id();
    return true;
  }
  void give_up_the_turn() {
    turn_holder_ = std::thread::id();
    turn_.unlock();
  }

  /// Call it before taking a job, since a later one may close the team at any moment.
  bool begin_to_owe() {
    const bool is_owed = is_open_ && !must_close_;
    if (is_owed) ++owed_;
    return is_owed;
  }
  void end_owing() {
    if (--owed_ == 0 && must_close_) dispatcher_.wake();
  }

  [[nodiscard]] bool may_close() const {
    return must_close_ && owed_ == 0 && !closures_.has_owed_tasks() && waiting_members_ == 0;
  }

  [[nodiscard]] bool needs_thread_zero() const {
    return is_overdue_ || waiting_members_ >= workers_;
  }
  [[nodiscard]] bool needs_own_threads() const { return !is_open_ || waiting_members_ >= members_; }

  void call_own_threads() {
    if (jobs_.size() == 0) return;
    watchdog_.notice();
    if (!needs_own_threads()) return;
    if (waiting_ > 0) watchdog_.look_now();  // The stand-in may be one of those.
    wake_the_stand_in();
  }

  void wake_the_stand_in() {
    if (has_lost_its_queue_ || is_stand_in_due_.exchange(true)) return;
    self_ = shared_from_this();
    stand_in_->push(Batch(this));
  }

  /// On the watchdog.
  void look() {
    const auto waited = watchdog_.waited();
    if (is_dispatching_ && waited >= Watchdog::patience && has_a_workers_stack() &&
        !is_overdue_.exchange(true))
      dispatcher_.wake();
    if (!needs_own_threads()) return;
    const std::lock_guard lock(looking_);
    if (!is_stand_in_busy_ && !is_ending_) return wake_the_stand_in();
    if (waiting_ == 0 || turn_holder_ != std::thread::id() || is_spare_due_.exchange(true)) return;
    const auto serve = [self = shared_from_this()] {
      while (self->run_one_outside()) continue;
    };
    if (!spares_.start(serve)) is_spare_due_ = false;
  }

  /// On the stand-in. It runs only the jobs that are here now, so that its pool can be destroyed
  /// while more keep coming.
  void run() noexcept override {
    const std::shared_ptr<Team> self = std::move(self_);
    is_stand_in_busy_ = true;
    is_stand_in_due_ = false;
    for (std::size_t left = jobs_.size(); left > 0 && run_one_outside();) --left;
    is_stand_in_busy_ = false;
  }

  /// On one of the queue's own threads. False if it has nothing more to do.
  bool run_one_outside() {
    // It does not wait for the turn, whose holder may be ending this very thread.
    const bool has_the_turn = try_for_the_turn();
    is_spare_due_ = false;
    if (!has_the_turn) return false;
    const Role outside(*this, {.has_the_turn = true});
    const bool is_owed = begin_to_owe();
    Job* const job = needs_own_threads() ? jobs_.pop() : nullptr;
    if (job != nullptr) job->run();
    if (is_owed) end_owing();
    return job != nullptr;
  }

  landfall::detail::WaitingJobs jobs_;
  landfall::detail::BusyTime waiting_for_;
  landfall::detail::WakeUp dispatcher_;
  Closures closures_{dispatcher_};
  std::atomic<Clock::time_point> next_collection_{};
  std::atomic<bool> is_open_{false};
  std::atomic<bool> must_close_{false};
  std::atomic<bool> has_closed_{false};  ///< Only the tasks are left.
  std::atomic<unsigned> runners_{0};     ///< Those that have started.
  std::atomic<unsigned> members_{1};
  std::atomic<unsigned> workers_{1};
  std::atomic<unsigned> unstarted_{0};  ///< Runners.
  std::atomic<std::size_t> first_stack_{0};
  std::atomic<std::size_t> workers_stack_{0};
  std::mutex cores_mutex_;
  std::vector<unsigned> cores_;

  std::shared_ptr<ReadyQueue> stand_in_;
  std::atomic<bool> is_stand_in_due_{false};
  std::atomic<bool> is_stand_in_busy_{false};
  std::shared_ptr<Team> self_;                   // While the stand-in is due.
  std::atomic<bool> has_lost_its_queue_{false};  ///< And with it, the stand-in.
  std::mutex looking_;
  bool is_ending_ = false;  ///< The watchdog must not wake a stand-in that may have gone.
  std::mutex turn_;
  std::atomic<std::thread::id> turn_holder_{};
  std::atomic<unsigned> owed_{0};     ///< Threads in jobs that began before the close.
  std::atomic<unsigned> waiting_{0};  ///< Threads in `block_on`.
  std::atomic<unsigned> waiting_members_{0};
  std::atomic<Clock::time_point> last_wait_changed_at_{};
  std::atomic<bool> is_dispatching_{false};
  std::atomic<bool> is_overdue_{false};  ///< Until a runner starts again.
  std::atomic<bool> needs_a_deputy_{false};
  std::atomic<bool> has_a_deputy_{false};
  landfall::detail::WakeUp deputy_;
  std::atomic<bool> is_spare_due_{false};
  landfall::detail::SpareThreads spares_;
  Watchdog watchdog_{
      jobs_,
      "every thread of the OpenMP team is busy or waits. Wait with block_on, or continue from the "
      "later callback instead"};
};

}  // namespace landfall::openmp::detail
