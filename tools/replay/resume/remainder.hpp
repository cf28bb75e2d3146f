#pragma once

#include <vector>

#include "replay/resume/layout.hpp"

namespace landfall::replay {

/// What one rank has left to do, of one or more parts, after a cut.
///
/// The blocks that the parts saved at the cut become its first tasks, with no inputs and no work.
/// Parts that share a rank still send each other their blocks, so a later checkpoint holds the same
/// for each part wherever that runs. Each hand of a spread part restores what its own tasks need.
struct Remainder {
  Part part{};
  std::vector<Rank> origins{};  ///< For each block, the part that it belongs to.
  std::vector<Rank> makers{};   ///< For each block, the part whose task makes it.
  BlockIndex given = 0;         ///< How many of the tasks stand for saved blocks.
  std::uint64_t skipped = 0;    ///< How many of this rank's tasks came before the cut.
};

Remainder remainder_of(Layout& layout, Rank rank, Position cut);

}  // namespace landfall::replay
