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
  explicit Admission(detail::Fulfiller fulfil) : fulfil_(fulfil) {}

  detail::Fulfiller fulfil_;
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
    dropped_before_ = unaffected;
    last_started_here_ = this;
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
    if (std::exchange(last_started_here_, nullptr) == this)
      dropped_before_ = detail::dropped_tasks();
    event_ = event;
    fulfil_ = admitted.fulfil_;
    if (first_ == Party::nobody && detail::event_would_be_ignored()) first_.wait(Party::nobody);
    meet(Party::task);
  }

  /// For the dependent tasks. They run after a failure too, so they have to look. It is an error
  /// until the operation that was last given `callback()` has ended, and if there was none. If its
  /// own task gave it that callback, it is also an error once a cancel may have dropped such a
  /// task.
  [[nodiscard]] const Completion& completion() const {
    static const Completion too_soon{
        .error = {ErrorCode::invalid_argument, "the transfer has not ended, or was never started"},
        .delivery = Delivery::unknown};
    static const Completion in_doubt{
        .error = {ErrorCode::cancelled,
                  "a cancel may have dropped a task that was to reuse this transfer, so its result "
                  "may be that of an earlier operation"},
        .delivery = Delivery::unknown};
    if (dropped_before_ < detail::dropped_tasks() && has_result_ && completion_.ok())
      return in_doubt;
    return has_result_ && first_ != Party::task ? completion_ : too_soon;
  }

 private:
  friend class Throttle;

  enum class Party { nobody, operation, task };

  static constexpr std::uint64_t unaffected = UINT64_MAX;
  static inline thread_local const Transfer* last_started_here_ = nullptr;

  void meet(Party arriving) {
    if (first_.exchange(arriving) == Party::nobody) return first_.notify_one();
    first_ = Party::nobody;
    fulfil_(event_);
  }

  Completion completion_;
  omp_event_handle_t event_{};
  detail::Fulfiller fulfil_;
  std::atomic<bool> has_result_{false};
  /// If its task started the operation. A task that is to start the next one may be dropped unseen.
  std::atomic<std::uint64_t> dropped_before_{unaffected};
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
  explicit Throttle(int tasks_per_thread = 32) : limit_(tasks_per_thread * omp_get_num_threads()) {}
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
    Transfer::last_started_here_ = nullptr;  // That was no task of this admission.
    return Admission(team_.fulfiller());
  }

 private:
  void wait() {
#pragma omp taskwait
    admitted_ = 0;
  }

  int limit_;
  int admitted_ = 0;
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
