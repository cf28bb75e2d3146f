#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "collectives/operation.hpp"

// A multicast finds its partners here, and the store's relays move the tile:
//
//   receiver -> root      Ready    its buffer is posted
//   root -> receiver      Start    the size, and the edition to fetch. A small tile comes along
//   receiver -> root      (empty)  it has fetched the tile

namespace landfall::collectives {

void start_multicast_root(Setting setting, const std::vector<Rank>& receivers, Tag tag,
                          std::span<const std::byte> tile);
void start_multicast_receiver(Setting setting, Rank root, Tag tag, std::span<std::byte> buffer,
                              bool exact_size);

}  // namespace landfall::collectives
