#pragma once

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

}  // namespace landfall::starpu::detail
