#pragma once

#include "tests/sim/scenario/ending.hpp"

namespace landfall::sim {

/// An ordinary schedule has up to 14 ranks. A large one has 128 or more, and all pairs talk. One
/// of flows is an ordinary one with faults of single connections and of calls on top. One of views
/// has programs and rules of its own. One of bundles has runs of messages, and bundles all it can.
/// An urgent one has such runs too, on urgent channels.
enum class Scale { ordinary, large, flows, views, blame, bundles, urgent };

/// Plays the schedule that `seed` stands for, and checks it. With `trace`, also tells the story. If
/// it `has_shards`, each process draws a number of those.
Outcome run_schedule(std::uint64_t seed, std::string* trace = nullptr,
                     Scale scale = Scale::ordinary, bool has_shards = false);

}  // namespace landfall::sim
