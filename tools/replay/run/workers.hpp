#pragma once

#include <optional>
#include <string_view>

#include "os/affinity.hpp"
#include "replay/run/scheduler.hpp"

namespace landfall::replay {

inline WorkerClass worker_class_named(std::string_view name) {
  return name == "background" ? WorkerClass::background : WorkerClass::normal;
}

/// Unless `pin` says otherwise, only background workers that fill the cores are pinned: the kernel
/// takes their cores for idle, and would put two on one. Others that fill them are kept apart.
inline SchedulerOptions worker_options(unsigned workers, WorkerClass worker_class,
                                       std::optional<bool> pin, unsigned reserved_cores) {
  const bool fill_cores = workers + reserved_cores == os::allowed_cores().size();
  const bool pins = pin.value_or(fill_cores && worker_class == WorkerClass::background);
  return {.workers = workers,
          .worker_class = worker_class,
          .pin_workers = pins,
          .keep_workers_apart = fill_cores && !pins};
}

}  // namespace landfall::replay
