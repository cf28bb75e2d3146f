#pragma once

#include "tests/sim/scenario/ending.hpp"

namespace landfall::sim {

/// Plays and checks a job that works in views, while its processes, paths and keeper fail.
Outcome run_views(World& world);
/// Such a job is cut in two amid many short pauses, and only its smaller side may be retired.
Outcome run_blame(World& world);

}  // namespace landfall::sim
