#pragma once

#include <omp.h>

#include <atomic>
#include <cstdint>
#include <utility>

#include "landfall/adapters/detail/task_group.hpp"
#include "landfall/completion.hpp"
#include "landfall/thread_pool.hpp"

#ifdef KMP_VERSION_MAJOR
#include "landfall/adapters/detail/libomp.hpp"
#else
#include "landfall/adapters/detail/libgomp.hpp"
#endif

namespace landfall::openmp {

/// Shows that a detached task was created under a `Throttle`, without which the runtimes give wrong
/// answers, hang or abort.
class Admission {
  friend class Throttle;
  friend class Transfer;
  explicit Admission(detail::Fulfiller fulfil, std::uint64_t cancels)
      : fulfil_(fulfil), cancels_(cancels) {}

  detail::Fulfiller fulfil_;
  std::uint64_t cancels_;
  detail::Witness witness_;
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
    has_result_ = false;
    harmless_cancels_ = 0;
    // If the last operation's task was cancelled, that one must not release this one's task.
    Party stale = Party::operation;
    first_.compare_exchange_strong(stale, Party::nobody);
    return [this](Completion done) {
      completion_ = std::move(done);
      has_result_ = true;
      meet(Party::operation);
    };
  }

  /// For the body of the detached task, which then completes when the operation has.
  void fulfil_when_done(omp_event_handle_t event, const Admission& admitted) {
    admitted.witness_.note_use();
    cancels_before_throttle_ = admitted.cancels_;
    event_ = event;
    fulfil_ = admitted.fulfil_;
    if (first_ == Party::nobody && fulfil_.must_wait(event)) first_.wait(Party::nobody);
    meet(Party::task);
  }

  /// For the dependent tasks. They run after a failure too, so they have to look. It is an error
  /// until the operation that was last given `callback()` has ended, and if there was none. A
  /// success also becomes an error after a cancel, which may have dropped the transfer's next use.
  [[nodiscard]] const Completion& completion() const {
    static const Completion too_soon{
        .error = {ErrorCode::invalid_argument, "the transfer has not ended, or was never started"},
        .delivery = Delivery::unknown};
    static const Completion in_doubt{
        .error = {ErrorCode::cancelled,
                  "a cancel may have dropped a task that was to reuse this transfer, so its result "
                  "may be that of an earlier operation. The block may well have arrived"},
        .delivery = Delivery::unknown};
    if (!has_result_ || first_ == Party::task) return too_soon;
    return completion_.ok() && detail::cancels > harmless_cancels_ ? in_doubt : completion_;
  }

 private:
  enum class Party { nobody, operation, task };

  void meet(Party arriving) {
    if (first_.exchange(arriving) == Party::nobody) return first_.notify_one();
    harmless_cancels_ = cancels_before_throttle_;
    first_ = Party::nobody;
    fulfil_(event_);
  }

  Completion completion_;
  omp_event_handle_t event_{};
  detail::Fulfiller fulfil_;
  std::atomic<bool> has_result_{false};
  std::uint64_t cancels_before_throttle_ = 0;
  /// A throttle has a task group of its own, so no earlier cancel drops its tasks.
  std::atomic<std::uint64_t> harmless_cancels_{0};
  std::atomic<Party> first_{Party::nobody};
};

/// Keeps the task that creates detached tasks clear of faults in the runtimes. Beyond 64 live tasks
/// a thread, GCC's libgomp stops queueing tasks, and its barrier can miss an event that is
/// fulfilled from outside the team. LLVM's libomp aborts after a detached task in a team of one.
///
/// Use one for a team, as a local variable inside its `single` construct.
class Throttle {
 public:
  /// The default leaves half of libgomp's limit to tasks that are created elsewhere.
  explicit Throttle(int tasks_per_thread = 32) : limit_(tasks_per_thread * omp_get_num_threads()) {
    detail::require_sight_of_cancels();
  }
  Throttle(const Throttle&) = delete;
  Throttle& operator=(const Throttle&) = delete;
  ~Throttle() { wait(); }

  /// Call before creating `tasks` tasks of any kind. At the limit, it first helps to run the
  /// earlier ones and waits for them all.
  Admission admit(int tasks = 1) {
    if (admitted_ + tasks > limit_ || !team_.try_reserve(tasks)) {
      wait();
      team_.try_reserve(tasks);  // With no earlier task left, either outcome is safe.
    }
    admitted_ += tasks;
    return Admission(team_.fulfiller(), cancels_);
  }

 private:
  void wait() {
    detail::Team::await_children();
    detail::look_for_a_cancel();
    admitted_ = 0;
  }

  int limit_;
  int admitted_ = 0;
  std::uint64_t cancels_ = detail::cancels;
  detail::Team team_;  // After `limit_`, since it may add a thread that runs no task.
  // No task is left to the barrier. libgomp's can sleep through an event, and libomp's does not
  // wait for the event of a task that a task created.
  detail::TaskGroup all_tasks_;
};

/// Moves the team's threads to `WorkerClass::background`, for good. Call it outside any parallel
/// region. The caller is one of them, and new threads inherit its class: join the node first.
inline void lower_workers() {
#pragma omp parallel
  lower_this_thread();
}

}  // namespace landfall::openmp
