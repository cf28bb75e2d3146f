#pragma once

#include <functional>
#include <memory>

#include "landfall/idle_wait.hpp"
#include "landfall/ready_queue.hpp"

namespace landfall {

enum class WorkerClass {
  background,  ///< SCHED_IDLE: a progress thread takes a busy worker's core at once.
  normal,
};

/// Moves the calling thread to `WorkerClass::background`. Only a privileged process can undo it.
LANDFALL_API void lower_this_thread();

/// A ready queue with its own workers. With one worker, callbacks run in completion order.
class LANDFALL_API ThreadPool final : public ReadyQueue {
 public:
  explicit ThreadPool(unsigned workers = 1, WorkerClass worker_class = WorkerClass::normal);
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  /// Runs what is queued, then joins the workers. One of the pool's own jobs may get here too, as
  /// through exit(). It waits for the other workers for at most a second, since they may need it.
  /// Under a node that exit() has left open, later jobs run only until those earlier ones are done.
  ~ThreadPool() override;

  void push(Batch batch) noexcept override;
  [[nodiscard]] std::size_t backlog() const noexcept override;
  [[nodiscard]] unsigned worker_count() const noexcept override;
  [[nodiscard]] bool push_takes_no_lock() const noexcept override { return true; }
  [[nodiscard]] bool owes_callbacks_in_order() const noexcept override;
  [[nodiscard]] bool has_worker(std::thread::id thread) const noexcept override;
  void confine_workers(std::span<const unsigned> cores) override;
  [[nodiscard]] std::shared_ptr<ReadyQueue> shared_state() override;
  /// Queues a task behind the callbacks. Unlike those, it holds up no `block_on`.
  void submit(Function<void()> task);
  /// From now on each idle worker sleeps in what `make_wait` makes for it, as a rule
  /// `Node::make_idle_wait`. Only the first call counts.
  void cooperate(const std::function<std::unique_ptr<IdleWait>()>& make_wait);

 private:
  class Workers;
  std::shared_ptr<Workers> workers_;
};

}  // namespace landfall
