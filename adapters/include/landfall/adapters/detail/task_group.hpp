#pragma once

#include <omp.h>

#include <atomic>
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

/// For a cancel from a library that shares no symbols with this one.
inline void look_for_a_cancel() {
  if (omp_get_cancellation() == 0 || omp_get_level() == 0) return;
  if (GOMP_cancellation_point(task_group)) ++cancels;
}

/// Whether the entry points here are in effect. A static runtime overrides them.
[[gnu::visibility("hidden")]] inline std::atomic<bool> has_seen_a_group = false;

[[gnu::visibility("hidden")]] inline void note_a_group() {
  if (!has_seen_a_group) has_seen_a_group = true;
}

#ifdef KMP_VERSION_MAJOR
void open_group(void* source, int thread) asm("__kmpc_taskgroup");
LANDFALL_OPENMP_ENTRY void open_group(void* source, int thread) {
  note_a_group();
  like(open_group, NextEntries::get().open_group)(source, thread);
}

void close_group(void* source, int thread) asm("__kmpc_end_taskgroup");
LANDFALL_OPENMP_ENTRY void close_group(void* source, int thread) {
  look_for_a_cancel();
  like(close_group, NextEntries::get().close_group)(source, thread);
}
#else
void open_group() asm("GOMP_taskgroup_start");
LANDFALL_OPENMP_ENTRY void open_group() {
  note_a_group();
  like(open_group, NextEntries::get().open_group)();
}

void close_group() asm("GOMP_taskgroup_end");
LANDFALL_OPENMP_ENTRY void close_group() {
  look_for_a_cancel();
  like(close_group, NextEntries::get().close_group)();
}
#endif

/// Ends the process if a cancel could pass the adapter by.
[[gnu::visibility("hidden")]] inline void require_sight_of_cancels() {
  if (omp_get_cancellation() == 0) return;
  bool has_sight = false;
#pragma omp taskgroup
  has_sight = has_seen_a_group;
  if (has_sight) return;
  std::fputs(
      "landfall: the OpenMP adapter cannot see this program's cancels, so a cancelled transfer "
      "could show an earlier success. Unset OMP_CANCELLATION, or link OpenMP as a shared library\n",
      stderr);
  std::abort();
}

}  // namespace landfall::openmp::detail
