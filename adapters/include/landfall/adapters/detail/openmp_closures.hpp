// GCC's OpenMP tasks reach a lambda's captures through the lambda, which is destroyed once its call
// has returned. Only a task group tells when tasks have ended, so each call waits in one.
#pragma once

#include <atomic>
#include <chrono>
#include <exception>
#include <mutex>
#include <vector>

#include "landfall/adapters/detail/wake_up.hpp"
#include "landfall/call_scope.hpp"
#include "landfall/ordered_queue.hpp"

namespace landfall::openmp::detail {

/// Runs jobs so that their closures outlive their tasks.
class Closures {
 public:
  /// It wakes `caller` when `pass_on_turns` becomes due.
  explicit Closures(landfall::detail::WakeUp& caller) : caller_(caller) {}

  void run(Job* job) {
    OrderedQueue::Turn::of_this_thread() = nullptr;
#ifndef __clang__
    const Scope scope(*this);
#endif
    // A task for each, so that a job's `taskwait` and `depend` reach only its own tasks.
#pragma omp task if (false) firstprivate(job)
    job->run();
  }

  /// The threads whose callbacks have returned, and that run or await those callbacks' tasks.
  [[nodiscard]] unsigned held_threads() const { return held_threads_; }

  /// Lets an `OrderedQueue` go on past a callback that only waits for its tasks, which may need a
  /// later one. Returns whether to call it again soon. The delay has a callback without tasks
  /// destroyed before the next one starts.
  bool pass_on_turns() {
    if (!has_turns_) return false;
    const std::lock_guard lock(mutex_);
    std::erase_if(turns_, [now = Clock::now()](const IdleTurn& idle) {
      const bool is_due = now - idle.since >= std::chrono::microseconds(500);
      if (is_due) idle.turn->pass_on();
      return is_due;
    });
    return has_turns_ = !turns_.empty();
  }

 private:
  struct IdleTurn {
    OrderedQueue::Turn* turn;
    Clock::time_point since;
  };

  class Scope final : CallScope {
   public:
    explicit Scope(Closures& closures) : closures_(closures) {}

   private:
    void surround(void (*function)(void*), void* argument) override {
      OrderedQueue::Turn* const turn = OrderedQueue::Turn::of_this_thread();
      std::exception_ptr thrown;  // None may leave a task group, and a reduction may throw.
#pragma omp taskgroup
      {
        try {
          function(argument);
        } catch (...) {
          thrown = std::current_exception();
        }
        ++closures_.held_threads_;
        if (turn != nullptr) closures_.offer(turn);
      }
      --closures_.held_threads_;
      if (turn != nullptr && !closures_.withdraw(turn)) turn->take_back();
      if (thrown) std::rethrow_exception(thrown);
    }

    Closures& closures_;
  };

  void offer(OrderedQueue::Turn* turn) {
    const std::lock_guard lock(mutex_);
    turns_.push_back({turn, Clock::now()});
    if (!has_turns_.exchange(true)) caller_.wake();
  }
  bool withdraw(OrderedQueue::Turn* turn) {
    const std::lock_guard lock(mutex_);
    return std::erase_if(turns_, [turn](const IdleTurn& idle) { return idle.turn == turn; }) > 0;
  }

  landfall::detail::WakeUp& caller_;
  std::atomic<unsigned> held_threads_{0};
  std::mutex mutex_;
  std::vector<IdleTurn> turns_;
  std::atomic<bool> has_turns_{false};
};

}  // namespace landfall::openmp::detail
