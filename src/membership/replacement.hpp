#pragma once

#include <functional>

#include "bootstrap/join/joiner.hpp"
#include "membership/log.hpp"

namespace landfall::membership {

/// Repeats `step` while it finds the keeper unreachable, until the joiner's time is up.
void insist(bootstrap::Joiner& joiner, const std::function<void()>& step);

[[noreturn]] void report_superseded(Rank rank);

/// Enters this process in the log as its rank's replacement, and returns the roster once every
/// other rank has acknowledged that. `job` is one of `log`'s. Throws if the job has ended, if a
/// rank stays silent, or if a later entry takes the rank away again.
Roster replace(bootstrap::Joiner& joiner, Log& log, const Job& job);

}  // namespace landfall::membership
