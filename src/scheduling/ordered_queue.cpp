#include "landfall/ordered_queue.hpp"

#include <semaphore.h>

#include <atomic>

#include "landfall/job_stack.hpp"

namespace landfall {

/// Runs the callbacks in order, as one job that stays on the workers' queue while any is waiting.
class OrderedQueue::Strand final : public Job,
                                   public ReadyQueue,
                                   public std::enable_shared_from_this<Strand> {
 public:
  explicit Strand(ReadyQueue& workers) : workers_(workers.shared_state()) {
    sem_init(&alone_, 0, 1);
  }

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

  void run() noexcept override {
    OwnTurn turn(std::move(self_));
    const std::size_t seen = pushes_.load();
    taken_.append(waiting_.take());
    while (Job* const job = taken_.pop()) {
      if (!turn.run(*job)) return;
    }
    detail::hand_over_at(this);
    if (pushes_.fetch_sub(seen) != seen) schedule(shared_from_this());
  }

 private:
  class OwnTurn final : Turn {
   public:
    explicit OwnTurn(std::shared_ptr<Strand> strand) : strand_(std::move(strand)) {}

    /// False if the later jobs have gone to another thread.
    bool run(Job& job) {
      take_back();
      of_this_thread() = this;
      job.run();
      sem_post(&strand_->alone_);
      return !is_passed_on_;
    }

   private:
    void pass_on() override {
      sem_post(&strand_->alone_);
      if (!std::exchange(is_passed_on_, true)) strand_->schedule(strand_);
    }
    void take_back() override {
      while (sem_wait(&strand_->alone_) != 0) continue;
    }

    std::shared_ptr<Strand> strand_;
    bool is_passed_on_ = false;
  };

  void schedule(std::shared_ptr<Strand> self) {
    self_ = std::move(self);
    workers_->push(Batch(this));
  }

  std::shared_ptr<ReadyQueue> workers_;
  JobStack waiting_;
  Batch taken_;
  sem_t alone_{};  // Not a mutex, since another thread may release it.
  std::atomic<std::size_t> pushes_{0};
  std::shared_ptr<Strand> self_;  // Queued callbacks still run after the adapter is destroyed.
};

OrderedQueue::Turn*& OrderedQueue::Turn::of_this_thread() {
  thread_local Turn* turn = nullptr;
  return turn;
}

OrderedQueue::OrderedQueue(ReadyQueue& workers) : strand_(std::make_shared<Strand>(workers)) {}

void OrderedQueue::push(Batch batch) noexcept {
  shared_state()->push(std::move(batch));  // A job may destroy this queue before the push ends.
}

std::size_t OrderedQueue::backlog() const noexcept { return strand_->backlog(); }

void OrderedQueue::confine_workers(std::span<const unsigned> cores) {
  strand_->confine_workers(cores);
}

std::shared_ptr<ReadyQueue> OrderedQueue::shared_state() { return strand_; }

}  // namespace landfall
