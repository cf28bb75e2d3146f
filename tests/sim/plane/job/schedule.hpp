#pragma once

#include <optional>

#include "tests/sim/plane/job/episodes.hpp"

namespace landfall::sim::plane {

/// Draws the job's shape.
Layout choose_layout();

/// Founds the job, plays a few of `all`, and lets it finish. With `only`, they are all of that
/// kind. Returns false if the faults left nothing that could go on.
bool play_schedule(Cluster& cluster, std::span<const Episode> all,
                   const std::optional<Episode>& only);

}  // namespace landfall::sim::plane
