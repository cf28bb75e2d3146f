// What detached tasks need from the adapter on GCC's libgomp.
//
// Beyond 64 live tasks a thread, libgomp runs each new task at once. If that task has dependences,
// its creator first runs the queued tasks that it depends on, in a "dependence wait". There libgomp
// completes and frees a detached task without looking at its event.
#pragma once

#include <omp.h>
#include <unwind.h>

#include <cstdint>
#include <memory>
#include <optional>

#include "landfall/adapters/detail/libgomp_alarm.hpp"
#include "landfall/adapters/detail/libgomp_team.hpp"
#include "landfall/adapters/detail/openmp_entries.hpp"
#include "landfall/adapters/detail/stack.hpp"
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

bool cancel(int construct, bool condition) asm("GOMP_cancel");
LANDFALL_OPENMP_ENTRY bool cancel(int construct, bool condition) {
  auto* const pass_on = like(cancel, NextEntries::get().cancel);
  constexpr int region = 1;
  if (condition && (construct == region || construct == task_group) && omp_get_cancellation() != 0)
    ++cancels;
  return pass_on(construct, condition);
}

/// libgomp runs a queued task that has called a copy constructor, even if it is cancelled. So such
/// a task still waits for its operation.
struct Witness {
  Witness() = default;
  Witness(const Witness& /*other*/) {}  // NOLINT(modernize-use-equals-default)
  Witness& operator=(const Witness&) = default;

  void note_use() const {}
};

/// How a task's event is fulfilled, from any thread.
class Fulfiller {
 public:
  /// For a task whose operation is pending. True if the task has to wait for that itself.
  bool must_wait(omp_event_handle_t event) {
    const bool is_ignored = event_would_be_ignored();
    const bool is_run_at_once = landfall::detail::StackExtent::of_this_thread().holds(
        reinterpret_cast<const void*>(event));  // NOLINT(performance-no-int-to-ptr)
    if (is_ignored || is_run_at_once) alarm_ = std::make_shared<Alarm>();
    return is_ignored;
  }

  void operator()(omp_event_handle_t event) {
    alarm_.reset();
    omp_fulfill_event(event);
  }

 private:
  std::shared_ptr<Alarm> alarm_;
};

class Team {
 public:
  Team() {
    if (omp_get_num_threads() == 1) alone_.emplace();
  }

  bool try_reserve(int tasks) { return !alone_ || alone_->try_reserve(tasks); }
  Fulfiller fulfiller() { return {}; }

  static void await_children() {
    const TeamOfOne::Wait wait;
#pragma omp taskwait
  }

 private:
  std::optional<TeamOfOne> alone_;
};

}  // namespace landfall::openmp::detail
