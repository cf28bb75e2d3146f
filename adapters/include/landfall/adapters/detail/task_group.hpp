#pragma once

#include <omp.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstdio>
#include <cstdlib>

#include "landfall/adapters/detail/openmp_entries.hpp"

// Both OpenMP runtimes export these. Unlike the construct, they let a group last as long as an
// object does.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" void GOMP_taskgroup_start();
extern "C" void GOMP_taskgroup_end();
extern "C" bool GOMP_cancellation_point(int construct);
// NOLINTEND(readability-identifier-naming)

namespace landfall::openmp::detail {

/// An OpenMP `taskgroup`. Its end waits for the tasks that tasks have created, which a `taskwait`
/// does not.
class TaskGroup {
 public:
  TaskGroup() { GOMP_taskgroup_start(); }
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;
  ~TaskGroup() { GOMP_taskgroup_end(); }
};

/// The construct, as the `GOMP` calls name it.
inline constexpr int task_group = 8;

/// Rises with each cancel of a task group or a region. Visible, so that libraries share it.
[[gnu::visibility("default")]] inline std::atomic<std::uint64_t> cancels = 0;

/// Counts on both sides of the runtime's call, so that a throttle which is made meanwhile either
/// finds its group cancelled or sees the count rise.
inline auto count_cancel(bool drops_tasks, auto pass_on) {
  if (!drops_tasks || omp_get_cancellation() == 0) return pass_on();
  ++cancels;
  const auto result = pass_on();
  ++cancels;
  return result;
}

/// For a cancel that came before a throttle, or from a library that shares no symbols with this
/// one.
inline void look_for_a_cancel() {
  if (omp_get_cancellation() == 0 || omp_get_level() == 0) return;
  if (GOMP_cancellation_point(task_group)) ++cancels;
}

/// By the level of their region. Visible, so that libraries share it. Atomic, since compilers take
/// it that a call into the runtime changes none of the program's variables.
[[gnu::visibility("default")]] inline thread_local std::array<std::atomic<int>, 16> open_groups{};

/// The groups that this thread has opened in its current region, and not yet closed.
inline std::atomic<int>& open_groups_here() {
  return open_groups[std::min<std::size_t>(omp_get_level(), open_groups.size() - 1)];
}

inline void count_groups(int change) {
  if (omp_get_cancellation() != 0) open_groups_here() += change;
}

#ifdef KMP_VERSION_MAJOR
void open_group(void* source, int thread) asm("__kmpc_taskgroup");
LANDFALL_OPENMP_ENTRY void open_group(void* source, int thread) {
  count_groups(1);
  like(open_group, NextEntries::get().open_group)(source, thread);
}

void close_group(void* source, int thread) asm("__kmpc_end_taskgroup");
LANDFALL_OPENMP_ENTRY void close_group(void* source, int thread) {
  look_for_a_cancel();
  like(close_group, NextEntries::get().close_group)(source, thread);
  count_groups(-1);
}
#else
void open_group() asm("GOMP_taskgroup_start");
LANDFALL_OPENMP_ENTRY void open_group() {
  count_groups(1);
  like(open_group, NextEntries::get().open_group)();
}

void close_group() asm("GOMP_taskgroup_end");
LANDFALL_OPENMP_ENTRY void close_group() {
  look_for_a_cancel();
  like(close_group, NextEntries::get().close_group)();
  count_groups(-1);
}
#endif

/// A cancel binds to the innermost group, so a throttle must then open none. That group's end waits
/// for all tasks in its place.
inline bool is_in_a_cancellable_group() { return open_groups_here() > 0; }

/// Ends the process if the adapter's entry points are overridden, so that a cancel could pass it
/// by.
inline void require_sight_of_cancels() {
  if (omp_get_cancellation() == 0) return;
  int with_this_one = 0;
#pragma omp taskgroup
  with_this_one = open_groups_here();
  if (with_this_one != open_groups_here()) return;
  std::fputs(
      "landfall: the OpenMP adapter cannot see this program's cancels, so a cancelled transfer "
      "could show an earlier success. Unset OMP_CANCELLATION, or link OpenMP as a shared library\n",
      stderr);
  std::abort();
}

}  // namespace landfall::openmp::detail
