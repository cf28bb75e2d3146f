#pragma once

#include "launch/rank_set.hpp"

namespace landfall::launch {

/// Sees a job to its end: see `LocalJob::supervise`.
int supervise(RankSet& ranks, unsigned restarts);

}  // namespace landfall::launch
