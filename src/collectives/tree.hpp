#pragma once

#include <cstddef>
#include <optional>
#include <vector>

namespace landfall::collectives {

/// A run of consecutive members, by their indices.
struct Group {
  std::size_t first = 0;
  std::size_t size = 0;

  [[nodiscard]] std::size_t end() const { return first + size; }
  [[nodiscard]] bool contains(std::size_t index) const { return first <= index && index < end(); }
};

/// `count` runs of near-equal size, the larger ones first.
std::vector<Group> cut(Group group, std::size_t count);

/// One member's place in a balanced tree. Each subtree is a run of consecutive members with its
/// root first, so combining a member's value and then its children's keeps their order.
struct TreePlace {
  std::optional<std::size_t> parent{};
  std::vector<Group> children{};  ///< Their subtrees.
};

TreePlace place_in_tree(Group tree, std::size_t self, std::size_t fan_out);

}  // namespace landfall::collectives
