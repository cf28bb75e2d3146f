#pragma once

#include <semaphore.h>

#include <atomic>
#include <thread>
#include <vector>

#include "landfall/thread_pool.hpp"

namespace landfall::bench {

/// A ready queue with no serial part, so that it hides no system's own limit. Its workers take
/// small groups of jobs from a ring. It keeps no order, and a push spins while the ring is full.
class RingQueue final : public ReadyQueue {
 public:
  RingQueue(unsigned workers, WorkerClass worker_class);
  /// Runs what is queued, then joins the workers.
  ~RingQueue() override;

  void push(Batch batch) noexcept override;
  [[nodiscard]] std::size_t backlog() const noexcept override;
  [[nodiscard]] unsigned worker_count() const noexcept override { return workers_; }
  [[nodiscard]] bool push_takes_no_lock() const noexcept override { return true; }

 private:
  /// False once the queue is empty for good.
  bool run_a_group();

  unsigned workers_;
  std::vector<std::atomic<Job*>> ring_;
  alignas(64) std::atomic<std::size_t> added_{0};
  alignas(64) std::atomic<std::size_t> taken_{0};
  alignas(64) sem_t available_{};
  std::vector<std::jthread> threads_;
};

}  // namespace landfall::bench
