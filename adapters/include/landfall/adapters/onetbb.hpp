#pragma once

#include <oneapi/tbb/task_arena.h>
#include <oneapi/tbb/task_group.h>
#include <oneapi/tbb/task_scheduler_observer.h>

#include <atomic>
#include <cstdint>
#include <optional>
#include <utility>

#include "landfall/job_stack.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::onetbb {

/// Who wakes the arena. That takes a lock which its workers also take.
enum class Waker : std::uint8_t {
  relay_thread,    ///< The network never waits for a worker, at the price of one more wake-up.
  network_thread,  ///< Sooner, but a worker that is pre-empted inside the lock stalls the network.
};

/// Runs each callback as a task of a oneTBB arena, in no particular order.
class ArenaQueue final : public ReadyQueue, private Job {
 public:
  /// `arena` must outlive the queue, and needs a slot that is not reserved for application threads.
  explicit ArenaQueue(tbb::task_arena& arena, Waker waker = Waker::relay_thread)
      : arena_(arena), relaying_(waker == Waker::relay_thread) {
    arena_.initialize();
    if (relaying_) relay_.emplace(1, WorkerClass::normal);
  }

  /// Runs what is queued.
  ~ArenaQueue() noexcept override {
    const auto finish_tasks = [this] { arena_.execute([this] { tasks_.wait(); }); };
    relaying_ = false;
    finish_tasks();  // Callbacks that started earlier may still be using the relay.
    relay_.reset();
    finish_tasks();
  }

  void push(Batch batch) noexcept override {
    incoming_.push(std::move(batch));
    if (collector_due_.exchange(true)) return;
    if (!relaying_) return run();
    relay_->push(Batch(this));
  }

 private:
  /// One task collects all that is pushed until it starts, so a busy arena is seldom woken.
  void run() noexcept override {
    arena_.enqueue(tasks_.defer([this] {
      collector_due_ = false;
      run_chain(incoming_.take().pop());
    }));
  }

  /// Leaves the rest for other workers to steal, so that a slow callback holds up no other.
  void run_chain(Job* first) {
    if (first == nullptr) return;
    if (Job* const rest = first->next) tasks_.run([this, rest] { run_chain(rest); });
    first->run();
  }

  tbb::task_arena& arena_;
  // Isolated, because cancelling the user's tasks must not drop a completion.
  tbb::task_group_context context_{
      tbb::task_group_context::isolated,
      tbb::task_group_context::default_traits | tbb::task_group_context::concurrent_wait};
  tbb::task_group tasks_{context_};
  JobStack incoming_;
  std::atomic<bool> collector_due_{false};
  std::atomic<bool> relaying_;
  std::optional<ThreadPool> relay_;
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
