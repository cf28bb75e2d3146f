#include "collectives/tree.hpp"

#include <algorithm>

namespace landfall::collectives {
namespace {

std::vector<std::span<const Rank>> subtrees_of(std::span<const Rank> tree, std::size_t fan_out) {
  std::vector<std::span<const Rank>> subtrees;
  auto rest = tree.subspan(1);
  for (std::size_t left = std::min(fan_out, rest.size()); left > 0; --left) {
    subtrees.push_back(rest.first(rest.size() / left));
    rest = rest.subspan(subtrees.back().size());
  }
  return subtrees;
}

}  // namespace

TreePlace place_in_tree(std::span<const Rank> members, Rank self, std::size_t fan_out) {
  TreePlace place;
  auto tree = members;
  while (tree.front() != self) {
    place.parent = tree.front();
    const auto subtrees = subtrees_of(tree, fan_out);
    tree = *std::ranges::find_if(subtrees, [&](auto subtree) { return subtree.back() >= self; });
  }
  for (const auto subtree : subtrees_of(tree, fan_out)) place.children.push_back(subtree.front());
  return place;
}

}  // namespace landfall::collectives
