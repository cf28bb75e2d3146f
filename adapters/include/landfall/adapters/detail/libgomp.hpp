// What detached tasks need from the adapter on GCC's libgomp.
//
// Beyond 64 live tasks a thread, libgomp runs each new task at once. If that task has dependences,
// its creator first runs the queued tasks that it depends on, in a "dependence wait". There libgomp
// completes and frees a detached task without looking at its event.
#pragma once

#include <omp.h>
#include <unwind.h>

#include <atomic>
#include <cstdint>

#include "landfall/adapters/detail/task_group.hpp"

namespace landfall::openmp::detail {

/// The functions in which libgomp runs queued tasks while it waits.
struct Waits {
  std::uintptr_t for_dependences;
  std::uintptr_t for_children;
  std::uintptr_t for_group;
};

/// The dependence wait has no symbol, so a task in each kind of wait asks who called it.
inline Waits find_waits() {
  void* dependences = nullptr;
  void* children = nullptr;
  void* group = nullptr;
#pragma omp parallel num_threads(1) shared(dependences, children, group)
  {
#pragma omp task depend(out : dependences) shared(dependences)
    dependences = __builtin_return_address(0);
#pragma omp taskwait depend(in : dependences)
#pragma omp task shared(children)
    children = __builtin_return_address(0);
#pragma omp taskwait
#pragma omp taskgroup
#pragma omp task shared(group)
    group = __builtin_return_address(0);
  }
  const auto function_of = [](void* address) {
    return reinterpret_cast<std::uintptr_t>(_Unwind_FindEnclosingFunction(address));
  };
  return {function_of(dependences), function_of(children), function_of(group)};
}

/// Whether the runtime will ignore the event of the task that calls this. Only the call stack tells
/// which wait runs it: the innermost. A libgomp without unwind tables gets the safe answer.
inline bool event_would_be_ignored() {
  static const Waits waits = find_waits();
  const auto look = [](_Unwind_Context* frame, void* ignored) {
    const std::uintptr_t function = _Unwind_GetRegionStart(frame);
    if (function == waits.for_children || function == waits.for_group) return _URC_END_OF_STACK;
    if (function != waits.for_dependences) return _URC_NO_REASON;
    *static_cast<bool*>(ignored) = true;
    return _URC_END_OF_STACK;
  };
  bool ignored = waits.for_dependences == 0;
  if (!ignored) _Unwind_Backtrace(look, &ignored);
  return ignored;
}

/// Rises whenever a transfer's task may have been dropped. Visible, so that libraries share it.
[[gnu::visibility("default")]] inline std::atomic<std::uint64_t> dropped_task_count = 0;

inline std::uint64_t dropped_tasks() { return dropped_task_count; }

/// libgomp runs a task that has copied its admission, even if it is cancelled. But it drops one
/// that is created in a cancelled group without a trace, so the creator's admission looks for that.
class Witness {
 public:
  Witness() : is_creators_(true) { look(); }
  Witness(const Witness& /*other*/) {}
  Witness& operator=(const Witness& /*other*/) {  // NOLINT(cert-oop54-cpp): it copies no state
    return *this;
  }
  ~Witness() { look(); }

  void note_use() const {}

 private:
  void look() const {
    constexpr int task_group = 8;
    if (!is_creators_ || omp_get_cancellation() == 0 || omp_get_level() == 0) return;
    if (GOMP_cancellation_point(task_group)) ++dropped_task_count;
  }

  bool is_creators_ = false;
};

/// How a task's event is fulfilled, from any thread.
struct Fulfiller {
  void operator()(omp_event_handle_t event) const { omp_fulfill_event(event); }
};

/// Keeps a team of one from deadlock. A detached task that is run at once holds the only thread
/// until its operation ends, so no earlier task, which a peer may be waiting for, may still be
/// queued. Hence the tasks of one admission are either all queued or all run at once.
class Team {
 public:
  /// Whether the next `tasks` tasks will be queued. If not, all of them will be run at once.
  ///
  /// libgomp does not say how many tasks it has, so this creates as many empty ones. They are taken
  /// out again if all fit, and otherwise stay to keep the queue full until the next `taskwait`.
  bool try_reserve(int tasks) {
    if (!is_alone_) return true;
    static thread_local bool probe_ran = false;  // Not a local, since probes may outlive this call.
    [[maybe_unused]] static thread_local char probes = 0;
    const int first_in_line = omp_get_max_task_priority();
    probe_ran = false;
    for (int probe = 0; probe < tasks; ++probe) {
#pragma omp task depend(in : probes) priority(first_in_line)
      probe_ran = true;
      if (probe_ran) return false;
    }
#pragma omp taskwait depend(out : probes)
    return true;
  }

  Fulfiller fulfiller() { return {}; }

 private:
  bool is_alone_ = omp_get_num_threads() == 1;
};

}  // namespace landfall::openmp::detail
