#pragma once

#include <memory>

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
  explicit ThreadPool(unsigned workers = 1, WorkerClass worker_class = WorkerClass::background);
  /// Runs what is queued, then joins the workers.
  ~ThreadPool() override;

  void push(Batch batch) noexcept override;
  void submit(Function<void()> task) { push(Batch(Job::from(std::move(task)))); }

 private:
  class Workers;
  std::unique_ptr<Workers> workers_;
};

}  // namespace landfall
