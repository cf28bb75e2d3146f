#include <numeric>
#include <random>

#include "store/relay/swarm.hpp"
#include "tests/store/stores.hpp"

namespace landfall::test {
namespace {

constexpr BlockKey key = 7;

TEST(Relays, CarryMostOfAPopularBlock) {
  constexpr Rank size = 12;
  constexpr std::size_t bytes = 16 * mib;
  Stores stores(size);
  std::deque<Get> gets;
  for (Rank rank = 1; rank < size; ++rank) gets.emplace_back(stores[rank], 0, key);
  EXPECT_TRUE(eventually([&] { return inspect(stores[0]).waiting_gets == size - 1; }));
  publish(stores[0], key, pattern(bytes));
  for (Get& get : gets) EXPECT_TRUE(get.holds(bytes));
  std::uint64_t relayed = 0;
  for (Rank rank = 1; rank < size; ++rank) relayed += inspect(stores[rank]).bytes_from_relays;
  EXPECT_GT(relayed, (size - 1) * bytes / 2);
}

TEST(Relays, PassOnNoDamageFromTheirOwnMemory) {
  Stores stores(3);
  publish(stores[0], key, pattern(4 * mib));
  Get damaged(stores[1], 0, key);
  ASSERT_TRUE(damaged.holds(4 * mib));
  for (std::size_t at = 0; at < 4 * mib; at += 64 * kib)
    const_cast<std::byte&>(damaged.block().data()[at]) ^= std::byte{1};
  EXPECT_TRUE(Get(stores[2], 0, key).holds(4 * mib));
  EXPECT_GT(inspect(stores[2]).failed_relays, 0);
}

TEST(Relays, ThatHaveDroppedTheBlockFailNoGet) {
  Stores stores(4);
  publish(stores[0], key, pattern(4 * mib));
  for (const Rank rank : {1, 2}) EXPECT_TRUE(Get(stores[rank], 0, key).holds(4 * mib));
  stores.destroy(1);
  stores.nodes[2].close();
  EXPECT_TRUE(Get(stores[3], 0, key).holds(4 * mib));
  EXPECT_EQ(inspect(stores[3]).bytes_from_owners, 4 * mib);
}

TEST(Chunking, CoversEachByteOnceInEqualParts) {
  for (const std::size_t size :
       {0 * kib, 1 * kib, 100 * kib + 1, 512 * kib - 1, 3 * mib + 5, 40 * mib + 1, 130 * mib + 7}) {
    const Bytes block(size);
    for (const bool is_cached : {true, false}) {
      const unsigned count = store::chunk_count(size, is_cached);
      const std::byte* next = block.data();
      store::for_each_chunk(store::all_chunks(count), [&](unsigned index) {
        const std::span chunk = store::chunk_of(std::span(block), index, is_cached);
        EXPECT_EQ(std::exchange(next, chunk.data() + chunk.size()), chunk.data());
        EXPECT_LE(chunk.size(), size / count + 1);
      });
      EXPECT_EQ(next, block.data() + size);
    }
  }
}

constexpr unsigned chunks = 128;

/// Spreads a block from rank 0, and counts the chunks that each rank sends. Transfers
/// end in the order in which they began. A chunk that stays within a host is not counted.
std::vector<unsigned> chunks_sent_by(Rank size, Rank ranks_on_a_host) {
  const auto host_of = [&](Rank rank) { return (rank + ranks_on_a_host - 1) / ranks_on_a_host; };
  store::Swarm swarm(0, chunks * mib);
  for (Rank rank = 1; rank < size; ++rank) swarm.add(rank, {.host = host_of(rank)});
  for (unsigned chunk = 0; chunk < chunks; ++chunk) swarm.note_checksum(chunk);
  std::vector<unsigned> sent(size);
  for (std::deque<store::Swarm::Transfer> under_way;; under_way.pop_front()) {
    std::ranges::copy(swarm.plan(/*owner_has_other_work=*/true), std::back_inserter(under_way));
    if (under_way.empty()) break;
    const store::Swarm::Transfer& next = under_way.front();
    swarm.end_transfer(next.receiver, next.chunk, /*has_arrived=*/true);
    if (host_of(next.feeder) != host_of(next.receiver)) ++sent[next.feeder];
  }
  for (Rank rank = 1; rank < size; ++rank) EXPECT_TRUE(swarm.is_whole(rank));
  return sent;
}

TEST(Swarm, HasABusyOwnerSendOneCopyAndNoRelayMuchMore) {
  for (const Rank size : {2, 3, 8, 16, 64, 512}) {
    const std::vector<unsigned> sent = chunks_sent_by(size, 1);
    EXPECT_EQ(sent[0], chunks) << size;
    EXPECT_LE(std::ranges::max(sent), chunks * 3 / 2) << size;
  }
}

TEST(Swarm, BringsABlockIntoEachRackAboutOnce) {
  for (const auto& [size, racks] : {std::pair(16U, 2U), {64, 4}, {512, 16}}) {
    for (const bool is_cached : {true, false}) {
      store::Swarm swarm(0, chunks * mib, is_cached);
      for (Rank rank = 1; rank < size; ++rank) swarm.add(rank, {rank % racks, rank});
      for (unsigned chunk = 0; chunk < chunks; ++chunk) swarm.note_checksum(chunk);
      std::vector<unsigned> entered(racks);
      std::size_t arrived = 0;
      for (std::deque<store::Swarm::Transfer> under_way;; under_way.pop_front(), ++arrived) {
        do {
          std::ranges::copy(swarm.plan(false), std::back_inserter(under_way));
        } while (!swarm.dismiss().empty());
        if (under_way.empty()) break;
        const store::Swarm::Transfer& next = under_way.front();
        swarm.end_transfer(next.receiver, next.chunk, /*has_arrived=*/true);
        if (next.feeder % racks != next.receiver % racks) ++entered[next.receiver % racks];
      }
      EXPECT_EQ(arrived, (size - 1) * chunks);
      EXPECT_LE(std::ranges::max(entered), chunks * 5 / 4) << size << ' ' << is_cached;
    }
  }
}

TEST(Swarm, HasEachRankOfASmallMulticastSendItsShareAndThenGo) {
  constexpr unsigned count = 4;
  for (const Rank size : {2, 3, 12, 64}) {
    store::Swarm swarm(0, 384 * kib, /*is_cached=*/false);
    for (Rank rank = 1; rank < size; ++rank) swarm.add(rank, {.host = rank});
    for (unsigned chunk = 0; chunk < count; ++chunk) swarm.note_checksum(chunk);
    std::vector<unsigned> sent(size);
    std::vector<unsigned> received(size);
    for (std::deque<store::Swarm::Transfer> under_way; swarm.size() > 0;) {
      std::ranges::copy(swarm.plan(/*owner_has_other_work=*/false), std::back_inserter(under_way));
      const std::vector<Rank> dismissed = swarm.dismiss();
      for (const Rank rank : dismissed) EXPECT_EQ(received[rank], count);
      if (!dismissed.empty()) continue;
      ASSERT_FALSE(under_way.empty()) << size;
      const store::Swarm::Transfer& next = under_way.front();
      swarm.end_transfer(next.receiver, next.chunk, /*has_arrived=*/true);
      ++sent[next.feeder];
      ++received[next.receiver];
      under_way.pop_front();
    }
    EXPECT_LE(std::ranges::max(sent), count * 3 / 2) << size;
  }
}

/// Members join, and transfers end, in any order. In some runs no checksum is ever known.
TEST(Swarm, HasATransferUnderWayWhileAnyMemberWantsAChunk) {
  for (unsigned seed = 0; seed < 1000; ++seed) {
    std::mt19937 random(seed);
    const unsigned hosts = 1 + random() % 24;
    const auto site_of = [&](std::uint32_t host) {
      return detail::Site{host % (1 + seed % 3), host};
    };
    const std::size_t bytes = (32 * kib) << (random() % 8);
    store::Swarm swarm(0, bytes, /*is_cached=*/false);
    for (unsigned chunk = 0; seed < 900 && chunk < store::chunk_count(bytes, false); ++chunk)
      swarm.note_checksum(chunk);
    if (seed >= 900) swarm.write_off_transfers();  // As the owner does after half a second.
    std::vector<store::Swarm::Transfer> under_way;
    for (Rank to_join = 1 + random() % 40; to_join > 0 || swarm.size() > 0;) {
      if (to_join > 0 && (under_way.empty() || random() % 2 == 0)) {
        swarm.add(to_join--, site_of(random() % hosts));
      } else {
        std::swap(under_way[random() % under_way.size()], under_way.back());
        swarm.end_transfer(under_way.back().receiver, under_way.back().chunk, true);
        under_way.pop_back();
      }
      do {
        std::ranges::copy(swarm.plan(random() % 2 == 0), std::back_inserter(under_way));
      } while (!swarm.dismiss().empty());
      ASSERT_EQ(under_way.empty(), swarm.size() == 0) << "seed " << seed;
    }
  }
}

/// Ranks 1 to `holders` have the whole block, and the next has just joined.
store::Swarm swarm_with_holders(std::size_t bytes, Rank holders, bool share_a_host) {
  store::Swarm swarm(0, bytes);
  for (unsigned chunk = 0; chunk < store::chunk_count(bytes, true); ++chunk)
    swarm.note_checksum(chunk);
  for (Rank rank = 1; rank <= holders + 1; ++rank) {
    swarm.add(rank, {.host = share_a_host ? 0 : rank});
    while (rank <= holders && !swarm.is_whole(rank)) {
      for (const auto& transfer : swarm.plan(false)) swarm.end_transfer(rank, transfer.chunk, true);
    }
  }
  return swarm;
}

TEST(Swarm, HasAnIdleOwnerSendBesideASlowHolder) {
  EXPECT_THAT(swarm_with_holders(16 * mib, 1, false).plan(/*owner_has_other_work=*/false),
              testing::Contains(testing::Field(&store::Swarm::Transfer::feeder, 0)));
}

TEST(Swarm, HasTheOwnerSendAChunkThatARelayHasFailedToBring) {
  constexpr Rank holders = 10;
  store::Swarm swarm = swarm_with_holders(256 * kib, holders, true);
  ASSERT_NE(swarm.plan(/*owner_has_other_work=*/true).at(0).feeder, 0);
  swarm.end_transfer(holders + 1, 0, /*has_arrived=*/false);
  EXPECT_EQ(swarm.plan(/*owner_has_other_work=*/true).at(0).feeder, 0);
}

TEST(Swarm, LetsNoRankWaitForOneThatHasFallenFarBehind) {
  constexpr Rank slow = 2;
  store::Swarm swarm(0, 16 * mib);
  for (const Rank rank : {Rank{1}, slow}) swarm.add(rank, {.host = rank});
  for (unsigned chunk = 0; chunk < 64; ++chunk) swarm.note_checksum(chunk);
  std::optional<unsigned> slow_chunk;
  for (int turn = 0; turn < 8; ++turn) {
    for (const auto& transfer : swarm.plan(/*owner_has_other_work=*/true)) {
      if (transfer.receiver != slow) swarm.end_transfer(transfer.receiver, transfer.chunk, true);
      if (transfer.receiver == slow && transfer.feeder == 0) slow_chunk = transfer.chunk;
    }
  }
  swarm.end_transfer(slow, slow_chunk.value(), /*has_arrived=*/true);
  for (const auto& transfer : swarm.plan(/*owner_has_other_work=*/true))
    EXPECT_NE(transfer.feeder, slow);
}

TEST(Swarm, DoublesALoneMembersChunksInEachRoundTripAndStillServesANewcomer) {
  store::Swarm swarm(0, 16 * mib);
  swarm.add(1, {.host = 1});
  for (const std::size_t expected : {3, 6, 12}) {
    const auto transfers = swarm.plan(/*owner_has_other_work=*/false);
    EXPECT_EQ(transfers.size(), expected);
    for (const auto& transfer : transfers) swarm.end_transfer(1, transfer.chunk, true);
  }
  EXPECT_EQ(swarm.plan(/*owner_has_other_work=*/false).size(), 24);
  swarm.add(2, {.host = 2});
  EXPECT_THAT(swarm.plan(/*owner_has_other_work=*/false),
              testing::Contains(testing::Field(&store::Swarm::Transfer::receiver, 2)).Times(3));
}

TEST(Swarm, BringsABlockToEachHostAboutOnce) {
  constexpr unsigned hosts = 8;
  const std::vector<unsigned> sent = chunks_sent_by(1 + 4 * hosts, 4);
  EXPECT_LE(std::accumulate(sent.begin(), sent.end(), 0U), hosts * chunks * 3 / 2);
}

}  // namespace
}  // namespace landfall::test
