// Runs jobs as tasks of a oneTBB arena, through oneTBB's public interface only.
//
// Jobs wait here, and a "runner" task runs them until none is left. A runner follows a "signal",
// which is the body of a flow graph node that has a priority. Threads look for such a task between
// any two others, also while they wait inside one.
//
// A runner starts no job inside another, nor on a stack that is half used. But jobs may be what
// everything waits for. So once they are overdue, such a thread moves to a new stack. That is a
// "stall". The first rule never gives way: the outer job may only be slow, and share its state.
#pragma once

#include <oneapi/tbb/flow_graph.h>
#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/task.h>
#include <oneapi/tbb/task_arena.h>
#include <oneapi/tbb/task_group.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "landfall/adapters/detail/busy_time.hpp"
#include "landfall/adapters/detail/onetbb_cores.hpp"
#include "landfall/adapters/detail/onetbb_exit.hpp"
#include "landfall/adapters/detail/stack.hpp"
#include "landfall/adapters/detail/waiting_jobs.hpp"
#include "landfall/adapters/detail/watchdog.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::onetbb::detail {

/// The state of an `ArenaQueue`, which its nodes share.
class ArenaTasks final : public ReadyQueue, private Job {
 public:
  explicit ArenaTasks(tbb::task_arena& arena) : arena_(arena) {
    arena_.execute([this] { graph_.emplace(context_); });  // A graph keeps the arena that made it.
    signals_.emplace(
        *graph_, tbb::flow::unlimited, [this](Way way) { return take_signal(way); },
        highest_priority);
    runners_.emplace(*graph_, tbb::flow::unlimited, [this](Way way) {
      if (way != Way::below_a_job) --unstarted_;
      start_runner(way);
    });
    tbb::flow::make_edge(*signals_, *runners_);
    watchdog_.start([this] { look(); });
    ExitGuard::watch_for_a_queue();
    const unsigned threads = std::min<std::size_t>(
        arena_.max_concurrency(),
        tbb::global_control::active_value(tbb::global_control::max_allowed_parallelism));
    // One of them may be an application thread that is elsewhere, and one worker must be left.
    if (threads > 2) worker_count_ = threads;
  }
  ~ArenaTasks() noexcept override = default;

  /// It leaves the wake-up to a relay thread. That takes a lock which workers also take, and the
  /// caller would pass on its isolation to the tasks, and its blocked signals to new workers.
  void push(Batch batch) noexcept override {
    jobs_.push(std::move(batch));
    wakes_sleepers_ ? watchdog_.look_now() : watchdog_.notice();
    if ((is_enqueued_ && is_runner_due_) || is_wake_due_.exchange(true)) return;
    if (!relaying_) return run();
    relay_->push(Batch(this));
  }

  /// A thread takes the enqueued task only when it has none of its own left.
  [[nodiscard]] std::size_t backlog() const noexcept override {
    return is_enqueued_ ? enqueued_for_.backlog() : 0;
  }
  [[nodiscard]] unsigned worker_count() const noexcept override { return worker_count_; }

  void confine_workers(std::span<const unsigned> cores) override {
    std::call_once(is_confined_, [&] { confinement_.emplace(arena_, cores); });
    watchdog_.confine(cores);
  }

  /// Whether the calling thread is inside one of these tasks.
  [[nodiscard]] bool is_running_here() {
    const std::lock_guard lock(mutex_);
    if (running_.empty()) return false;
    // A job that was suspended may have gone on elsewhere, and its first thread may have left.
    const tbb::task_group_context* const current = tbb::task::current_context();
    return current == &context_ ||
           (current != nullptr && std::ranges::any_of(running_, [](const auto& entry) {
              return entry.second.thread == std::this_thread::get_id();
            }));
  }

  /// Runs what is queued, and then stops using the arena.
  void finish() {
    worker_count_ = 0;
    relaying_ = false;
    do {
      graph_->wait_for_all();  // Callbacks that started earlier may still be using the relay.
    } while (jobs_.size() > 0);
    end_relay();
    graph_->wait_for_all();
    stop_waking();
    graph_->wait_for_all();
    signals_.reset();
    runners_.reset();
    graph_.reset();
  }

  /// For exit() under a node, whose peers may never let the queue run empty. It waits for the jobs
  /// that are here now, and then starts no more. A task that calls it may be what those wait for,
  /// so it waits for a second at most, as everyone does for the jobs that have started meanwhile.
  void wind_down() {
    constexpr std::chrono::seconds limit(1);
    const bool is_for_a_task = ExitGuard::exits_from_a_task() || is_inside_a_task();
    await_jobs(jobs_.pushed(), is_for_a_task ? Clock::now() + limit : Clock::time_point::max());
    jobs_.halt();
    await_jobs(jobs_.popped(), Clock::now() + limit);
  }

  /// Hands what is queued to the arena, and stops using it. The tasks need this state, and a
  /// task that waited for them could be run inside one of them. So it is never freed.
  void abandon(std::shared_ptr<ArenaTasks> self) {
    worker_count_ = 0;
    relaying_ = false;
    end_relay();
    stop_waking();
    wake_arena();
    static std::atomic<ArenaTasks*> abandoned = nullptr;  // Keeps leak checkers quiet.
    self_ = std::move(self);
    abandoned_before_ = abandoned.exchange(this);
  }

 private:
  using StackExtent = landfall::detail::StackExtent;
  using Watchdog = landfall::detail::Watchdog;

  static constexpr tbb::flow::node_priority_t highest_priority = -1U;
  /// For how long a thread runs jobs ahead of its other tasks, and for how long it then gives way.
  static constexpr std::chrono::milliseconds turn{10};
  static constexpr std::chrono::milliseconds pause{1};

  /// How a runner came to its thread.
  enum class Way : std::uint8_t {
    ahead_of_tasks,
    when_idle,
    below_a_job,  ///< In a stall. The thread comes to it once the job's own tasks have started.
  };

  struct Runner {
    std::thread::id thread = std::this_thread::get_id();
    std::atomic<std::uint64_t> job_number{0};
  };

  /// Wakes the arena again after a pause, for jobs that a thread has left waiting.
  struct Reminder final : Job {
    explicit Reminder(ArenaTasks& tasks) : tasks(tasks) {}

    void run() noexcept override {
      std::this_thread::sleep_for(pause);
      is_due = false;
      if (tasks.jobs_.size() > 0) tasks.wake_arena();
    }

    ArenaTasks& tasks;
    std::atomic<bool> is_due{false};
  };

  /// On the relay thread.
  void run() noexcept override {
    is_wake_due_ = false;
    wake_unless_stopped();
  }

  void wake_unless_stopped() {
    ++wakers_;
    if (!stopped_) wake_arena();
    --wakers_;
  }

  void wake_arena() {
    ask_for_a_runner();
    // Only an enqueued task is sure to wake a worker, or to get one for an arena that has none.
    if (is_enqueued_) return;
    enqueued_for_.begin();
    if (is_enqueued_.exchange(true)) return;
    graph_->reserve_wait();
    arena_.enqueue([this] {
      is_enqueued_ = false;
      if (jobs_.size() > 0) signals_->try_put(Way::when_idle);
      graph_->release_wait();
    });
  }

  void ask_for_a_runner() {
    if (!is_runner_due_ && !is_runner_due_.exchange(true)) signals_->try_put(Way::ahead_of_tasks);
  }

  void ask_other_threads() {
    ask_for_a_runner();
    if (!is_enqueued_) wake_unless_stopped();
  }

  /// On the watchdog.
  void look() {
    const bool is_stuck = watchdog_.waited() >= Watchdog::tick;
    if (is_stuck) {
      is_passed_over_ = unstarted_ > 0;
      wake_unless_stopped();
    }
    if (is_stuck || wakes_sleepers_) wake_sleepers();
  }

  std::vector<std::thread::id> threads_in_jobs() {
    std::vector<std::thread::id> threads;
    const std::lock_guard lock(mutex_);
    threads.reserve(running_.size());
    for (const auto& [frame, runner] : running_) threads.push_back(runner.thread);
    return threads;
  }

  /// Ends the waits of jobs that are in `block_on`, which needs no thread of the arena. Other
  /// threads' waits keep their place, since a program may count on earlier callbacks having run.
  void wake_sleepers() {
    Batch wake_ups = jobs_.take_those_that_wake(threads_in_jobs());
    const Clock::time_point now = Clock::now();
    if (!wake_ups.empty()) last_woken_at_ = now;
    wakes_sleepers_ = now < last_woken_at_ + Watchdog::tick;
    wake_ups.run_all();
  }

  /// It leaves the jobs to the runner, since a thread takes no signal while it is inside one. But a
  /// stream of the program's own tasks with priorities can keep that runner from starting.
  Way take_signal(Way way) {
    if (way == Way::ahead_of_tasks) is_runner_due_ = false;
    if (is_passed_over_ && unstarted_ == 0) is_passed_over_ = false;
    if (is_passed_over_) start_runner(way);
    ++unstarted_;
    return way;
  }

  [[nodiscard]] bool is_stalled(Clock::time_point now) const {
    return now < stall_ends_.load() || jobs_.popped() < last_stalled_job_;
  }

  void start_runner(Way way) {
    if (jobs_.size() == 0 && way != Way::below_a_job) return;
    const void* const frame = __builtin_frame_address(0);
    const Clock::time_point now = Clock::now();
    const Place place = find_place(frame, now);
    if (jobs_.size() == 0 || (way != Way::when_idle && now < pause_ends_ && remind())) return;
    if (place.is_inside_a_job || place.is_half_used) {
      // Without a relay, a job that lies below takes the others when it ends.
      if (!place.may_be_used && (remind() || place.is_inside_a_job)) return;
      stall_ends_ = now + Watchdog::patience;
      last_stalled_job_ = jobs_.pushed();
    }
    if (!is_stalled(now))
      return as_a_runner(frame, [&](Runner& runner) { run_jobs(runner, now + turn); });

    // One job at a time, or a backlog could spawn more waiting tasks than any stack holds.
    runners_->try_put(Way::below_a_job);
    if (place.is_half_used) {
      tbb::task::suspend(tbb::task::resume);  // The thread goes on with a new stack.
    } else {
      run_one();
    }
  }

  struct Place {
    bool is_inside_a_job;
    bool is_half_used;
    bool may_be_used;
  };

  Place find_place(const void* frame, Clock::time_point now) {
    const std::lock_guard lock(mutex_);
    const StackExtent stack = stacks_.around(frame);
    const auto above = running_.upper_bound(frame);
    const bool is_inside_a_job =
        above != running_.end() &&
        (stack.holds(above->first) || stacks_.is_called_from(above->first, frame));
    const bool is_half_used = stack.is_half_used_at(frame);
    const auto waited = watchdog_.waited();
    // In a stall, a tick lets jobs gather, so that each does not get a stack of its own.
    const bool has_room =
        !is_half_used || waited >= (is_stalled(now) ? Watchdog::tick : Watchdog::patience);
    return {is_inside_a_job, is_half_used, !is_inside_a_job && has_room};
  }

  void as_a_runner(const void* frame, const auto& work) {
    ExitGuard::watch_for_a_callback();
    std::unique_lock lock(mutex_);
    const auto runner = running_.try_emplace(frame).first;
    lock.unlock();
    work(runner->second);
    lock.lock();
    running_.erase(runner);
  }

  void run_one() {
    as_a_runner(__builtin_frame_address(0), [&](Runner& runner) {
      if (Job* const job = jobs_.pop(&runner.job_number)) run_job(*job);
    });
  }

  void run_job(Job& job) {
    job.run();
    if (context_.is_group_execution_cancelled()) refuse_the_cancel();
  }

  void run_jobs(Runner& runner, Clock::time_point turn_ends) {
    const int slot = tbb::this_task_arena::current_thread_index();
    while (Job* const job = jobs_.pop(&runner.job_number)) {
      if (jobs_.size() > 0) ask_other_threads();  // This job may take long.
      run_job(*job);
      if (jobs_.size() == 0) return;
      // After a suspend the job may have gone on in another thread, which needs its own runner.
      if (slot != tbb::this_task_arena::current_thread_index()) return ask_other_threads();
      if (const Clock::time_point now = Clock::now(); now > turn_ends && remind()) {
        pause_ends_ = now + pause;
        return ask_other_threads();
      }
    }
  }

  /// All jobs share one context. Cancelling it has cut short the algorithms of the others, which
  /// would go on with wrong results.
  [[noreturn]] static void refuse_the_cancel() {
    std::fputs(
        "landfall: a callback has cancelled the oneTBB context that all callbacks share; cancel a "
        "task_group of its own instead\n",
        stderr);
    std::abort();
  }

  /// Waits for the jobs up to number `last`, but for those whose threads are inside exit().
  void await_jobs(std::uint64_t last, Clock::time_point deadline) {
    const auto is_awaited = [last](const auto& entry) {
      const Runner& runner = entry.second;
      return runner.job_number <= last && runner.thread != std::this_thread::get_id() &&
             runner.thread != ExitGuard::caller();
    };
    for (; Clock::now() < deadline; std::this_thread::sleep_for(pause)) {
      const std::lock_guard lock(mutex_);
      if (jobs_.popped() >= last && std::ranges::none_of(running_, is_awaited)) return;
    }
  }

  /// False if the relay has ended. The caller must then run the jobs itself.
  bool remind() {
    const std::lock_guard lock(mutex_);
    if (can_remind_ && !reminder_.is_due.exchange(true)) relay_->push(Batch(&reminder_));
    return can_remind_;
  }

  void end_relay() {
    std::unique_lock lock(mutex_);
    can_remind_ = false;
    lock.unlock();
    watchdog_.stop();
    relay_threads_.reset();
  }

  /// exit() may destroy a static arena next, under a node that still pushes.
  void stop_waking() {
    stopped_ = true;
    while (wakers_ > 0) std::this_thread::yield();
    confinement_.reset();
  }

  static inline thread_local Clock::time_point pause_ends_{};

  tbb::task_arena& arena_;
  // Isolated, because cancelling the user's tasks must not drop a completion.
  tbb::task_group_context context_{
      tbb::task_group_context::isolated,
      tbb::task_group_context::default_traits | tbb::task_group_context::concurrent_wait};
  std::optional<tbb::flow::graph> graph_;
  std::optional<tbb::flow::function_node<Way, Way>> signals_;
  std::optional<tbb::flow::function_node<Way>> runners_;
  landfall::detail::WaitingJobs jobs_;
  std::once_flag is_confined_;
  std::optional<ConfineThreads> confinement_;

  std::mutex mutex_;                       // For this group. No pusher takes it.
  std::map<const void*, Runner> running_;  ///< By their frames.
  // Up to half of a stack that oneTBB has made for a suspend may be in use already.
  landfall::detail::KnownStacks stacks_{
      tbb::global_control::active_value(tbb::global_control::thread_stack_size) / 2};
  bool can_remind_ = true;

  Reminder reminder_{*this};
  std::atomic<bool> is_wake_due_{false};
  std::atomic<bool> is_enqueued_{false};
  landfall::detail::BusyTime enqueued_for_;
  std::atomic<bool> is_runner_due_{false};
  std::atomic<unsigned> unstarted_{0};  ///< Runners whose signals have been taken.
  std::atomic<bool> is_passed_over_{false};
  std::atomic<Clock::time_point> stall_ends_{};
  std::atomic<std::uint64_t> last_stalled_job_{0};
  std::atomic<bool> wakes_sleepers_{false};  ///< At once, since it has just had to.
  Clock::time_point last_woken_at_{};
  std::atomic<bool> relaying_{true};
  std::atomic<bool> stopped_{false};
  std::atomic<unsigned> worker_count_{0};
  std::atomic<unsigned> wakers_{0};
  // Two, so that a reminder's pause delays no wake-up.
  std::optional<ThreadPool> relay_threads_{std::in_place, 2, WorkerClass::normal};
  std::shared_ptr<ReadyQueue> relay_ = relay_threads_->shared_state();
  Watchdog watchdog_{jobs_,
                     "every thread of the oneTBB arena is busy or waits. Inside a callback or a "
                     "node with a priority, wait for a callback only with tbb::task::suspend"};
  std::shared_ptr<ArenaTasks> self_;
  const ArenaTasks* abandoned_before_ = nullptr;
};

}  // namespace landfall::onetbb::detail
