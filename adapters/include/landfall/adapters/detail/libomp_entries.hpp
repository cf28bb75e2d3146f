// The calls into LLVM's libomp that the adapter stands in front of.
#pragma once

#include <omp.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <unordered_map>
#include <utility>

#include "landfall/adapters/detail/openmp_entries.hpp"
#include "landfall/adapters/detail/task_group.hpp"

namespace landfall::openmp::detail {

/// Those that live now, in any team.
[[gnu::visibility("default")]] inline std::atomic<int> throttles = 0;
/// That of the innermost `NestedTeam` which this thread leads.
[[gnu::visibility("default")]] inline thread_local int nested_teams_level = -1;

int cancel(void* source, int thread, int construct) asm("__kmpc_cancel");
LANDFALL_OPENMP_ENTRY int cancel(void* source, int thread, int construct) {
  auto* const pass_on = like(cancel, NextEntries::get().cancel);
  constexpr int region = 1;
  constexpr int group = 4;
  if ((construct == region || construct == group) && omp_get_cancellation() != 0) ++cancels;
  return pass_on(source, thread, construct);
}

/// A team of one records no task reduction, so its nested team would find none and abort. One
/// thread still runs all of the tasks, so they can go on using the variable itself.
void* reduction_copy(int thread, void* group,
                     void* variable) asm("__kmpc_task_reduction_get_th_data");
LANDFALL_OPENMP_ENTRY void* reduction_copy(int thread, void* group, void* variable) {
  auto* const pass_on = like(reduction_copy, NextEntries::get().reduction_copy);
  return nested_teams_level == omp_get_level() ? variable : pass_on(thread, group, variable);
}

/// As compilers lay it out.
struct Dependence {
  std::intptr_t address;
  std::size_t bytes;
  std::uint8_t kind;
};

inline constexpr int tied = 1;
inline constexpr int detached = 0x40;

/// The task that this thread is creating, if it is detached, and what it has waited for.
struct NewTask {
  void* task = nullptr;
  std::span<Dependence> dependences;
};
[[gnu::visibility("default")]] inline thread_local NewTask new_task;

void* allocate_task(void* source, int thread, int flags, std::size_t bytes,
                    std::size_t shared_bytes, int (*body)(int, void*)) asm("__kmpc_omp_task_alloc");
LANDFALL_OPENMP_ENTRY void* allocate_task(void* source, int thread, int flags, std::size_t bytes,
                                          std::size_t shared_bytes, int (*body)(int, void*)) {
  auto* const pass_on = like(allocate_task, NextEntries::get().allocate_task);
  void* const task = pass_on(source, thread, flags, bytes, shared_bytes, body);
  new_task = {(flags & detached) != 0 ? task : nullptr, {}};
  return task;
}

inline void* allocate_empty_task(void* source, int thread, int flags) {
  constexpr std::size_t bytes = 5 * sizeof(void*);
  return allocate_task(source, thread, flags, bytes, 0, [](int, void*) { return 0; });
}

omp_event_handle_t event_of(void* source, int thread,
                            void* task) asm("__kmpc_task_allow_completion_event");
int submit_task(void* source, int thread, void* task, int count, Dependence* dependences,
                int other_count, Dependence* others) asm("__kmpc_omp_task_with_deps");

/// libomp's own wait links a record on its stack to each task that it depends on, and the thread
/// that ends such a task touches the record after letting the waiter go. So an empty task waits.
void await_dependences(void* source, int thread, int count, Dependence* dependences,
                       int other_count, Dependence* others) asm("__kmpc_omp_wait_deps");
LANDFALL_OPENMP_ENTRY void await_dependences(void* source, int thread, int count,
                                             Dependence* dependences, int other_count,
                                             Dependence* others) {
  auto* const pass_on = like(await_dependences, NextEntries::get().await_dependences);
  if (throttles == 0) return pass_on(source, thread, count, dependences, other_count, others);
  // The waiter goes on without the empty task's locks, so it waits for all who share them.
  constexpr std::uint8_t inout = 3;
  constexpr std::uint8_t mutexinoutset = 4;
  for (Dependence& dependence : std::span(dependences, count)) {
    if (dependence.kind == mutexinoutset) dependence.kind = inout;
  }
  void* const waiter = new_task.task;
  {
    const TaskGroup group;
    submit_task(source, thread, allocate_empty_task(source, thread, tied), count, dependences,
                other_count, others);
  }
  new_task = {waiter, std::span(dependences, count)};
}

/// libomp records no dependences for a task with a false `if` clause, so later tasks would not wait
/// for its event. An empty detached task with those dependences stands in for it.
class [[gnu::visibility("default")]] StandIns {
 public:
  static StandIns& get() {
    static auto* const all = new StandIns;  // Operations may end during exit().
    return *all;
  }

  void add(omp_event_handle_t event, omp_event_handle_t stand_in) {
    const std::lock_guard lock(mutex_);
    by_event_.emplace(event, stand_in);
  }

  std::optional<omp_event_handle_t> take(omp_event_handle_t event) {
    const std::lock_guard lock(mutex_);
    const auto found = by_event_.extract(event);
    return found ? std::optional(found.mapped()) : std::nullopt;
  }

 private:
  std::mutex mutex_;
  std::unordered_map<omp_event_handle_t, omp_event_handle_t> by_event_;
};

void begin_undeferred(void* source, int thread, void* task) asm("__kmpc_omp_task_begin_if0");
LANDFALL_OPENMP_ENTRY void begin_undeferred(void* source, int thread, void* task) {
  const auto [detached_task, dependences] = std::exchange(new_task, {});
  if (detached_task == task && !dependences.empty()) {
    void* const empty = allocate_empty_task(source, thread, tied | detached);
    const omp_event_handle_t event = event_of(source, thread, empty);
    submit_task(source, thread, empty, static_cast<int>(dependences.size()), dependences.data(), 0,
                nullptr);
    StandIns::get().add(event_of(source, thread, task), event);
  }
  like(begin_undeferred, NextEntries::get().begin_undeferred)(source, thread, task);
}

void fulfil_event(omp_event_handle_t event) asm("omp_fulfill_event");
LANDFALL_OPENMP_ENTRY void fulfil_event(omp_event_handle_t event) {
  auto* const pass_on = like(fulfil_event, NextEntries::get().fulfil_event);
  const auto stand_in = StandIns::get().take(event);
  pass_on(event);
  if (stand_in) pass_on(*stand_in);
}

}  // namespace landfall::openmp::detail
