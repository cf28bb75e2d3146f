#include "bench/harness/ring_queue.hpp"

#include <algorithm>

#include "scheduling/worker_thread.hpp"

namespace landfall::bench {
namespace {

constexpr std::size_t cells = 1 << 18;
constexpr std::size_t largest_group = 8;

}  // namespace

RingQueue::RingQueue(unsigned workers, WorkerClass worker_class) : workers_(workers), ring_(cells) {
  sem_init(&available_, 0, 0);
  while (threads_.size() < workers) {
    threads_.emplace_back([this, worker_class] {
      scheduling::become_worker(worker_class);
      while (run_a_group()) {
      }
    });
  }
}

RingQueue::~RingQueue() {
  for (unsigned worker = 0; worker < workers_; ++worker) sem_post(&available_);
  threads_.clear();
  sem_destroy(&available_);
}

void RingQueue::push(Batch batch) noexcept {
  // Groups spare the ring's shared lines, but must leave no worker idle.
  const std::size_t group =
      std::clamp<std::size_t>(batch.size() / workers_ + backlog(), 1, largest_group);
  while (Job* const first = batch.pop()) {
    Job* last = first;
    for (std::size_t count = 1; count < group && !batch.empty(); ++count) last = batch.pop();
    last->next = nullptr;
    std::atomic<Job*>& cell = ring_[added_++ % cells];
    for (Job* empty = nullptr; !cell.compare_exchange_strong(empty, first); empty = nullptr) {
      std::this_thread::yield();
    }
    sem_post(&available_);
  }
}

std::size_t RingQueue::backlog() const noexcept {
  const std::size_t taken = taken_;
  return (added_ - taken) * largest_group / workers_;
}

bool RingQueue::run_a_group() {
  while (sem_wait(&available_) != 0) {
  }
  std::size_t turn = taken_;
  do {
    if (turn == added_) return false;  // Only the destructor posts without a group.
  } while (!taken_.compare_exchange_weak(turn, turn + 1));

  Job* job = nullptr;
  while ((job = ring_[turn % cells].exchange(nullptr)) == nullptr) std::this_thread::yield();
  while (job != nullptr) std::exchange(job, job->next)->run();
  return true;
}

}  // namespace landfall::bench
