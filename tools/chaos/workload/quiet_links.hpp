#pragma once

#include <vector>

#include "chaos/record/entries.hpp"

namespace landfall::chaos {

/// Pairs of ranks that wait for each other but never exchange a message. They are far apart, so
/// that they are not heartbeat neighbours either, and only other ranks can show that they run.
inline std::vector<RankSet> quiet_links(Rank size) {
  constexpr Rank most_ranks_in_a_mesh = 9;
  if (size <= most_ranks_in_a_mesh) return {};
  return {only(2) | only(2 + size / 2), only(3) | only(3 + size / 2)};
}

}  // namespace landfall::chaos
