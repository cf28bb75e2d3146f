#include "collectives/tree.hpp"

#include <algorithm>

namespace landfall::collectives {

std::vector<Group> cut(Group group, std::size_t count) {
  std::vector<Group> parts;
  for (std::size_t part = 0, first = group.first; part < count; ++part) {
    parts.push_back({first, (group.size + count - 1 - part) / count});
    first = parts.back().end();
  }
  return parts;
}

TreePlace place_in_tree(Group tree, std::size_t self, std::size_t fan_out) {
  TreePlace place;
  while (true) {
    place.children = cut({tree.first + 1, tree.size - 1}, std::min(fan_out, tree.size - 1));
    if (tree.first == self) return place;
    place.parent = tree.first;
    tree = *std::ranges::find_if(place.children, [&](Group each) { return each.contains(self); });
  }
}

}  // namespace landfall::collectives
