#include "scheduling/watched_queue.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <new>
#include <utility>

namespace landfall::scheduling {
namespace {

/// Jobs may outlive the node, and so share only this. Its last holder frees it.
struct Progress {
  /// A thread that is inside a job. One that has left may be the program's own, which only helped.
  struct alignas(64) Runner {
    std::atomic<std::thread::id> thread;
  };

  /// Threads have a place each while there are few, so that they write to no common line.
  std::atomic<std::thread::id>& callers_place() {
    static std::atomic<std::size_t> threads{0};
    thread_local const std::size_t number = threads++;
    return runners[number % runners.size()].thread;
  }

  void release() {
    if (--holders == 0) delete this;
  }

  std::atomic<std::size_t> holders{1};  ///< The queue, and each batch that has not returned.
  std::array<Runner, 64> runners;
};

/// Its parts follow it in one allocation, which it frees when its last job has returned.
class WatchedBatch {
 public:
  /// Without memory the jobs count as owed for good, which can only make a wait need a worker.
  static Batch watch(Batch jobs, Progress& progress) {
    if (jobs.empty()) return jobs;
    ++progress.holders;
    void* const memory =
        ::operator new(sizeof(WatchedBatch) + jobs.size() * sizeof(Part), std::nothrow);
    if (memory == nullptr) return jobs;
    auto* const batch = new (memory) WatchedBatch(jobs.size(), progress);
    Batch watched;
    for (auto* place = reinterpret_cast<Part*>(batch + 1); !jobs.empty(); ++place)
      watched.push(new (place) Part(*batch, *jobs.pop()));
    return watched;
  }

 private:
  struct Part final : Job {
    Part(WatchedBatch& batch, Job& own) : whole(batch), job(own) {}
    void run() noexcept override { whole.run(job); }

    WatchedBatch& whole;
    Job& job;
  };

  WatchedBatch(std::size_t size, Progress& progress) : unreturned_(size), progress_(progress) {}

  void run(Job& job) {
    const std::thread::id self = std::this_thread::get_id();
    std::atomic<std::thread::id>& place = progress_.callers_place();
    place.store(self, std::memory_order_relaxed);
    job.run();
    if (place.load(std::memory_order_relaxed) == self) place.store({}, std::memory_order_relaxed);
    if (--unreturned_ > 0) return;
    progress_.release();
    ::operator delete(this);
  }

  std::atomic<std::size_t> unreturned_;
  Progress& progress_;
};

class WatchedQueue final : public ReadyQueue {
 public:
  explicit WatchedQueue(std::shared_ptr<ReadyQueue> queue) : queue_(std::move(queue)) {}
  WatchedQueue(const WatchedQueue&) = delete;
  ~WatchedQueue() override { progress_->release(); }

  void push(Batch batch) noexcept override {
    const std::shared_ptr<ReadyQueue> queue = queue_;  // A job may destroy this object.
    queue->push(WatchedBatch::watch(std::move(batch), *progress_));
  }

  [[nodiscard]] bool owes_callbacks_in_order() const noexcept override {
    return progress_->holders > 1 && queue_->owes_callbacks_in_order();
  }
  [[nodiscard]] bool has_worker(std::thread::id thread) const noexcept override {
    const auto is_it = [thread](const auto& runner) { return runner.thread.load() == thread; };
    return std::ranges::any_of(progress_->runners, is_it) || queue_->has_worker(thread);
  }

  [[nodiscard]] std::size_t backlog() const noexcept override { return queue_->backlog(); }
  [[nodiscard]] unsigned worker_count() const noexcept override { return queue_->worker_count(); }
  [[nodiscard]] bool push_takes_no_lock() const noexcept override {
    return queue_->push_takes_no_lock();
  }

 private:
  std::shared_ptr<ReadyQueue> queue_;
  Progress* progress_ = new Progress;
};

}  // namespace

std::shared_ptr<ReadyQueue> watched_if_needed(std::shared_ptr<ReadyQueue> queue) {
  if (!queue->owes_callbacks_in_order()) return queue;
  return std::make_shared<WatchedQueue>(std::move(queue));
}

}  // namespace landfall::scheduling
