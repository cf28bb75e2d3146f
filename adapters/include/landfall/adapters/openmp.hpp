#pragma once

#include <omp.h>

#include <atomic>
#include <thread>
#include <utility>

#include "landfall/completion.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::openmp {

/// Shows that a detached task was created under a `Throttle`, without which libgomp gives wrong
/// answers and hangs.
class Admission {
  friend class Throttle;
  friend class Transfer;
  explicit Admission() = default;

  /// libgomp ignores the event of a task that its creator runs on the way to an undeferred one.
  [[nodiscard]] bool event_may_be_ignored() const {
    return std::this_thread::get_id() == creator_ && !throttle_is_waiting_;
  }

  static inline thread_local bool throttle_is_waiting_ = false;
  std::thread::id creator_ = std::this_thread::get_id();
};

/// Ties one operation to one detached task. Either may come first, so receives can be posted long
/// before their tasks exist, and in any number. Once the dependent tasks have run, it can be
/// reused.
///
/// Fulfilling an event takes the team's task lock, so give the node a thread of its own to do it
/// on: `ThreadPool pool(1, WorkerClass::normal)`.
class Transfer {
 public:
  /// For the operation. The transfer must stay where it is until its task has completed.
  [[nodiscard]] Callback callback() {
    return [this](Completion done) {
      completion_ = std::move(done);
      meet(Party::operation);
    };
  }

  /// For the body of the detached task, which then completes when the operation has.
  void fulfil_when_done(omp_event_handle_t event, Admission admitted) {
    event_ = event;
    // A team's only thread must not wait, since the block may depend on a task that it has to run.
    if (admitted.event_may_be_ignored() && omp_get_num_threads() > 1) first_.wait(Party::nobody);
    meet(Party::task);
  }

  /// For the dependent tasks. They run after a failure too, so they have to look.
  [[nodiscard]] const Completion& completion() const {
    static const Completion too_soon{
        {ErrorCode::invalid_argument, "a task ran before the transfer that it needs had ended"}};
    return first_ == Party::task ? too_soon : completion_;
  }

 private:
  enum class Party { nobody, operation, task };

  void meet(Party arriving) {
    if (first_.exchange(arriving) == Party::nobody) return first_.notify_one();
    first_ = Party::nobody;
    omp_fulfill_event(event_);
  }

  Completion completion_;
  omp_event_handle_t event_{};
  std::atomic<Party> first_{Party::nobody};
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
    const bool was_waiting = std::exchange(Admission::throttle_is_waiting_, true);
#pragma omp taskwait
    Admission::throttle_is_waiting_ = was_waiting;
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
