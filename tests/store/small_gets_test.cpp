// What many small gets cost in messages.

#include <sys/mman.h>

#include "tests/collectives/posts.hpp"
#include "tests/store/stores.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

constexpr BlockKey count = 1000;

std::vector<BlockName> names_up_to(BlockKey end) {
  std::vector<BlockName> names;
  for (BlockKey key = 0; key < end; ++key) names.push_back({0, key});
  return names;
}

std::uint64_t messages_from(const Node& node, Rank peer) {
  return inspect(node).peers[peer].counters.messages_received;
}

TEST(SmallGets, ShareTheirMessages) {
  Stores stores(2);
  for (BlockKey key = 0; key < count; ++key) publish(stores[0], key, pattern(100, key));
  ASSERT_EQ(inspect(stores[0]).published_blocks, count);
  Get all(stores[1], names_up_to(count));
  for (BlockKey key = 0; key < count; ++key) ASSERT_TRUE(all.holds(100, key, key));
  EXPECT_LT(messages_from(stores.nodes[0], 1), count / 20);
  EXPECT_LT(messages_from(stores.nodes[1], 0), count / 20);
}

TEST(SmallGets, TakeOneMessageEachWayEvenIfNoUnpinnedBlockIsKept) {
  Stores stores(2, {.unpinned_bytes = 0});
  publish(stores[0], 0, pattern(8 * kib));
  EXPECT_TRUE(Get(stores[1], 0, 0).holds(8 * kib));
  EXPECT_EQ(messages_from(stores.nodes[0], 1), 1);
  EXPECT_EQ(messages_from(stores.nodes[1], 0), 1);
  EXPECT_TRUE(eventually([&] { return inspect(stores[1]).cached_bytes == 0; }));
}

TEST(SmallGets, BlameOnlyTheBadBlockOfThoseThatAreAnsweredTogether) {
  Stores stores(2);
  void* const page = mmap(nullptr, 4 * kib, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const Completions released;
  publish(stores[0], 0, pattern(100));
  stores[0].publish(1, {page, 100}, released);
  publish(stores[0], 2, pattern(100, 2));
  ASSERT_EQ(inspect(stores[0]).published_blocks, 3);
  Get all(stores[1], names_up_to(3));
  EXPECT_THAT(all.wait(), FailedWith(ErrorCode::invalid_argument));
  EXPECT_EQ(all.wait().tag, 1);
  stores[0].withdraw(1);
  EXPECT_THAT(released.next(), Succeeded());
  munmap(page, 4 * kib);
}

TEST(SmallGets, DoNotKeepABarrierWaiting) {
  Scenario job({.ranks = 2, .own_networks = true, .link_bits_per_second = 50'000'000});
  job.start([&](Node& node) {
    const Store store(node.channel(store_channel));
    std::atomic<BlockKey> arrived = 0;
    if (node.rank() == 0) {
      for (BlockKey key = 0; key < count; ++key) publish(store, key, pattern(4 * kib));
      job.await("under way");
    } else {
      for (BlockKey key = 0; key < count; ++key)
        store.get(0, key, [&](const Completion&, const Pinned&) { ++arrived; });
      EXPECT_TRUE(eventually([&] { return arrived > 50; }));
      job.mark("under way");
    }
    const BlockKey before = arrived;
    EXPECT_THAT(enter_barrier(node.collectives()).wait(), Succeeded());
    EXPECT_LT(arrived - before, count / 4);
    job.linger("checked");
  });
  job.await("checked", 2);
  job.kill({0, 1});
}

}  // namespace
}  // namespace landfall::test
