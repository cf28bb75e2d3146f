#pragma once

#include "bootstrap/joiner.hpp"

namespace landfall::bootstrap {

/// Puts this process in its rank's place, in `roster` and at every rank that can be reached.
/// False if each of the job's ranks is closing or out of reach. Throws if the rank's process still
/// answers, unless `Options::evict` is set.
[[nodiscard]] bool take_over(Joiner& joiner, Roster& roster);

}  // namespace landfall::bootstrap
