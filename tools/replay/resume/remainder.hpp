#pragma once

#include <span>
#include <vector>

#include "replay/plan/part.hpp"

namespace landfall::replay {

/// What one rank has left to do, of one or more parts, after a cut.
///
/// The blocks that the parts saved at the cut become its first tasks, with no inputs and no work.
/// Parts that share a rank still send each other their blocks, so a later checkpoint holds the same
/// for each part wherever that runs.
struct Remainder {
  Part part{};
  std::vector<Rank> origins{};  ///< For each block, the part that it belongs to.
  BlockIndex given = 0;         ///< How many of the tasks stand for saved blocks.
  std::uint64_t skipped = 0;    ///< How many tasks of the parts came before the cut.
};

/// `owners` gives the rank that now runs each part of the graph. `parts` are those of one rank.
Remainder remainder_of(std::span<const Part* const> parts, std::span<const Rank> owners,
                       Position cut);

}  // namespace landfall::replay
