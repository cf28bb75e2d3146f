// The adapter stands in front of a few of the calls that compilers make into an OpenMP runtime,
// since nothing else tells it of a cancel, of a task group or of a wait for dependences. It passes
// each call on.
#pragma once

#include <dlfcn.h>
#include <omp.h>

/// Protected, so that a library's own calls come here even if the runtime was loaded before it.
#define LANDFALL_OPENMP_ENTRY [[gnu::used, gnu::visibility("protected")]] inline

namespace landfall::openmp::detail {

/// The definitions that the adapter's own hide. Each library has its own, since they may be those
/// of another library that uses the adapter.
struct [[gnu::visibility("hidden")]] NextEntries {
  static const NextEntries& get() {
    static const NextEntries entries;
    return entries;
  }

  /// If none was loaded later, it was loaded earlier.
  static void* find(const char* name) {
    void* const next = dlsym(RTLD_NEXT, name);
    return next != nullptr ? next : dlsym(RTLD_DEFAULT, name);
  }

#ifdef KMP_VERSION_MAJOR
  void* cancel = find("__kmpc_cancel");
  void* allocate_task = find("__kmpc_omp_task_alloc");
  void* begin_undeferred = find("__kmpc_omp_task_begin_if0");
  void* fulfil_event = find("omp_fulfill_event");
  void* open_group = find("__kmpc_taskgroup");
  void* close_group = find("__kmpc_end_taskgroup");
  void* await_dependences = find("__kmpc_omp_wait_deps");
  void* reduction_copy = find("__kmpc_task_reduction_get_th_data");
#else
  void* cancel = find("GOMP_cancel");
  void* open_group = find("GOMP_taskgroup_start");
  void* close_group = find("GOMP_taskgroup_end");
  void* await_dependences = find("GOMP_taskwait_depend");
  void* create_task = find("GOMP_task");
#endif
};

/// Later, a team's thread might ask while the thread that waits for it holds the loader's lock.
[[gnu::visibility("hidden")]] inline const NextEntries& found_at_load = NextEntries::get();

template <typename Function>
Function* like(Function& /*own*/, void* next) {
  return reinterpret_cast<Function*>(next);
}

}  // namespace landfall::openmp::detail
