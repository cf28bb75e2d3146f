#pragma once

#include <functional>

#include "bootstrap/joiner.hpp"

namespace landfall::bootstrap {

/// Puts this process in its rank's place, in `roster` and at every rank that can be reached.
/// False if each of the job's ranks is closing or out of reach. Throws if the rank's process still
/// answers, unless `Options::evict` is set. Calls `on_accepted` when a running rank first accepts
/// it.
[[nodiscard]] bool take_over(Joiner& joiner, Roster& roster,
                             const std::function<void()>& on_accepted);

}  // namespace landfall::bootstrap
