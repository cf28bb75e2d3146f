#pragma once

#include <omp.h>

#include <atomic>
#include <thread>
#include <utility>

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
  explicit Admission() = default;

  /// For the task's body. Asking the runtime takes microseconds, so two common cases come first:
  /// another thread has taken the task, or its throttle is running it.
  [[nodiscard]] bool event_would_be_ignored() const {
    return std::this_thread::get_id() == creator_ && throttles_waiting_ == waiting_at_creation_ &&
           detail::event_would_be_ignored();
  }

  static inline thread_local int throttles_waiting_ = 0;
  std::thread::id creator_ = std::this_thread::get_id();
  int waiting_at_creation_ = throttles_waiting_;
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
    if (first_ == Party::nobody && admitted.event_would_be_ignored()) first_.wait(Party::nobody);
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
    return Admission();
  }

 private:
  void wait() {
    ++Admission::throttles_waiting_;
#pragma omp taskwait
    --Admission::throttles_waiting_;
    admitted_ = 0;
  }

  int limit_;
  int admitted_ = 0;
  detail::Team team_;  // After `limit_`, since it may add a thread that runs no task.
};

/// Moves the team's threads to `WorkerClass::background`, for good. Call it outside any parallel
/// region. The caller is one of them, and new threads inherit its class: join the node first.
inline void lower_workers() {
#pragma omp parallel
  lower_this_thread();
}

}  // namespace landfall::openmp
