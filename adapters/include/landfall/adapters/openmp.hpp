#pragma once

#include <omp.h>

#include <atomic>
#include <utility>

#include "landfall/completion.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::openmp {

/// Shows that a detached task was created under a `Throttle`, without which libgomp gives wrong
/// answers and hangs.
class Admission {
  friend class Throttle;
  explicit Admission() = default;
};

/// Ties one operation to one detached task. Either may come first, so receives can be posted long
/// before their tasks exist, and in any number.
///
/// Fulfilling an event takes the team's task lock, so give the node a thread of its own to do it
/// on: `ThreadPool pool(1, WorkerClass::normal)`.
class Transfer {
 public:
  /// For the operation. The transfer must stay where it is until its task has completed.
  [[nodiscard]] Callback callback() {
    return [this](Completion done) {
      completion_ = std::move(done);
      meet();
    };
  }

  /// For the body of the detached task, which then completes when the operation has.
  void fulfil_when_done(omp_event_handle_t event, Admission /*unused*/) {
    event_ = event;
    meet();
  }

  /// For the dependent tasks. They run after a failure too, so they have to look.
  [[nodiscard]] const Completion& completion() const { return completion_; }

 private:
  void meet() {
    if (other_was_first_.exchange(true)) omp_fulfill_event(event_);
  }

  Completion completion_;
  omp_event_handle_t event_{};
  std::atomic<bool> other_was_first_{false};
};

/// Keeps the task that creates detached tasks clear of two faults in GCC's libgomp. Beyond 64 live
/// tasks a thread, it releases dependent tasks before the event is fulfilled. And a barrier can
/// miss an event that is fulfilled from outside the team, and wait for ever.
///
/// Use one for a team, inside its `single` construct.
class Throttle {
 public:
  /// The default leaves half of libgomp's limit to tasks that are created elsewhere.
  explicit Throttle(int tasks_per_thread = 32) : limit_(tasks_per_thread * omp_get_num_threads()) {}
  Throttle(const Throttle&) = delete;
  Throttle& operator=(const Throttle&) = delete;
  ~Throttle() { wait(); }

  /// Call before creating `tasks` tasks of any kind. At the limit, it first helps to run the
  /// earlier ones and waits for them all.
  Admission admit(int tasks = 1) {
    if (admitted_ + tasks > limit_) wait();
    admitted_ += tasks;
    return Admission();
  }

 private:
  void wait() {
#pragma omp taskwait
    admitted_ = 0;
  }

  int limit_;
  int admitted_ = 0;
};

/// Moves the team's threads to `WorkerClass::background`, for good. Call it outside any parallel
/// region. The caller is one of them, and new threads inherit its class: join the node first.
inline void lower_workers() {
#pragma omp parallel
  lower_this_thread();
}

}  // namespace landfall::openmp
