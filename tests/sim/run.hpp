#pragma once

#include "tests/sim/scenario/ending.hpp"

namespace landfall::sim {

/// Plays the schedule that `seed` stands for, and checks it. With `trace`, also tells the story.
Outcome run_schedule(std::uint64_t seed, std::string* trace = nullptr);

}  // namespace landfall::sim
