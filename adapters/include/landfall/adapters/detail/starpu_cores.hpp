#pragma once

#include <sched.h>
#include <starpu.h>

#include <cstdlib>

#include "landfall/on_cores.hpp"
#include "landfall/options.hpp"

namespace landfall::starpu::detail {

/// StarPU counts and binds its workers as it starts. With this variable it uses the cores of the
/// calling thread for that, and otherwise the whole host's.
int on_worker_cores(const Options& options, const auto& start_starpu) {
  if (options.reserved_cores == 0) return start_starpu();
  setenv("STARPU_WORKERS_GETBIND", "1", 1);  // NOLINT(concurrency-mt-unsafe): it has no other form
  const OnCores confined(options.worker_cores());
  return start_starpu();
}

/// StarPU's idle workers spin, and a network thread that woke beside one would often wait for the
/// kernel's next tick. From now on they yield each time that they find no task.
///
/// The hook stays, since removing it needs a lock that spinning workers seldom all let go of. So it
/// is libc's own function, which cannot be unloaded as the caller can.
[[gnu::visibility("default")]] inline void have_idle_workers_yield() {
  [[maybe_unused]] static const int hook = starpu_idle_hook_register(
      reinterpret_cast<unsigned (*)(void*)>(reinterpret_cast<void (*)()>(sched_yield)), nullptr);
}

}  // namespace landfall::starpu::detail
