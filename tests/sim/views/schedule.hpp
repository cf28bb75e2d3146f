#pragma once

#include "tests/sim/scenario/ending.hpp"

namespace landfall::sim {

/// Plays and checks a job that works in views, while its processes, paths and keeper fail.
Outcome run_views(World& world);

}  // namespace landfall::sim
