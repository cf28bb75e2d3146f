#include <gmock/gmock.h>

#include <map>
#include <numeric>

#include "collectives/relay_plan.hpp"
#include "collectives/tree.hpp"

namespace landfall::collectives {
namespace {

using testing::Each;
using testing::Le;
using testing::Pair;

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

TEST(Chunking, CoversEachByteOnce) {
  for (const std::size_t size : {0, 1, 131'072, 131'073, 3 << 17, (33 << 20) + 7}) {
    std::vector<std::uint8_t> covered(size);
    const Chunking chunking(size);
    for (std::size_t stripe = 0; stripe < stripe_count; ++stripe) {
      for (std::size_t index = 0; index < chunking.chunks_in(stripe); ++index) {
        for (auto& times : chunking.chunk(std::span(covered), stripe, index)) ++times;
      }
    }
    EXPECT_EQ(std::ranges::count(covered, 1), size);
  }
}

TEST(Chunking, GivesNoStripeOverHalfOfTheTile) {
  for (const std::size_t size : {2, 128 << 10, 384 << 10, 640 << 10, (33 << 20) + 7}) {
    std::vector<std::uint8_t> tile(size);
    const Chunking chunking(size);
    for (std::size_t stripe = 0; stripe < stripe_count; ++stripe) {
      std::size_t bytes = 0;
      for (std::size_t index = 0; index < chunking.chunks_in(stripe); ++index) {
        bytes += chunking.chunk(std::span(tile), stripe, index).size();
      }
      EXPECT_LE(bytes, (size + 1) / 2) << size;
    }
  }
}

TEST(RelayPlan, KeepsLinksLightAndTreesShallow) {
  RelayPlan plan(0);
  std::map<Rank, int> stripes_sent;
  std::array<std::map<Rank, int>, stripe_count> depth;
  for (Rank rank = 1; rank < 1000; ++rank) {
    const Feeders feeders = plan.add(rank);
    for (std::size_t stripe = 0; stripe < stripe_count; ++stripe) {
      ASSERT_LT(feeders[stripe], rank);
      ++stripes_sent[feeders[stripe]];
      depth[stripe][rank] = depth[stripe][feeders[stripe]] + 1;
    }
  }
  EXPECT_THAT(stripes_sent, Each(Pair(testing::_, Le(3))));
  EXPECT_THAT(depth, Each(Each(Pair(testing::_, Le(16)))));
}

TEST(RelayPlan, FallsBackOnTheRootOnceEarlierReceiversAreDone) {
  RelayPlan plan(7);
  for (const Rank rank : {1, 2, 3}) plan.add(rank);
  for (const Rank rank : {1, 2, 3}) plan.retire(rank);
  EXPECT_THAT(plan.add(4), Each(7));
}

}  // namespace
}  // namespace landfall::collectives
