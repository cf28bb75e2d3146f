#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <thread>
#include <utility>

#include "landfall/function.hpp"
#include "landfall/types.hpp"

namespace landfall {

/// A callback that is ready to run. It carries its own link, so queueing it never allocates.
class LANDFALL_API Job {
 public:
  /// Wraps any function, at the cost of one allocation. An empty one makes a job that does nothing.
  static Job* from(Function<void()> function);

  /// Runs the callback and frees the job: call it exactly once. A callback that throws ends the
  /// process through std::terminate, as it would on a std::thread.
  virtual void run() noexcept = 0;

  /// The thread that sleeps in `block_on`, if this job does nothing but wake it. A node runs such a
  /// job itself, since it holds none of the program's code.
  [[nodiscard]] virtual std::thread::id sleeper() const { return {}; }

  /// Belongs to whichever queue holds the job.
  Job* next = nullptr;

 protected:
  ~Job() = default;
};

/// Jobs in the order in which they became ready. Whoever holds a batch must run all of it.
class Batch {
 public:
  Batch() = default;
  explicit Batch(Job* job) { push(job); }
  Batch(Batch&& other) noexcept { append(std::move(other)); }
  Batch& operator=(Batch&&) = delete;

  /// Takes a chain in which each job's `next` is the one before it.
  static Batch from_newest(Job* newest) {
    Batch batch;
    batch.last_ = newest;
    for (; newest != nullptr; ++batch.size_) {
      Job* const older = std::exchange(newest->next, batch.first_);
      batch.first_ = std::exchange(newest, older);
    }
    return batch;
  }

  [[nodiscard]] bool empty() const { return first_ == nullptr; }
  [[nodiscard]] std::size_t size() const { return size_; }

  void push(Job* job) {
    job->next = nullptr;
    (empty() ? first_ : last_->next) = job;
    last_ = job;
    ++size_;
  }

  /// Moves all of `other` to the end of this batch, and leaves `other` empty.
  void append(Batch&& other) {
    if (other.empty()) return;
    (empty() ? first_ : last_->next) = other.first_;
    last_ = other.last_;
    size_ += std::exchange(other.size_, 0);
    other.first_ = nullptr;
  }

  /// The oldest job, or null.
  Job* pop() {
    if (empty()) return nullptr;
    --size_;
    return std::exchange(first_, first_->next);
  }

  void run_all() {
    while (Job* job = pop()) job->run();
  }

 private:
  Job* first_ = nullptr;
  Job* last_ = nullptr;
  std::size_t size_ = 0;
};

/// Where completions go: the one interface that a scheduler implements. It must outlive the node.
///
/// Landfall's own queues may be static, and a callback may destroy its own queue or call `exit`.
/// The other workers then get up to a second to finish what is queued. If `exit` destroys a queue
/// while a node is open, the queue finishes the jobs that it had by then.
class LANDFALL_API ReadyQueue {
 public:
  virtual ~ReadyQueue() = default;

  /// Called from any thread, usually the one that serves the network. It should hand the jobs to
  /// workers and return, without waiting for a lock that a pre-empted worker may hold.
  virtual void push(Batch batch) noexcept = 0;

  /// How many tasks wait for each busy worker, rounded down. With a backlog, CPU matters more than
  /// latency, so records that come at a high rate are handled in groups, up to 1 ms apart. It is
  /// asked often, on any thread.
  [[nodiscard]] virtual std::size_t backlog() const noexcept { return 0; }

  /// How many workers run this queue's jobs, or 0 if it does not say. Under a backlog, more workers
  /// make the groups shorter. With two or more, a loaded rank has its workers read messages.
  [[nodiscard]] virtual unsigned worker_count() const noexcept { return 0; }

  /// `Node::join` calls it if cores are reserved, with those that are left for the workers.
  virtual void confine_workers(std::span<const unsigned> /*cores*/) {}

  /// What a node holds and pushes to. By default that is this queue, not owned. A queue that may be
  /// static can return its inner state, since exit() destroys statics under nodes that still run.
  [[nodiscard]] virtual std::shared_ptr<ReadyQueue> shared_state() {
    return {std::shared_ptr<void>(), this};
  }

  /// Whether `push` is safe inside a post, whatever locks the posting thread holds. A loaded rank
  /// then has its workers write some sends, which shortens a solver's steps.
  [[nodiscard]] virtual bool push_takes_no_lock() const noexcept { return false; }

  /// Whether it may run callbacks in order, and may have one that has not returned. Only then does
  /// `block_on` take its turn in the queue, and only on a thread that is no worker.
  [[nodiscard]] virtual bool owes_callbacks_in_order() const noexcept { return worker_count() < 2; }
  /// Whether its jobs may need this thread. An `OrderedQueue` asks the queue below it.
  [[nodiscard]] virtual bool has_worker(std::thread::id /*thread*/) const noexcept { return false; }

 protected:
  /// Whether exit() is destroying statics while a node is open. Its peers can then keep a queue
  /// from ever being empty, so a queue's destructor must not wait for that.
  static bool exits_under_a_node() noexcept;
};

}  // namespace landfall
