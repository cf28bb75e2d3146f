#pragma once

#include <cstddef>
#include <span>

#include "collectives/operation.hpp"
#include "collectives/tree.hpp"
#include "landfall/combiner.hpp"

namespace landfall::collectives {

/// A member's places in the two trees that reductions use.
struct Trees {
  /// `members` is sorted and holds `self`.
  Trees(std::span<const Rank> members, Rank self);

  TreePlace shallow;  ///< Few hops, for barriers and small arrays.
  TreePlace narrow;   ///< Few copies on each link, for large arrays.
};

/// Combines `values` up a tree and sends the root's result back down. With no values, a barrier.
void start_reduction(Setting setting, Trees trees, std::span<std::byte> values, Combiner combiner);

}  // namespace landfall::collectives
