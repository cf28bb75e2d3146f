#pragma once

#include "tests/sim/scenario/cluster.hpp"

namespace landfall::sim {

/// The rule `settles`. Runs a job that has no fault in force and nothing left to do, until every
/// process holds only its health connections and dials only at the detector's fixed rates. It is a
/// violation if that takes longer than `patience`.
Verdict wait_until_idle(Cluster& cluster, Duration patience);

}  // namespace landfall::sim
