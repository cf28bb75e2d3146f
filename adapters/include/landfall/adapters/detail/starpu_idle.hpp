// StarPU's idle workers spin, and a network thread that woke beside one would often wait for the
// kernel's next tick. See journal/starpu-idle-workers.md.
#pragma once

#include <dlfcn.h>
#include <sched.h>
#include <starpu.h>

#include <chrono>
#include <ctime>

#include "landfall/types.hpp"

namespace landfall::starpu::detail {

/// Runs each time that a worker has found no task.
///
/// A yield gives a whole slice to any busy thread on the core, while a task may be waiting for this
/// worker. So after a long one, the worker only reads its CPU clock for a while. That has the
/// kernel look at the core again, and costs the worker none of its share.
inline unsigned give_way(void* /*argument*/) {
  constexpr std::chrono::microseconds long_yield(500);
  constexpr std::chrono::milliseconds without_yields(100);
  thread_local Clock::time_point yields_from{};
  const Clock::time_point now = Clock::now();
  if (now < yields_from) {
    timespec unused{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &unused);
  } else {
    sched_yield();
    if (Clock::now() - now > long_yield) yields_from = now + without_yields;
  }
  return 1;
}

/// It holds for good, since removing a hook needs a lock that spinning workers seldom all let go
/// of. So the library that contains this code must never be unloaded.
[[gnu::visibility("default")]] inline void have_idle_workers_give_way() {
  [[maybe_unused]] static const int hook = [] {
    if (Dl_info library{}; dladdr(reinterpret_cast<void*>(give_way), &library) != 0)
      dlopen(library.dli_fname, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE);
    return starpu_idle_hook_register(give_way, nullptr);
  }();
}

}  // namespace landfall::starpu::detail
