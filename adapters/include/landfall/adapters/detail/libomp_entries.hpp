// The calls into LLVM's libomp that the adapter stands in front of.
#pragma once

#include <omp.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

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
  constexpr int task_group = 4;
  if ((construct == region || construct == task_group) && omp_get_cancellation() != 0) ++cancels;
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

void* allocate_task(void* source, int thread, int flags, std::size_t bytes,
                    std::size_t shared_bytes, int (*body)(int, void*)) asm("__kmpc_omp_task_alloc");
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
  constexpr int tied = 1;
  constexpr std::size_t task_bytes = 5 * sizeof(void*);
  const TaskGroup group;
  void* const task =
      allocate_task(source, thread, tied, task_bytes, 0, [](int, void*) { return 0; });
  submit_task(source, thread, task, count, dependences, other_count, others);
}

}  // namespace landfall::openmp::detail
