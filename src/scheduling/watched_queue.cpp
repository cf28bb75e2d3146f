#include "scheduling/watched_queue.hpp"

#include <atomic>
#include <new>
#include <utility>
#include <vector>

namespace landfall::scheduling {
namespace {

/// Jobs may outlive the node, and so share only this.
struct Progress {
  std::atomic<std::size_t> unreturned{0};  ///< Batches.
  /// A thread that is inside a job. One that has left may be the program's own, which only helped.
  std::atomic<std::thread::id> runner;
};

/// It frees itself when its last job has returned.
class WatchedBatch {
 public:
  /// Without memory the jobs count as owed for good, which can only make a wait need a worker.
  static Batch watch(Batch jobs, const std::shared_ptr<Progress>& progress) {
    if (jobs.empty()) return jobs;
    ++progress->unreturned;
    WatchedBatch* batch = nullptr;
    try {
      batch = new WatchedBatch(jobs.size(), progress);
    } catch (const std::bad_alloc&) {
      return jobs;
    }
    Batch watched;
    for (Part& part : batch->parts_) {
      part.whole = batch;
      part.job = jobs.pop();
      watched.push(&part);
    }
    return watched;
  }

 private:
  struct Part final : Job {
    void run() noexcept override { whole->run(*job); }

    WatchedBatch* whole = nullptr;
    Job* job = nullptr;
  };

  WatchedBatch(std::size_t size, std::shared_ptr<Progress> progress)
      : parts_(size), unreturned_(size), progress_(std::move(progress)) {}

  void run(Job& job) {
    std::thread::id self = std::this_thread::get_id();
    progress_->runner.store(self, std::memory_order_relaxed);
    job.run();
    progress_->runner.compare_exchange_strong(self, {}, std::memory_order_relaxed);
    if (--unreturned_ > 0) return;
    --progress_->unreturned;
    delete this;
  }

  std::vector<Part> parts_;
  std::atomic<std::size_t> unreturned_;
  std::shared_ptr<Progress> progress_;
};

class WatchedQueue final : public ReadyQueue {
 public:
  explicit WatchedQueue(std::shared_ptr<ReadyQueue> queue) : queue_(std::move(queue)) {}

  void push(Batch batch) noexcept override {
    const std::shared_ptr<ReadyQueue> queue = queue_;  // A job may destroy this object.
    queue->push(WatchedBatch::watch(std::move(batch), progress_));
  }

  [[nodiscard]] bool owes_callbacks_in_order() const noexcept override {
    return progress_->unreturned > 0 && queue_->owes_callbacks_in_order();
  }
  [[nodiscard]] bool has_worker(std::thread::id thread) const noexcept override {
    return progress_->runner.load() == thread || queue_->has_worker(thread);
  }

  [[nodiscard]] std::size_t backlog() const noexcept override { return queue_->backlog(); }
  [[nodiscard]] unsigned worker_count() const noexcept override { return queue_->worker_count(); }
  [[nodiscard]] bool push_takes_no_lock() const noexcept override {
    return queue_->push_takes_no_lock();
  }

 private:
  std::shared_ptr<ReadyQueue> queue_;
  std::shared_ptr<Progress> progress_ = std::make_shared<Progress>();
};

}  // namespace

std::shared_ptr<ReadyQueue> watched_if_needed(std::shared_ptr<ReadyQueue> queue) {
  if (!queue->owes_callbacks_in_order()) return queue;
  return std::make_shared<WatchedQueue>(std::move(queue));
}

}  // namespace landfall::scheduling
