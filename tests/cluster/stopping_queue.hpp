#pragma once

#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <functional>
#include <utility>

#include "tests/support/scenario.hpp"

namespace landfall::test {

/// Stops the whole process just as Landfall is about to hand it a batch.
class StoppingQueue : public ReadyQueue {
 public:
  StoppingQueue(ReadyQueue& queue, std::function<void()> on_waking)
      : queue_(queue), on_waking_(std::move(on_waking)) {}

  void stop_at_next_push() { is_armed_ = true; }
  void push(Batch batch) noexcept override {
    if (is_armed_.exchange(false)) {
      std::raise(SIGSTOP);
      on_waking_();
    }
    queue_.push(std::move(batch));
  }

 private:
  ReadyQueue& queue_;
  std::function<void()> on_waking_;
  std::atomic<bool> is_armed_ = false;
};

/// For the director: returns once the rank has stopped itself.
inline void await_stop(Scenario& job, Rank rank) {
  siginfo_t stopped{};
  ASSERT_EQ(waitid(P_PID, job.processes().pid(rank), &stopped, WSTOPPED | WEXITED | WNOWAIT), 0);
}

}  // namespace landfall::test
