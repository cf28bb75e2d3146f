#include <sys/mman.h>

#include "tests/collectives/posts.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

using testing::HasSubstr;

constexpr Tag tag = 5;
const Sources everyone = Sources::any();

class MulticastOf : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Sizes, MulticastOf,
                         testing::Values(0, 1, 128 * kib, 128 * kib + 1, 3 * mib + 5, 33 * mib));

TEST_P(MulticastOf, ReachesItsReceiversAndNobodyElse) {
  const std::size_t size = GetParam();
  Nodes nodes(9, {}, 2);
  const Sources receivers = Sources::of({0, 1, 2, 4, 6, 7, 8});
  std::vector<Transfer> received;
  for (const Rank rank : receivers.ranks()) {
    received.push_back(
        receive_multicast(nodes[rank].collectives(), 3, receivers, tag, size + rank));
  }
  EXPECT_THAT(multicast(nodes[3].collectives(), receivers, tag, pattern(size)).wait(), Succeeded());
  for (const Transfer& tile : received) {
    EXPECT_TRUE(tile.holds(size));
    EXPECT_EQ(tile.wait().peer, 3);
    EXPECT_EQ(tile.wait().tag, tag);
  }
  for (const auto& peer : inspect(nodes[5]).peers) EXPECT_EQ(peer.counters.messages_received, 0);
}

TEST(Multicast, ToAnyRankMeansTheMembersOfItsGroup) {
  Nodes nodes(3);
  const Sources members = Sources::of({0, 2});
  Collectives root(nodes[0].channel(1), members);
  Collectives other(nodes[2].channel(1), members);
  nodes[1].close();
  const Transfer received = receive_multicast(other, 0, everyone, tag, mib);
  EXPECT_THAT(multicast(root, everyone, tag, pattern(mib)).wait(), Succeeded());
  EXPECT_TRUE(received.holds(mib));
}

TEST(Multicast, SparesTheRootsLink) {
  constexpr Rank size = 12;
  constexpr std::size_t tile_bytes = 24 * mib;
  // The links are slow, so that no receiver is done before the last has begun.
  Scenario job({.ranks = size, .own_networks = true, .link_bits_per_second = 50'000'000});
  job.start([&](Node& node) {
    job.meet("joined", size);
    if (node.rank() != 0) {
      EXPECT_TRUE(
          receive_multicast(node.collectives(), 0, everyone, tag, tile_bytes).holds(tile_bytes));
      return;
    }
    ASSERT_THAT(multicast(node.collectives(), everyone, tag, pattern(tile_bytes)).wait(),
                Succeeded());
    std::uint64_t bytes_sent = 0;
    for (const auto& peer : inspect(node).peers) bytes_sent += peer.counters.bytes_sent;
    EXPECT_LT(bytes_sent, tile_bytes * 3 / 2);
  });
}

TEST(Multicast, SparesEveryLinkWithASmallTileToo) {
  constexpr Rank size = 12;
  constexpr std::size_t tile_bytes = 480 * kib;
  // The links are slow, so that no receiver is done before the last has begun.
  Scenario job({.ranks = size, .own_networks = true, .link_bits_per_second = 8'000'000});
  job.start([&](Node& node) {
    Collectives& group = node.collectives();
    if (node.rank() == 0) {
      job.meet("posted", size);
      ASSERT_THAT(multicast(group, everyone, tag, pattern(tile_bytes)).wait(), Succeeded());
    } else {
      const Transfer received = receive_multicast(group, 0, everyone, tag, tile_bytes);
      job.meet("posted", size);
      EXPECT_TRUE(received.holds(tile_bytes));
    }
    std::uint64_t bytes_sent = 0;
    for (const auto& peer : inspect(node).peers) bytes_sent += peer.counters.bytes_sent;
    // The root stands in for any relay that a busy host holds up. With no relays it would send 11.
    EXPECT_LT(bytes_sent, node.rank() == 0 ? 6 * tile_bytes : tile_bytes * 31 / 20);
  });
}

TEST(Multicast, GoesAroundALateReceiverAndOnlyTheRootWaitsForIt) {
  constexpr std::size_t size = 4 * mib;
  constexpr Rank late = 1;
  Nodes nodes(6);
  const Transfer sent = multicast(nodes[0].collectives(), everyone, tag, pattern(size));
  std::vector<Transfer> received;
  for (Rank rank = 2; rank < 6; ++rank) {
    received.push_back(receive_multicast(nodes[rank].collectives(), 0, everyone, tag, size));
  }
  for (const Transfer& tile : received) EXPECT_TRUE(tile.holds(size));
  for (Rank rank = 2; rank < 6; ++rank) nodes[rank].close();

  EXPECT_TRUE(sent.stays_pending());
  EXPECT_EQ(inspect(nodes[late]).early_bytes_peak, 0);
  EXPECT_TRUE(receive_multicast(nodes[late].collectives(), 0, everyone, tag, size).holds(size));
  EXPECT_THAT(sent.wait(), Succeeded());
}

TEST(Multicast, KeepsRootsAndTagsApartAndMatchesOneTagInOrder) {
  constexpr Rank size = 5;
  constexpr std::size_t bytes = 300 * kib;
  Nodes nodes(
      size, [](Options& options) { options.early_budget_bytes = 128 * kib; }, 3);
  std::vector<std::pair<Transfer, std::uint64_t>> posted;
  for (Rank rank = 0; rank < size; ++rank) {
    for (std::uint64_t seed = 0; seed < 6 * size; ++seed) {
      Collectives& group = nodes[rank].collectives();
      const Rank root = seed % size;
      const Tag shared_tag = seed % 2 == 0 ? 0 : max_multicast_tag;
      posted.emplace_back(rank == root
                              ? multicast(group, everyone, shared_tag, pattern(bytes, seed))
                              : receive_multicast(group, root, everyone, shared_tag, bytes),
                          seed);
    }
  }
  for (const auto& [tile, seed] : posted) EXPECT_TRUE(tile.holds(bytes, seed));
}

TEST(Multicast, ToNobodyCompletes) {
  Nodes nodes(2);
  for (const Sources& nobody : {Sources::of({}), Sources(0)}) {
    EXPECT_THAT(multicast(nodes[0].collectives(), nobody, tag, pattern(9)).wait(), Succeeded());
  }
}

TEST(Multicast, IntoASmallBufferFailsBothEndsWithBothSizes) {
  Nodes nodes(2);
  const Transfer received = receive_multicast(nodes[1].collectives(), 0, 1, tag, 99);
  EXPECT_THAT(multicast(nodes[0].collectives(), 1, tag, pattern(100)).wait(),
              FailedWith(ErrorCode::too_large));
  EXPECT_THAT(received.wait().error.message, HasSubstr("100 bytes, but rank 1 has room for 99"));
  EXPECT_EQ(received.buffer(), Bytes(99));
}

TEST(Multicast, WithAnExactSizeTakesOnlyATileThatFillsTheBuffer) {
  Nodes nodes(2);
  Bytes buffer(100);
  const Completions received;
  nodes[1].collectives().receive_multicast(0, 1, tag, buffer, received, {.exact_size = true});
  EXPECT_THAT(multicast(nodes[0].collectives(), 1, tag, pattern(100)).wait(), Succeeded());
  EXPECT_THAT(received.next(), Succeeded());
  nodes[1].collectives().receive_multicast(0, 1, tag, buffer, received, {.exact_size = true});
  EXPECT_THAT(multicast(nodes[0].collectives(), 1, tag, pattern(99)).wait(),
              FailedWith(ErrorCode::invalid_argument));
  EXPECT_THAT(received.next().error.message, HasSubstr("99 bytes, but rank 1 needs exactly 100"));
}

TEST(Multicast, RefusesTheOptionsThatItCannotHeed) {
  for (const PostOptions& options :
       {PostOptions{.header = 7}, PostOptions{.buffer_follows = true}}) {
    Nodes nodes(1);
    const Completions done;
    nodes[0].collectives().multicast(0, tag, {}, done, options);
    EXPECT_THAT(done.next(), FailedWith(ErrorCode::invalid_argument));
  }
}

TEST(Multicast, FailsWhenAReceiverLeavesWithoutPosting) {
  Nodes nodes(3);
  const Transfer sent = multicast(nodes[0].collectives(), everyone, tag, pattern(mib));
  nodes[2].close();
  EXPECT_THAT(sent.wait(), FailedWith(ErrorCode::peer_left));
  EXPECT_THAT(receive_multicast(nodes[1].collectives(), 0, everyone, tag, mib).wait(),
              FailedWith(ErrorCode::revoked));
}

TEST(Multicast, ThatSucceedsCountsNoFailure) {
  Nodes nodes(2);
  const Transfer received = receive_multicast(nodes[1].collectives(), 0, 1, tag, 9);
  EXPECT_THAT(multicast(nodes[0].collectives(), 1, tag, pattern(9)).wait(), Succeeded());
  EXPECT_TRUE(received.holds(9));
  for (const Rank rank : {0, 1}) {
    for (const auto& peer : inspect(nodes[rank]).peers) EXPECT_EQ(peer.counters.failures, 0);
  }
}

TEST(Multicast, IntoAReadOnlyBufferFails) {
  Nodes nodes(2);
  ChannelId channel = 0;
  for (const std::size_t size : {mib, 8 * mib + 5}) {
    void* const pages = mmap(nullptr, size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    Collectives root(nodes[0].channel(++channel));
    const Completions received;
    Collectives(nodes[1].channel(channel)).receive_multicast(0, 1, tag, {pages, size}, received);
    EXPECT_THAT(multicast(root, 1, tag, pattern(size)).wait(),
                FailedOrRevokedWith(ErrorCode::invalid_argument));
    EXPECT_THAT(received.next().error.message, HasSubstr("cannot be written"));
    munmap(pages, size);
  }
}

TEST(Multicast, RefusesBadArguments) {
  Nodes nodes(2);
  ChannelId channel = 0;
  const auto fresh = [&] { return std::make_unique<Collectives>(nodes[0].channel(++channel)); };
  for (const Transfer& refused :
       {multicast(*fresh(), 1, max_multicast_tag + 1, {}),
        multicast(*fresh(), Sources::of({1, 2}), tag, {}),
        receive_multicast(*fresh(), 1, 0, max_multicast_tag + 1, 0),
        receive_multicast(*fresh(), 0, everyone, tag, 0), receive_multicast(*fresh(), 1, 1, tag, 0),
        receive_multicast(*fresh(), 2, everyone, tag, 0)}) {
    EXPECT_THAT(refused.wait(), FailedWith(ErrorCode::invalid_argument));
  }
}

}  // namespace
}  // namespace landfall::test
