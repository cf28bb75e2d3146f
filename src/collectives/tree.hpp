#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "landfall/types.hpp"

namespace landfall::collectives {

/// One member's place in a balanced tree. Each subtree is a run of consecutive members with its
/// root first, so combining a member's value and then its children's keeps rank order.
struct TreePlace {
  std::optional<Rank> parent{};
  std::vector<Rank> children{};
};

/// `members` is sorted and holds `self`.
TreePlace place_in_tree(std::span<const Rank> members, Rank self, std::size_t fan_out);

}  // namespace landfall::collectives
