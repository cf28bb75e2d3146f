#pragma once

#include <oneapi/tbb/global_control.h>
#include <oneapi/tbb/task.h>
#include <oneapi/tbb/task_arena.h>
#include <oneapi/tbb/task_group.h>
#include <oneapi/tbb/task_scheduler_observer.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "landfall/job_stack.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::onetbb {

/// Who wakes the arena. That takes a lock which its workers also take.
enum class Waker : std::uint8_t {
  relay_thread,    ///< The network never waits for a worker, at the price of one more wake-up.
  network_thread,  ///< Sooner, but a worker that is pre-empted inside the lock stalls the network.
};

namespace detail {

/// The state of an `ArenaQueue`, which its nodes share.
///
/// Jobs wait here, and each task of the arena runs whichever is next. No one kind of oneTBB task is
/// sure to run, so while a job waits, two kinds are on their way:
/// - An enqueued one. Only that gets an arena without workers a thread, but a thread that waits
///   inside a task never takes it.
/// - One that was spawned, which such a thread does take. From outside the arena, it takes a
///   critical task to spawn it.
class ArenaTasks final : public ReadyQueue, private Job {
 public:
  ArenaTasks(tbb::task_arena& arena, Waker waker)
      : arena_(arena), relaying_(waker == Waker::relay_thread) {
    arena_.initialize();
    const unsigned threads = std::min<std::size_t>(
        arena_.max_concurrency(),
        tbb::global_control::active_value(tbb::global_control::max_allowed_parallelism));
    // One of them may be an application thread that is elsewhere, and one worker must be left.
    if (threads > 2) worker_count_ = threads;
    if (!relaying_) return;
    relay_thread_.emplace(1, WorkerClass::normal);
    relay_ = relay_thread_->shared_state();
  }
  ~ArenaTasks() noexcept override = default;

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
             return &seat.context == current || seat.thread == std::this_thread::get_id();
           });
  }

  /// Runs what is queued, and then stops using the arena.
  void finish() {
    const auto finish_tasks = [this] { arena_.execute([this] { tasks_.wait(); }); };
    worker_count_ = 0;
    relaying_ = false;
    finish_tasks();  // Callbacks that started earlier may still be using the relay.
    relay_thread_.reset();
    finish_tasks();
    stop_waking();
  }

  /// Hands what is queued to the arena, and stops using it. The tasks need this state, and a
  /// task that waited for them could be run inside one of them. So it is never freed.
  void abandon(std::shared_ptr<ArenaTasks> self) {
    worker_count_ = 0;
    relaying_ = false;
    relay_thread_.reset();
    stop_waking();
    wake_arena();
    static std::atomic<ArenaTasks*> abandoned = nullptr;  // Keeps leak checkers quiet.
    self_ = std::move(self);
    abandoned_before_ = abandoned.exchange(this);
  }

 private:
  /// Where one job runs. A job may cancel its current context, which must reach no other job. Seats
  /// are kept, since a task group that a job starts refers to that context for as long as it lives.
  struct Seat {
    tbb::task_group_context context{tbb::task_group_context::isolated};
    tbb::task_group group{context};
    std::thread::id thread;
  };

  /// oneTBB's public interface makes critical tasks only in flow graphs, with these same calls.
  struct Signal final : tbb::detail::d1::task {
    explicit Signal(ArenaTasks& tasks) : tasks(tasks) {}

    // It runs no job itself, since a thread takes no critical task while it is inside one.
    task* execute(tbb::detail::d1::execution_data& /*data*/) override {
      tbb::task_handle next = std::move(runner);
      tasks.signalled_ = false;
      tasks.tasks_.run(std::move(next));
      return nullptr;
    }
    task* cancel(tbb::detail::d1::execution_data& data) override { return execute(data); }

    ArenaTasks& tasks;
    tbb::task_handle runner;  ///< Made beforehand, so that `finish` waits for the signal.
  };

  void run() noexcept override {
    ++wakers_;
    wake_due_ = false;
    if (!stopped_) wake_arena();
    --wakers_;
  }

  void wake_arena() {
    if (!signalled_.exchange(true)) {
      signal_.runner = tasks_.defer([this] { run_next(); });
      submit(signal_, arena_, context_, true);
    }
    if (!enqueued_.exchange(true)) arena_.enqueue(enqueued_runner());
  }

  tbb::task_handle enqueued_runner() {
    return tasks_.defer([this] {
      enqueued_ = false;
      run_next();
    });
  }

  /// exit() may destroy a static arena next, under a node that still pushes.
  void stop_waking() {
    stopped_ = true;
    while (wakers_ > 0) std::this_thread::yield();
  }

  /// Leaves the rest to other tasks, so that a slow callback holds up no other.
  void run_next() {
    std::unique_lock lock(mutex_);
    waiting_.append(incoming_.take());
    Job* const job = waiting_.pop();
    if (job == nullptr) return;
    const bool has_more = !waiting_.empty();
    if (free_seats_.empty()) free_seats_.emplace_back();
    const auto seat = free_seats_.begin();
    busy_seats_.splice(busy_seats_.end(), free_seats_, seat);
    seat->thread = std::this_thread::get_id();
    lock.unlock();

    if (has_more) {
      tasks_.run([this] { run_next(); });
      if (!enqueued_.exchange(true)) tbb::this_task_arena::enqueue(enqueued_runner());
    }
    seat->group.run_and_wait([job] { job->run(); });  // It resets the context afterwards.
    lock.lock();
    free_seats_.splice(free_seats_.begin(), busy_seats_, seat);
  }

  Signal signal_{*this};
  tbb::task_arena& arena_;
  // Isolated, because cancelling the user's tasks must not drop a completion.
  tbb::task_group_context context_{
      tbb::task_group_context::isolated,
      tbb::task_group_context::default_traits | tbb::task_group_context::concurrent_wait};
  tbb::task_group tasks_{context_};
  JobStack incoming_;
  std::mutex mutex_;  // For the next three. No pusher takes it.
  Batch waiting_;
  std::list<Seat> free_seats_;
  std::list<Seat> busy_seats_;
  std::atomic<bool> wake_due_{false};
  std::atomic<bool> enqueued_{false};
  std::atomic<bool> signalled_{false};
  std::atomic<bool> relaying_;
  std::atomic<bool> stopped_{false};
  std::atomic<unsigned> worker_count_{0};
  std::atomic<unsigned> wakers_{0};
  std::optional<ThreadPool> relay_thread_;
  std::shared_ptr<ReadyQueue> relay_;
  std::shared_ptr<ArenaTasks> self_;
  const ArenaTasks* abandoned_before_ = nullptr;
};

}  // namespace detail

/// Runs each callback as a task of a oneTBB arena, in no particular order.
class ArenaQueue final : public ReadyQueue {
 public:
  /// `arena` must outlive the queue, and needs a slot that is not reserved for application threads.
  explicit ArenaQueue(tbb::task_arena& arena, Waker waker = Waker::relay_thread)
      : tasks_(std::make_shared<detail::ArenaTasks>(arena, waker)) {}
  ArenaQueue(const ArenaQueue&) = delete;
  ArenaQueue& operator=(const ArenaQueue&) = delete;

  /// Runs what is queued. One of the queue's own callbacks may get here too, as through exit(). It
  /// cannot wait for a task group that includes itself, so it leaves the rest to the arena.
  ~ArenaQueue() noexcept override {
    if (tasks_->is_running_here()) {
      tasks_->abandon(tasks_);
    } else {
      tasks_->finish();
    }
  }

  void push(Batch batch) noexcept override {
    shared_state()->push(std::move(batch));  // A job may destroy this queue before the push ends.
  }
  [[nodiscard]] unsigned worker_count() const noexcept override { return tasks_->worker_count(); }
  [[nodiscard]] std::shared_ptr<ReadyQueue> shared_state() override { return tasks_; }

 private:
  std::shared_ptr<detail::ArenaTasks> tasks_;
};

/// While it lives, moves each worker that enters `arena` to `WorkerClass::background`, for good.
/// oneTBB shares its workers among arenas, and the threads that they start inherit their class.
class LowerWorkers final : private tbb::task_scheduler_observer {
 public:
  explicit LowerWorkers(tbb::task_arena& arena) : task_scheduler_observer(arena) { observe(true); }
  ~LowerWorkers() override { observe(false); }

 private:
  void on_scheduler_entry(bool is_worker) override {
    thread_local bool lowered = false;
    if (is_worker && !std::exchange(lowered, true)) lower_this_thread();
  }
};

}  // namespace landfall::onetbb
