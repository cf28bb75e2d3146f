#pragma once

#include "launch/rank_set.hpp"

namespace landfall::launch {

/// Waits for the ranks, and restarts or ends them: see `LocalJob::supervise`.
int supervise(RankSet& ranks, unsigned restarts);

}  // namespace landfall::launch
