// Runs jobs as tasks of a oneTBB arena.
//
// Jobs wait here, and each "runner" task runs whichever is next. No one kind of oneTBB task is sure
// to run, so runners come in three ways:
// - Enqueued. Only that gets an arena without workers a thread, but a thread that waits inside a
//   task never takes it.
// - Spawned just before each job. It lies below that job's own tasks, so a thread comes to it only
//   when it has nothing else to do.
// - Started by the "signal", a critical task, which threads look for between any two tasks. That
//   runner goes ahead of the thread's own tasks, so `may_interrupt` and `has_turn` restrain it.
#pragma once

#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/task.h>
#include <oneapi/tbb/task_arena.h>
#include <oneapi/tbb/task_group.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <unordered_map>
#include <utility>

#include "landfall/adapters/detail/onetbb_contexts.hpp"
#include "landfall/adapters/detail/onetbb_exit.hpp"
#include "landfall/adapters/detail/spare_stack.hpp"
#include "landfall/adapters/detail/stack.hpp"
#include "landfall/job_stack.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::onetbb::detail {

/// The state of an `ArenaQueue`, which its nodes share.
class ArenaTasks final : public ReadyQueue, private Job {
 public:
  explicit ArenaTasks(tbb::task_arena& arena) : arena_(arena) {
    arena_.initialize();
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
    incoming_.push(std::move(batch));
    if ((enqueued_ && signalled_) || wake_due_.exchange(true)) return;
    if (!relaying_) return run();
    relay_->push(Batch(this));
  }

  [[nodiscard]] unsigned worker_count() const noexcept override { return worker_count_; }

  /// Whether the calling thread is inside one of these tasks.
  [[nodiscard]] bool is_running_here() {
    const std::lock_guard lock(mutex_);
    if (busy_seats_.empty()) return false;
    // A job that was suspended may have gone on elsewhere, and its first thread may have left.
    const tbb::task_group_context* const current = tbb::task::current_context();
    return current != nullptr && std::ranges::any_of(busy_seats_, [&](const Seat& seat) {
             return seat.in_use == current || seat.thread == std::this_thread::get_id();
           });
  }

  /// Runs what is queued, and then stops using the arena.
  void finish() {
    const auto finish_tasks = [this] {
      arena_.execute([this] { tbb::detail::d1::wait(unfinished_, context_); });
    };
    worker_count_ = 0;
    relaying_ = false;
    finish_tasks();  // Callbacks that started earlier may still be using the relay.
    end_relay();
    finish_tasks();
    stop_waking();
  }

  /// For exit() under a node, whose peers may never let the queue run empty. It waits for the jobs
  /// that are here now, and then starts no more. A task that calls it may be what those wait for,
  /// so it waits for a second at most, as everyone does for the jobs that have started meanwhile.
  void wind_down() {
    constexpr std::chrono::seconds patience(1);
    std::unique_lock lock(mutex_);
    waiting_.append(incoming_.take());
    const auto await_jobs = [&](std::uint64_t last, Clock::time_point deadline) {
      const auto is_awaited = [last](const Seat& seat) {
        return seat.number <= last && seat.thread != std::this_thread::get_id() &&
               seat.thread != ExitGuard::caller();
      };
      while ((started_ < last || std::ranges::any_of(busy_seats_, is_awaited)) &&
             Clock::now() < deadline) {
        lock.unlock();
        std::this_thread::sleep_for(pause);
        lock.lock();
      }
    };
    const bool is_for_a_task = ExitGuard::exits_from_a_task() || is_inside_a_task();
    await_jobs(started_ + waiting_.size(),
               is_for_a_task ? Clock::now() + patience : Clock::time_point::max());
    is_halted_ = true;
    await_jobs(started_, Clock::now() + patience);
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
  // oneTBB's public interface neither makes critical tasks nor gives a running task a context of
  // its own. Its flow graph header uses these same names.
  using Task = tbb::detail::d1::task;
  /// There is one for each stack, and it follows a suspended task to its next thread.
  using Stack = tbb::detail::d1::execution_data;
  using StackExtent = landfall::detail::StackExtent;

  /// For how long jobs go ahead of the arena's other tasks, and for how long they then give way.
  static constexpr std::chrono::milliseconds turn{10};
  static constexpr std::chrono::milliseconds pause{1};

  /// How a runner, or the first of a chain of them, came to its thread.
  enum class Way : std::uint8_t { when_idle, ahead_of_tasks, ahead_of_a_jobs_tasks };

  /// Where one job runs.
  struct Seat {
    CallbackContext context;
    tbb::task_group_context* in_use = nullptr;
    std::uint64_t number = 0;
    std::thread::id thread;
    unsigned buried = 0;         ///< How many jobs below it were interrupted while they had work.
    bool has_been_idle = false;  ///< The job has waited with nothing of its own left to run.
  };

  /// The last job that went ahead of a stack's tasks. It lasts until the runner below that job's
  /// own tasks has run.
  struct Interruption {
    std::thread::id thread;
    const void* frame;
    std::uint64_t number;
  };

  /// Why a runner was made.
  enum class Errand : std::uint8_t {
    next_job,
    enqueued,
    probe,  ///< No job was waiting. It only serves a job that turns out to be idle.
  };

  struct Runner final : Task {
    Runner(ArenaTasks& tasks, Way way, Errand errand) : tasks(tasks), way(way), errand(errand) {
      tasks.unfinished_.reserve();
    }

    Task* execute(Stack& stack) noexcept override {
      const std::unique_ptr<Runner> self(this);
      if (errand == Errand::enqueued) tasks.enqueued_ = false;
      tasks.run_next(stack, __builtin_frame_address(0), *this);
      tasks.unfinished_.release();
      return nullptr;
    }
    Task* cancel(Stack& stack) override { return execute(stack); }

    ArenaTasks& tasks;
    Way way;
    Errand errand;
    const Stack* spawned_on = nullptr;
    std::uint64_t below = 0;  ///< The number of the job that it was spawned before.
  };

  struct Signal final : Task {
    explicit Signal(ArenaTasks& tasks) : tasks(tasks) {}

    // It runs no job itself, since a thread takes no critical task while it is inside one.
    Task* execute(Stack& stack) noexcept override {
      tasks.signalled_ = false;
      const std::optional<Way> way = tasks.may_interrupt(stack, __builtin_frame_address(0));
      auto next = way ? std::make_unique<Runner>(tasks, *way, Errand::next_job) : nullptr;
      tasks.unfinished_.release();
      return next.release();
    }
    Task* cancel(Stack& stack) override { return execute(stack); }

    ArenaTasks& tasks;
  };

  /// Wakes the arena again after a pause, for jobs that were left waiting.
  struct Reminder final : Job {
    explicit Reminder(ArenaTasks& tasks) : tasks(tasks) {}

    void run() noexcept override {
      std::this_thread::sleep_for(pause);
      std::unique_lock lock(tasks.mutex_);
      is_due = false;
      if (!tasks.has_jobs()) return;
      lock.unlock();
      tasks.wake_arena();
    }

    ArenaTasks& tasks;
    bool is_due = false;
  };

  void run() noexcept override {
    ++wakers_;
    wake_due_ = false;
    if (!stopped_) wake_arena();
    --wakers_;
  }

  void wake_arena() {
    if (!signalled_.exchange(true)) {
      unfinished_.reserve();
      submit(signal_, arena_, context_, true);
    }
    enqueue_runner(&arena_);
  }

  /// Null is the calling task's arena.
  void enqueue_runner(tbb::task_arena* arena) {
    if (enqueued_.exchange(true)) return;
    tbb::detail::r1::enqueue(*new Runner(*this, Way::when_idle, Errand::enqueued), context_, arena);
  }

  void end_relay() {
    std::unique_lock lock(mutex_);
    can_remind_ = false;
    lock.unlock();
    relay_threads_.reset();
  }

  /// exit() may destroy a static arena next, under a node that still pushes.
  void stop_waking() {
    stopped_ = true;
    while (wakers_ > 0) std::this_thread::yield();
  }

  /// What a job has started is left alone: its own `parallel_for`, or that of a task which it
  /// spawned. Otherwise each would be buried under the next. But those tasks may run until another
  /// job tells them to stop, so they are interrupted when no job has started for long.
  std::optional<Way> may_interrupt(const Stack& stack, const void* frame) {
    const std::lock_guard lock(mutex_);
    if (!has_jobs()) return std::nullopt;
    remind();  // Even its runner may be put off, by another critical task.
    const Seat* const seat = innermost_on(&stack);
    if ((seat == nullptr || seat->has_been_idle) && !is_above_an_interruption(stack, frame) &&
        !is_too_deep(stack, frame)) {
      return Way::ahead_of_tasks;
    }
    constexpr unsigned most_doublings = 6;
    const std::chrono::seconds patience(
        1 << std::min(seat != nullptr ? seat->buried : 0, most_doublings));
    if (Clock::now() > last_start_ + patience) return Way::ahead_of_a_jobs_tasks;
    return std::nullopt;
  }

  void run_next(Stack& stack, const void* frame, const Runner& runner) {
    const Way way = runner.way;
    std::unique_lock lock(mutex_);
    if (const auto last = interruptions_.find(runner.spawned_on);
        last != interruptions_.end() && last->second.number == runner.below) {
      interruptions_.erase(last);
    }
    Seat* const outer = innermost_on(&stack);
    if (outer != nullptr && (way != Way::ahead_of_a_jobs_tasks || runner.below == outer->number))
      outer->has_been_idle = true;
    // If a job's own thread runs its runner on another stack, the job is suspended and idle too.
    if (Seat* const left = innermost_on(runner.spawned_on);
        left != nullptr && left->number == runner.below &&
        left->thread == std::this_thread::get_id()) {
      left->has_been_idle = true;
    }
    if (!has_jobs() || (runner.errand == Errand::probe && outer == nullptr)) return;
    if (runner.errand == Errand::enqueued) extents_[&stack] = {};  // No task lies below that one.
    const bool lacks_room = is_too_deep(stack, frame);
    if (way != Way::ahead_of_a_jobs_tasks && lacks_room) return remind();
    const Clock::time_point now = Clock::now();
    if (way != Way::when_idle && !has_turn(now)) return remind();
    last_start_ = now;
    Job* const job = waiting_.pop();
    const bool has_more = !waiting_.empty();
    if (has_more) remind();
    if (free_seats_.empty()) free_seats_.emplace_back();
    const auto seat = free_seats_.begin();
    busy_seats_.splice(busy_seats_.end(), free_seats_, seat);
    seat->in_use = &seat->context.fresh(context_space_);
    innermost_[&stack] = &*seat;
    seat->number = ++started_;
    seat->thread = std::this_thread::get_id();
    seat->buried = outer == nullptr ? 0 : outer->buried + (outer->has_been_idle ? 0 : 1);
    seat->has_been_idle = false;
    if (way != Way::when_idle) interruptions_[&stack] = {seat->thread, frame, seat->number};
    lock.unlock();

    auto* const next = new Runner(*this, way, has_more ? Errand::next_job : Errand::probe);
    next->spawned_on = &stack;
    next->below = seat->number;
    tbb::detail::d1::spawn(*next, context_);
    if (has_more) enqueue_runner(nullptr);
    ExitGuard::watch_for_a_callback();
    // A job may cancel its current context, which must reach no other job.
    stack.context = seat->in_use;
    lacks_room ? run_on_a_spare_stack(*job, stack) : job->run();
    stack.context = &context_;

    lock.lock();
    if (outer != nullptr) {
      innermost_[&stack] = outer;
    } else {
      innermost_.erase(&stack);
    }
    free_seats_.splice(free_seats_.begin(), busy_seats_, seat);
    if (!has_jobs()) turn_began_.reset();
  }

  /// Not inlined, so that its two contexts are no part of every waiting job's frame.
  [[gnu::noinline]] void run_on_a_spare_stack(Job& job, const Stack& stack) {
    landfall::detail::SpareStack spare(4 * worker_stack_bytes_);
    const auto note = [&](const StackExtent& extent) {
      const std::lock_guard lock(mutex_);
      return std::exchange(extents_[&stack], extent);
    };
    const StackExtent below = note(spare.extent());
    spare.run(job);
    note(below);
  }

  // The rest need the mutex.

  bool has_jobs() {
    waiting_.append(incoming_.take());
    return !waiting_.empty() && !is_halted_;
  }

  Seat* innermost_on(const Stack* stack) {
    const auto found = innermost_.find(stack);
    return found == innermost_.end() ? nullptr : found->second;
  }

  /// The limit is that of oneTBB's own stealing. A stack counts from the highest frame that was
  /// seen on it, since a thread's own begins with its thread-local data. Any other is one that
  /// oneTBB made when a task was suspended, and up to half of that may be in use already.
  bool is_too_deep(const Stack& stack, const void* frame) {
    StackExtent& extent = extents_[&stack];
    if (!extent.holds(frame)) {
      const StackExtent& own = StackExtent::of_this_thread();
      const std::size_t room = own.holds(frame) ? own.height_of(frame) : worker_stack_bytes_ / 2;
      extent = {reinterpret_cast<std::uintptr_t>(frame) - room, room + 1};
    }
    return extent.is_half_used_at(frame);
  }

  bool is_above_an_interruption(const Stack& stack, const void* frame) const {
    const auto last = interruptions_.find(&stack);
    return last != interruptions_.end() && last->second.thread == std::this_thread::get_id() &&
           std::less()(frame, last->second.frame);
  }

  /// Whether a job may go ahead of other tasks, which a lasting backlog must not starve.
  bool has_turn(Clock::time_point now) {
    if (!turn_began_) turn_began_ = now;
    if (now > *turn_began_ + turn) turn_began_ = now + pause;
    return now >= *turn_began_ || !can_remind_;
  }

  void remind() {
    if (can_remind_ && !std::exchange(reminder_.is_due, true)) relay_->push(Batch(&reminder_));
  }

  Signal signal_{*this};
  tbb::task_arena& arena_;
  // Read once: during exit(), callbacks may outlive the object that oneTBB keeps it in.
  const std::size_t worker_stack_bytes_ =
      tbb::global_control::active_value(tbb::global_control::thread_stack_size);
  // Isolated, because cancelling the user's tasks must not drop a completion.
  tbb::task_group_context context_{
      tbb::task_group_context::isolated,
      tbb::task_group_context::default_traits | tbb::task_group_context::concurrent_wait};
  tbb::detail::d1::wait_context unfinished_{0};
  JobStack incoming_;

  std::mutex mutex_;  // For this group. No pusher takes it.
  Batch waiting_;
  std::list<Seat> free_seats_;
  std::list<Seat> busy_seats_;
  std::unordered_map<const Stack*, Seat*> innermost_;
  std::unordered_map<const Stack*, StackExtent> extents_;
  std::unordered_map<const Stack*, Interruption> interruptions_;
  ContextSpace context_space_;
  std::uint64_t started_ = 0;
  Clock::time_point last_start_;
  std::optional<Clock::time_point> turn_began_;
  Reminder reminder_{*this};
  bool can_remind_ = true;
  bool is_halted_ = false;

  std::atomic<bool> wake_due_{false};
  std::atomic<bool> enqueued_{false};
  std::atomic<bool> signalled_{false};
  std::atomic<bool> relaying_{true};
  std::atomic<bool> stopped_{false};
  std::atomic<unsigned> worker_count_{0};
  std::atomic<unsigned> wakers_{0};
  // Two, so that a reminder's pause delays no wake-up.
  std::optional<ThreadPool> relay_threads_{std::in_place, 2, WorkerClass::normal};
  std::shared_ptr<ReadyQueue> relay_ = relay_threads_->shared_state();
  std::shared_ptr<ArenaTasks> self_;
  const ArenaTasks* abandoned_before_ = nullptr;
};

}  // namespace landfall::onetbb::detail
