#pragma once

#include <atomic>

#include "landfall/job_stack.hpp"
#include "net/poller.hpp"

namespace landfall::net {

/// Carries work from any thread to the control loop, without a lock, and wakes it only if needed.
class Mailbox {
 public:
  explicit Mailbox(Poller& poller) : poller_(poller) {}

  // For posting threads.

  /// A job that `can_wait` is left for the next turn, if the loop said that such jobs may be.
  /// Returns false if the loop has ended, and the caller must run the mailbox itself.
  bool post(Job* job, bool can_wait = false) {
    jobs_.push(Batch(job));
    State state = state_.load();
    if (can_wait && state == State::sound_asleep && ++left_waiting_ < max_left_waiting) return true;
    while (state != State::awake && state != State::ended) {
      if (state_.compare_exchange_weak(state, State::awake)) {
        poller_.wake();
        break;
      }
    }
    return state != State::ended;
  }

  /// Whether every job that could not wait has been run.
  [[nodiscard]] bool is_asleep() const { return state_.load() >= State::asleep; }

  // For the loop.

  /// Returns false if work came in, and the loop must not block.
  bool fall_asleep(bool jobs_may_wait) {
    left_waiting_.store(0, std::memory_order_relaxed);
    State state = State::dozing;
    state_.store(state);
    return collected_.empty() && jobs_.empty() &&
           state_.compare_exchange_strong(state,
                                          jobs_may_wait ? State::sound_asleep : State::asleep);
  }
  void wake_up() { state_.store(State::awake); }
  void end() { state_.store(State::ended); }
  /// Returns how many jobs wait for `run_next`.
  std::size_t collect() {
    collected_.append(jobs_.take());
    return collected_.size();
  }
  void run_next() { collected_.pop()->run(); }
  /// A job may post another, and run it from inside this call.
  void run_all() {
    collect();
    Batch(std::move(collected_)).run_all();
  }

 private:
  enum class State { ended, awake, dozing, asleep, sound_asleep };

  /// Or the next record would wait behind all of them.
  static constexpr unsigned max_left_waiting = 32;

  Poller& poller_;
  Batch collected_;
  alignas(64) JobStack jobs_;
  std::atomic<State> state_{State::awake};
  std::atomic<unsigned> left_waiting_{0};
};

}  // namespace landfall::net
