#pragma once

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

}  // namespace landfall::openmp::detail
