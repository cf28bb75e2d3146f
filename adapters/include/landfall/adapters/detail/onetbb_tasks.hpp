// Runs jobs as tasks of a oneTBB arena, through oneTBB's public interface only.
//
// Jobs wait here, and a "runner" task runs them until none is left. A runner is the body of a flow
// graph node that has a priority. Threads look for such a task between any two others, also while
// they wait inside one.
//
// A runner starts no job inside another, which may share its per-thread state. Nor does it on a
// stack that is half used, where the tasks that jobs spawn would pile up without end.
#pragma once

#include <oneapi/tbb/flow_graph.h>
#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/task.h>
#include <oneapi/tbb/task_arena.h>
#include <oneapi/tbb/task_group.h>
#include <oneapi/tbb/version.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "landfall/adapters/detail/busy_time.hpp"
#include "landfall/adapters/detail/onetbb_cores.hpp"
#include "landfall/adapters/detail/onetbb_exit.hpp"
#include "landfall/adapters/detail/stack.hpp"
#include "landfall/adapters/detail/stall_warning.hpp"
#include "landfall/adapters/detail/waiting_jobs.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::onetbb::detail {

/// The state of an `ArenaQueue`, which its nodes share.
class ArenaTasks final : public ReadyQueue, private Job {
 public:
  explicit ArenaTasks(tbb::task_arena& arena) {
    arena.execute([this] {
      arena_.initialize(tbb::task_arena::attach{});
      graph_.emplace(context_);  // A graph keeps the arena that made it.
      enqueued_.emplace();
      enqueued_->run_and_wait([] {});  // Its first user would become its parent, and may cancel it.
    });
    runners_.emplace(
        *graph_, tbb::flow::unlimited,
        [this](tbb::flow::continue_msg) {
          is_runner_due_ = false;
          start_runner(Way::ahead_of_tasks);
        },
        highest_priority);
    ExitGuard::watch_for_a_queue();
    const unsigned threads = std::min<std::size_t>(
        arena.max_concurrency(),
        tbb::global_control::active_value(tbb::global_control::max_allowed_parallelism));
    // One of them may be an application thread that is elsewhere, and one worker must be left.
    if (threads > 2) worker_count_ = threads;
  }
  ~ArenaTasks() noexcept override = default;

  /// It leaves the wake-up to a relay thread. That takes a lock which workers also take, and the
  /// caller would pass on its isolation to the tasks, and its blocked signals to new workers.
  void push(Batch batch) noexcept override {
    jobs_.push(std::move(batch));
    if ((is_enqueued_ && is_runner_due_) || is_wake_due_.exchange(true)) return;
    if (!relaying_) return run();
    relay_->push(Batch(this));
  }

  /// A thread takes the enqueued task only when it has none of its own left.
  [[nodiscard]] std::size_t backlog() const noexcept override {
    return is_enqueued_ ? enqueued_for_.backlog() : 0;
  }
  [[nodiscard]] unsigned worker_count() const noexcept override { return worker_count_; }
  [[nodiscard]] bool owes_callbacks_in_order() const noexcept override { return false; }

  void confine_workers(std::span<const unsigned> cores) override {
    std::call_once(is_confined_, [&] { confinement_.emplace(arena_, cores); });
  }

  /// Whether the calling thread is inside one of these tasks.
  [[nodiscard]] bool is_running_here() {
    const std::lock_guard lock(mutex_);
    if (running_.empty()) return false;
    // A job that was suspended may have gone on elsewhere, and its first thread may have left.
    return is_inside_a_job(StackPlace(__builtin_frame_address(0))) ||
           (tbb::task::current_context() != nullptr &&
            std::ranges::any_of(running_, [](const auto& entry) {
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
    arena_.execute([this] { enqueued_->wait(); });
    enqueued_.reset();
    runners_.reset();
    graph_.reset();
    arena_.terminate();
  }

  /// For exit() under a node, whose peers may never let the queue run empty. It waits for the jobs
  /// that are here now, and then starts no more. A task that calls it may be what those wait for,
  /// so it waits for a second at most, as everyone does for the jobs that have started meanwhile.
  void wind_down() {
    constexpr std::chrono::seconds limit(1);
    const bool is_for_a_task = ExitGuard::exits_from_a_task() || is_inside_a_task();
    await_jobs(jobs_.pushed(), is_for_a_task ? Clock::now() + limit : Clock::time_point::max());
    jobs_.halt();
    await_jobs(std::nullopt, Clock::now() + limit);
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
  using StackPlace = landfall::detail::StackPlace;

  static constexpr tbb::flow::node_priority_t highest_priority = -1U;
  /// For how long a thread runs jobs ahead of its other tasks, and for how long it then gives way.
  static constexpr std::chrono::milliseconds turn{10};
  static constexpr std::chrono::milliseconds pause{1};

  /// How a runner came to its thread.
  enum class Way : std::uint8_t { ahead_of_tasks, when_idle };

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
    const auto task = [this] {
      is_enqueued_ = false;
      start_runner(Way::when_idle);
      graph_->release_wait();
    };
#if TBB_INTERFACE_VERSION >= 12060
    arena_.enqueue(enqueued_->defer(task));
#else
    arena_.enqueue(task);  // oneTBB aborts if this starts while a job has cancelled its context.
#endif
  }

  void ask_for_a_runner() {
    if (!is_runner_due_ && !is_runner_due_.exchange(true)) runners_->try_put({});
  }

  void ask_other_threads() {
    ask_for_a_runner();
    if (!is_enqueued_) wake_unless_stopped();
  }

  void start_runner(Way way) {
    if (jobs_.size() == 0) return;
    const Clock::time_point now = Clock::now();
    if (way == Way::ahead_of_tasks && now < pause_ends_ && remind()) return;
    const void* const frame = __builtin_frame_address(0);
    const StackPlace place(frame);
    std::unique_lock lock(mutex_);
    const bool is_inside = is_inside_a_job(place);
    lock.unlock();
    // Without a relay, a job that lies below takes the others when it ends.
    if ((is_inside || place.is_half_used(stack_bytes_)) && (remind() || is_inside)) return;

    ExitGuard::watch_for_a_callback();
    lock.lock();
    const auto runner = running_.try_emplace(frame).first;
    lock.unlock();
    // Jobs then have the arena's default context, as under `execute` anywhere. No algorithm or
    // group becomes a child of that one, so a job that cancels it cuts none short.
    arena_.execute([&] { run_jobs(runner->second, now + turn); });
    lock.lock();
    running_.erase(runner);
  }

  /// Call it under the lock.
  [[nodiscard]] bool is_inside_a_job(const StackPlace& place) const {
    const auto above = running_.upper_bound(place.frame());
    return above != running_.end() && place.lies_below(above->first);
  }

  static void run_job(Job& job) {
    tbb::task_group_context* const context = tbb::task::current_context();
    job.run();
    if (context->is_group_execution_cancelled()) context->reset();
  }

  void run_jobs(Runner& runner, Clock::time_point turn_ends) {
    const int slot = tbb::this_task_arena::current_thread_index();
    while (Job* const job = jobs_.pop(&runner.job_number)) {
      // This job may take long. The flags come first, since every push and pop changes the count.
      if (!(is_runner_due_ && is_enqueued_) && jobs_.size() > 0) ask_other_threads();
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

  /// Waits for the jobs up to number `last`, or else for all that have started, but for those whose
  /// threads are inside exit().
  void await_jobs(std::optional<std::uint64_t> last, Clock::time_point deadline) {
    const auto is_awaited = [last](const auto& entry) {
      const Runner& runner = entry.second;
      return (!last || runner.job_number <= *last) && runner.thread != std::this_thread::get_id() &&
             runner.thread != ExitGuard::caller();
    };
    for (; Clock::now() < deadline; std::this_thread::sleep_for(pause)) {
      const std::lock_guard lock(mutex_);
      if (jobs_.popped() >= last.value_or(0) && std::ranges::none_of(running_, is_awaited)) return;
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
    warning_.stop();
    relay_threads_.reset();
  }

  /// exit() may destroy a static arena next, under a node that still pushes.
  void stop_waking() {
    stopped_ = true;
    while (wakers_ > 0) std::this_thread::yield();
    confinement_.reset();
  }

  static inline thread_local Clock::time_point pause_ends_{};

  tbb::task_arena arena_;  ///< A handle of its own, since jobs may outlive the program's.
  // Isolated, because cancelling the user's tasks must not drop a completion.
  tbb::task_group_context context_{
      tbb::task_group_context::isolated,
      tbb::task_group_context::default_traits | tbb::task_group_context::concurrent_wait};
  std::optional<tbb::flow::graph> graph_;
  std::optional<tbb::flow::function_node<tbb::flow::continue_msg>> runners_;
  std::optional<tbb::task_group> enqueued_;
  /// Of those that oneTBB makes for a suspend.
  const std::size_t stack_bytes_ =
      tbb::global_control::active_value(tbb::global_control::thread_stack_size);
  landfall::detail::WaitingJobs jobs_;
  std::once_flag is_confined_;
  std::optional<ConfineThreads> confinement_;

  std::mutex mutex_;                       // For this group. No pusher takes it.
  std::map<const void*, Runner> running_;  ///< By their frames.
  bool can_remind_ = true;

  Reminder reminder_{*this};
  std::atomic<bool> is_wake_due_{false};
  std::atomic<bool> is_enqueued_{false};
  landfall::detail::BusyTime enqueued_for_;
  std::atomic<bool> is_runner_due_{false};
  std::atomic<bool> relaying_{true};
  std::atomic<bool> stopped_{false};
  std::atomic<unsigned> worker_count_{0};
  std::atomic<unsigned> wakers_{0};
  // Two, so that a reminder's pause delays no wake-up.
  std::optional<ThreadPool> relay_threads_{std::in_place, 2, WorkerClass::normal};
  std::shared_ptr<ReadyQueue> relay_ = relay_threads_->shared_state();
  landfall::detail::StallWarning warning_{
      jobs_,
      "every thread of the oneTBB arena is busy or waits. Wait with tbb::task::suspend, or wrap "
      "the callback that is waited for in landfall::AtOnce"};
  std::shared_ptr<ArenaTasks> self_;
  const ArenaTasks* abandoned_before_ = nullptr;
};

}  // namespace landfall::onetbb::detail
