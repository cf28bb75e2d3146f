#pragma once

#include <span>
#include <vector>

namespace landfall::net {

/// The cores of each progress thread: the control thread's first, and then the movers' in turn,
/// starting over at the end. Empty: no thread is pinned.
using Placement = std::vector<std::vector<unsigned>>;

/// One core for each thread.
inline Placement pinned_to(std::span<const unsigned> cores) {
  Placement placement;
  for (const unsigned core : cores) placement.push_back({core});
  return placement;
}

/// The control thread gets the last core to itself, since a record would wait behind a mover's
/// chunk. The movers share any other reserved cores, and otherwise the workers'.
inline Placement reserving(std::span<const unsigned> cores, unsigned reserved, unsigned movers) {
  const auto others = (reserved > 1 ? cores.last(reserved) : cores);
  Placement placement(1 + movers, std::vector(others.begin(), others.end() - 1));
  placement.front() = {cores.back()};
  return placement;
}

/// Whether the movers are confined to so few cores that they must wait for each other.
inline bool do_movers_take_turns(const Placement& cores, unsigned movers) {
  return !cores.empty() && cores.back().size() < movers;
}

}  // namespace landfall::net
