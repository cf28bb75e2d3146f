#include "landfall/ordered_queue.hpp"

#include <atomic>

#include "landfall/job_stack.hpp"

namespace landfall {

/// Runs the callbacks in order, as one job that stays on the workers' queue while any is waiting.
class OrderedQueue::Strand final : public Job,
                                   public ReadyQueue,
                                   public std::enable_shared_from_this<Strand> {
 public:
  explicit Strand(ReadyQueue& workers) : workers_(workers.shared_state()) {}

  void push(Batch batch) noexcept override {
    waiting_.push(std::move(batch));
    if (pushes_.fetch_add(1) != 0) return;
    detail::take_over_at(this);
    schedule(shared_from_this());
  }

  [[nodiscard]] std::size_t backlog() const noexcept override { return workers_->backlog(); }
  void confine_workers(std::span<const unsigned> cores) override {
    workers_->confine_workers(cores);
  }

  [[nodiscard]] bool owes_callbacks_in_order() const noexcept override { return pushes_ != 0; }
  [[nodiscard]] bool has_worker(std::thread::id thread) const noexcept override {
    return runner_.load() == thread || workers_->has_worker(thread);
  }

  void run() noexcept override {
    auto self = std::move(self_);
    runner_.store(std::this_thread::get_id(), std::memory_order_relaxed);
    const std::size_t seen = pushes_.load();
    waiting_.take().run_all();
    runner_.store({}, std::memory_order_relaxed);
    detail::hand_over_at(this);
    if (pushes_.fetch_sub(seen) != seen) schedule(std::move(self));
  }

 private:
  void schedule(std::shared_ptr<Strand> self) {
    self_ = std::move(self);
    workers_->push(Batch(this));
  }

  std::shared_ptr<ReadyQueue> workers_;
  JobStack waiting_;
  std::atomic<std::size_t> pushes_{0};
  /// The thread that is running it. Afterwards only the queue below can tell whether that is a
  /// worker, since the program's own threads may help for a while.
  std::atomic<std::thread::id> runner_;
  std::shared_ptr<Strand> self_;  // Queued callbacks still run after the adapter is destroyed.
};

OrderedQueue::OrderedQueue(ReadyQueue& workers) : strand_(std::make_shared<Strand>(workers)) {}

void OrderedQueue::push(Batch batch) noexcept {
  shared_state()->push(std::move(batch));  // A job may destroy this queue before the push ends.
}

std::size_t OrderedQueue::backlog() const noexcept { return strand_->backlog(); }

bool OrderedQueue::owes_callbacks_in_order() const noexcept {
  return strand_->owes_callbacks_in_order();
}

bool OrderedQueue::has_worker(std::thread::id thread) const noexcept {
  return strand_->has_worker(thread);
}

void OrderedQueue::confine_workers(std::span<const unsigned> cores) {
  strand_->confine_workers(cores);
}

std::shared_ptr<ReadyQueue> OrderedQueue::shared_state() { return strand_; }

}  // namespace landfall
