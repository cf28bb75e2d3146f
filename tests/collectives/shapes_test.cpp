#include <gmock/gmock.h>

#include <numeric>

#include "collectives/tree.hpp"

namespace landfall::collectives {
namespace {

/// Appends the subtree of `rank`, each member before its children, and returns its height.
std::size_t walk(const std::vector<Rank>& members, Rank rank, std::size_t fan_out,
                 std::vector<Rank>& visited) {
  visited.push_back(rank);
  const TreePlace place = place_in_tree(members, rank, fan_out);
  EXPECT_LE(place.children.size(), fan_out);
  std::size_t height = 0;
  for (const Rank child : place.children) {
    EXPECT_EQ(place_in_tree(members, child, fan_out).parent, rank);
    height = std::max(height, 1 + walk(members, child, fan_out, visited));
  }
  return height;
}

TEST(Tree, VisitsEveryMemberOnceInRankOrder) {
  std::vector<Rank> members;
  for (Rank rank = 5; rank < 400; rank += 3) {
    members.push_back(rank);
    for (const std::size_t fan_out : {2, 10}) {
      std::vector<Rank> visited;
      walk(members, members.front(), fan_out, visited);
      ASSERT_EQ(visited, members);
    }
  }
}

TEST(Tree, ReachesAThousandMembersInThreeHops) {
  std::vector<Rank> members(1000);
  std::iota(members.begin(), members.end(), 0);
  std::vector<Rank> visited;
  EXPECT_EQ(walk(members, 0, 10, visited), 3);
}

}  // namespace
}  // namespace landfall::collectives
