#pragma once

#include <mutex>
#include <utility>
#include <vector>

#include "landfall/thread_pool.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {

/// A ready queue that a test can shut, to run the jobs that gather there when and how it likes.
class Gate final : public ReadyQueue {
 public:
  Gate() = default;
  Gate(const Gate&) = delete;
  Gate& operator=(const Gate&) = delete;
  ~Gate() override { run(open()); }

  void push(Batch batch) noexcept override {
    const std::scoped_lock lock(mutex_);
    if (!is_shut_) return pool_.push(std::move(batch));
    while (Job* const job = batch.pop()) held_.push_back(job);
  }
  [[nodiscard]] bool owes_callbacks_in_order() const noexcept override { return false; }

  void shut() {
    const std::scoped_lock lock(mutex_);
    is_shut_ = true;
  }
  /// Later jobs pass. Those that were held are the caller's to run.
  std::vector<Job*> open() {
    const std::scoped_lock lock(mutex_);
    is_shut_ = false;
    return std::exchange(held_, {});
  }
  /// The same, but it stays shut.
  std::vector<Job*> take() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(held_, {});
  }
  [[nodiscard]] bool comes_to_hold(std::size_t jobs) {
    return eventually([&] {
      const std::scoped_lock lock(mutex_);
      return held_.size() >= jobs;
    });
  }

  static void run(const std::vector<Job*>& jobs) {
    for (Job* const job : jobs) job->run();
  }

 private:
  std::mutex mutex_;
  bool is_shut_ = false;
  std::vector<Job*> held_;
  ThreadPool pool_{1, WorkerClass::normal};
};

}  // namespace landfall::test
