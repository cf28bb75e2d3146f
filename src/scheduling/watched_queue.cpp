#include "scheduling/watched_queue.hpp"

#include <atomic>
#include <new>
#include <utility>

namespace landfall::scheduling {
namespace {

/// Jobs may outlive the node, and so share only this.
struct Progress {
  std::atomic<std::size_t> unreturned{0};
  std::atomic<std::thread::id> last_worker;
};

class WatchedJob final : public Job {
 public:
  WatchedJob(Job& job, std::shared_ptr<Progress> progress)
      : job_(job), progress_(std::move(progress)) {}

  void run() noexcept override {
    progress_->last_worker = std::this_thread::get_id();
    job_.run();
    --progress_->unreturned;
    delete this;
  }

 private:
  Job& job_;
  std::shared_ptr<Progress> progress_;
};

class WatchedQueue final : public ReadyQueue {
 public:
  explicit WatchedQueue(std::shared_ptr<ReadyQueue> queue) : queue_(std::move(queue)) {}

  /// Where order matters, a batch's first job shows who runs it, and its last that all have run.
  void push(Batch batch) noexcept override {
    Batch watched;
    while (Job* const job = batch.pop())
      watched.push(watched.empty() || batch.empty() ? watch(*job) : job);
    std::shared_ptr(queue_)->push(std::move(watched));  // A job may destroy this object.
  }

  [[nodiscard]] bool owes_callbacks_in_order() const noexcept override {
    return progress_->unreturned > 0 && queue_->owes_callbacks_in_order();
  }
  [[nodiscard]] bool has_worker(std::thread::id thread) const noexcept override {
    return progress_->last_worker.load() == thread || queue_->has_worker(thread);
  }

  [[nodiscard]] std::size_t backlog() const noexcept override { return queue_->backlog(); }
  [[nodiscard]] unsigned worker_count() const noexcept override { return queue_->worker_count(); }
  [[nodiscard]] bool push_takes_no_lock() const noexcept override {
    return queue_->push_takes_no_lock();
  }

 private:
  /// Without memory the job counts as owed for good, which can only make a wait need a worker.
  Job* watch(Job& job) {
    ++progress_->unreturned;
    Job* const watched = new (std::nothrow) WatchedJob(job, progress_);
    return watched != nullptr ? watched : &job;
  }

  std::shared_ptr<ReadyQueue> queue_;
  std::shared_ptr<Progress> progress_ = std::make_shared<Progress>();
};

}  // namespace

std::shared_ptr<ReadyQueue> watched_if_needed(std::shared_ptr<ReadyQueue> queue) {
  if (!queue->owes_callbacks_in_order()) return queue;
  return std::make_shared<WatchedQueue>(std::move(queue));
}

}  // namespace landfall::scheduling
