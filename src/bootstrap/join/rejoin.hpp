#pragma once

#include <functional>

#include "bootstrap/join/joiner.hpp"

namespace landfall::bootstrap {

/// Puts this process in its rank's place, in `roster` and at every other rank. False if each of the
/// job's ranks is closing or out of reach. Throws if some stay silent, or if the rank's process
/// still answers and `Options::evict` is not set. Calls `on_accepted` when another rank first
/// accepts its fence.
[[nodiscard]] bool take_over(Joiner& joiner, Roster& roster,
                             const std::function<void()>& on_accepted);

}  // namespace landfall::bootstrap
