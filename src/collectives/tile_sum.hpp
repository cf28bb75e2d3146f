#pragma once

#include <vector>

#include "collectives/operation.hpp"
#include "collectives/request.hpp"

namespace landfall::collectives {

// The two sides of a reduction to a tile's owner. `request.kind` is `Kind::reduce`.

/// `contributors` is sorted, and does not hold this rank.
void start_tile_sum(Setting setting, std::vector<Rank> contributors, Tag tag, Request request);
/// It only reads `request.values`.
void start_contribution(Setting setting, Rank owner, Tag tag, Request request);

}  // namespace landfall::collectives
