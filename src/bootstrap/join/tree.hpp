#pragma once

#include <cstddef>
#include <vector>

#include "landfall/types.hpp"

/// The tree over which ranks gather. Rank 0 is the root, and a parent is lower than its children.
namespace landfall::bootstrap::tree {

inline constexpr Rank fan_out = 16;

constexpr Rank parent_of(Rank rank) { return (rank - 1) / fan_out; }

inline std::vector<Rank> children_of(Rank rank, Rank size) {
  std::vector<Rank> children;
  for (Rank child = rank * fan_out + 1; child <= (rank + 1) * fan_out && child < size; ++child) {
    children.push_back(child);
  }
  return children;
}

/// `rank` and everything below it.
inline std::vector<Rank> subtree_of(Rank rank, Rank size) {
  std::vector<Rank> ranks{rank};
  for (std::size_t i = 0; i < ranks.size(); ++i) {
    for (const Rank child : children_of(ranks[i], size)) ranks.push_back(child);
  }
  return ranks;
}

}  // namespace landfall::bootstrap::tree
