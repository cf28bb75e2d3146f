// What detached tasks need from the adapter on GCC's libgomp.
//
// Beyond 64 live tasks a thread, libgomp runs each new task at once. If that task has dependences,
// its creator first runs the queued tasks that it depends on, in a "dependence wait". There libgomp
// completes and frees a detached task without looking at its event.
#pragma once

#include <omp.h>
#include <unwind.h>

#include <cstdint>

namespace landfall::openmp::detail {

/// The function that has the dependence wait. It has no symbol, so a task asks who called it.
inline std::uintptr_t dependence_wait_function() {
  static const std::uintptr_t function = [] {
    void* caller = nullptr;
#pragma omp parallel num_threads(1) shared(caller)
    {
#pragma omp task depend(out : caller) shared(caller)
      caller = __builtin_return_address(0);
#pragma omp taskwait depend(in : caller)
    }
    return reinterpret_cast<std::uintptr_t>(_Unwind_FindEnclosingFunction(caller));
  }();
  return function;
}

/// Whether the runtime will ignore the event of the task that calls this. Only the call stack tells
/// a dependence wait from a plain `taskwait`. A libgomp without unwind tables gets the safe answer.
inline bool event_would_be_ignored() {
  std::uintptr_t sought = dependence_wait_function();
  const auto look = [](_Unwind_Context* frame, void* argument) {
    auto& function = *static_cast<std::uintptr_t*>(argument);
    if (_Unwind_GetRegionStart(frame) != function) return _URC_NO_REASON;
    function = 0;
    return _URC_END_OF_STACK;
  };
  if (sought != 0) _Unwind_Backtrace(look, &sought);
  return sought == 0;
}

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

 private:
  bool is_alone_ = omp_get_num_threads() == 1;
};

}  // namespace landfall::openmp::detail
