#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "collectives/operation.hpp"

// The root directs, and the receivers carry most of the bytes:
//
//   receiver -> root      Ready    its buffer is posted
//   root -> receiver      Start    the size, and whom each stripe will come from
//   root -> receiver      Feed     relay a stripe to this newcomer (none or several)
//   feeder -> receiver    chunks
//   receiver -> root      (empty)  it holds the tile
//   root -> receiver      Feed     with no newcomer: no more will follow

namespace landfall::collectives {

void start_multicast_root(Setting setting, const std::vector<Rank>& receivers, Tag tag,
                          std::span<const std::byte> tile);
void start_multicast_receiver(Setting setting, Rank root, Tag tag, std::span<std::byte> buffer);

}  // namespace landfall::collectives
