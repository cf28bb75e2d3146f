#pragma once

#include <oneapi/tbb/task_arena.h>
#include <oneapi/tbb/task_scheduler_observer.h>

#include <memory>
#include <utility>

#include "landfall/adapters/detail/onetbb_tasks.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::onetbb {

/// Runs each callback as a task of a oneTBB arena, in no particular order.
///
/// Callbacks go ahead of the arena's other tasks, which get 1 ms of a thread after each 10 ms of
/// callbacks.
///
/// - A task that waits runs callbacks meanwhile. If it holds a lock that they take, use
///   `this_task_arena::isolate`. A thread starts none inside another callback, inside a flow graph
///   node that has a priority, or on a stack that is half used.
/// - Waiting tasks pile up on one stack. For thousands of them, use `tbb::task::suspend`.
/// - A `parallel_for` in a callback may take up any task. If those wait for callbacks, isolate it.
/// - To cancel work, use a `task_group` of your own. Callbacks have the arena's default context.
///   Cancelling that stops nothing, and oneTBB aborts if a task of `arena.enqueue` starts before
///   the callback has returned. Before oneTBB 2021.6, the adapter has such tasks too.
/// - A task may call `exit`. oneTBB's destructors would crash on a worker, so shared libraries'
///   destructors then run on a new thread. Hold no lock that they take, such as that of `stdout`.
class ArenaQueue final : public ReadyQueue {
 public:
  /// `arena` must outlive the queue, and needs a slot that is not reserved for application threads.
  explicit ArenaQueue(tbb::task_arena& arena)
      : tasks_(std::make_shared<detail::ArenaTasks>(arena)) {}
  ArenaQueue(const ArenaQueue&) = delete;
  ArenaQueue& operator=(const ArenaQueue&) = delete;

  /// Runs what is queued. One of the queue's own callbacks may get here too, as through exit(). It
  /// cannot wait for a task group that includes itself, so it leaves the rest to the arena.
  ~ArenaQueue() noexcept override {
    const bool is_fed = tasks_.use_count() > 1 && exits_under_a_node();
    const bool is_inside = !is_fed && tasks_->is_running_here();
    // A callback may be waiting for the task that has called exit().
    const bool may_never_end = is_fed || (!is_inside && detail::ExitGuard::exits_from_a_task());
    if (may_never_end) tasks_->wind_down();
    if (may_never_end || is_inside) {
      tasks_->abandon(tasks_);
    } else {
      tasks_->finish();
    }
  }

  void push(Batch batch) noexcept override {
    shared_state()->push(std::move(batch));  // A job may destroy this queue before the push ends.
  }
  [[nodiscard]] std::size_t backlog() const noexcept override { return tasks_->backlog(); }
  [[nodiscard]] unsigned worker_count() const noexcept override { return tasks_->worker_count(); }
  void confine_workers(std::span<const unsigned> cores) override { tasks_->confine_workers(cores); }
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
