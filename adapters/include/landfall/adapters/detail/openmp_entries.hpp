// The adapter stands in front of a few of the calls that compilers make into an OpenMP runtime,
// since nothing else tells it of a cancel or of a wait for dependences. It passes each call on.
#pragma once

#include <dlfcn.h>
#include <omp.h>

#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstdlib>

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
  static constexpr const char* cancel_name = "__kmpc_cancel";
  void* await_dependences = find("__kmpc_omp_wait_deps");
  void* reduction_copy = find("__kmpc_task_reduction_get_th_data");
#else
  static constexpr const char* cancel_name = "GOMP_cancel";
  void* await_dependences = find("GOMP_taskwait_depend");
  void* create_task = find("GOMP_task");
#endif
  void* cancel = find(cancel_name);
};

/// Later, a team's thread might ask while the thread that waits for it holds the loader's lock.
[[gnu::visibility("hidden")]] inline const NextEntries& found_at_load = NextEntries::get();

template <typename Function>
Function* like(Function& /*own*/, void* next) {
  return reinterpret_cast<Function*>(next);
}

/// The cancels of task groups and regions so far. Visible, so that libraries share it.
[[gnu::visibility("default")]] inline std::atomic<std::uint64_t> cancels = 0;

inline const void* library_of(const char* name) {
  Dl_info found{};
  return dladdr(dlsym(RTLD_DEFAULT, name), &found) != 0 ? found.dli_fbase : nullptr;
}

/// Ends the process if a cancel could pass the adapter by.
inline void require_sight_of_cancels() {
  if (omp_get_cancellation() == 0) return;
  static const bool has_sight =
      library_of(NextEntries::cancel_name) != library_of("GOMP_taskgroup_start");
  if (has_sight) return;
  std::fputs(
      "landfall: the OpenMP adapter cannot see this program's cancels, so a cancelled transfer "
      "could show an earlier success. Unset OMP_CANCELLATION, or link OpenMP as a shared library "
      "and include landfall/adapters/openmp.hpp in the main program\n",
      stderr);
  std::abort();
}

}  // namespace landfall::openmp::detail
