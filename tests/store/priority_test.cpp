#include "tests/collectives/posts.hpp"
#include "tests/store/stores.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

constexpr BlockKey wanted = 0;
constexpr BlockKey routine_blocks = 12;
constexpr std::size_t size = 2 * mib + 64 * kib;

class AnUrgentGetOnRank : public testing::TestWithParam<Rank> {};
INSTANTIATE_TEST_SUITE_P(, AnUrgentGetOnRank, testing::Values(1, 2));

// Rank 1 has prefetched the block, so its first chunks already wait behind the routine ones.
TEST_P(AnUrgentGetOnRank, DoesNotWaitWithAPrefetchOfItsBlock) {
  Scenario job({.ranks = 3, .own_networks = true, .link_bits_per_second = 50'000'000});
  job.start([&](Node& node) {
    const Store store(node.channel(store_channel));
    if (node.rank() == 0) {
      for (BlockKey key = 0; key <= routine_blocks; ++key) publish(store, key, pattern(size));
      job.linger("published");
    }
    const auto arrived = [&] { return inspect(store).bytes_from_owners; };
    std::deque<Get> gets;
    if (node.rank() == 1) {
      job.await("published");
      for (BlockKey key = 1; key <= routine_blocks; ++key) gets.emplace_back(store, 0, key);
      EXPECT_TRUE(eventually([&] { return arrived() > 0; }));
      gets.emplace_back(store, 0, wanted, GetOptions{.priority = -1});
      EXPECT_TRUE(eventually([&, so_far = arrived()] { return arrived() > so_far + mib; }));
      job.mark("prefetching");
    }
    job.await("prefetching");
    const std::uint64_t before = arrived();
    if (node.rank() == GetParam()) {
      EXPECT_TRUE(Get(store, 0, wanted, {.priority = 1}).holds(size));
      job.mark("done");
    }
    job.await("done");
    EXPECT_LT(arrived() - before, routine_blocks * size / 2);
    job.linger("checked");
  });
  job.await("checked", 2);
  job.kill({0, 1, 2});
}

class ASmallSendBehind : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(, ASmallSendBehind, testing::Values("get", "multicast"));

// The block's chunks are as large as the message, and by then many of them are on their way.
TEST_P(ASmallSendBehind, PassesTheChunksOfALargeBlock) {
  constexpr std::size_t chunk = 256 * kib;
  constexpr std::size_t large = 64 * chunk;
  Scenario job({.ranks = 2, .own_networks = true, .link_bits_per_second = 50'000'000});
  job.start([&](Node& node) {
    const Store store(node.channel(store_channel));
    Collectives group(node.channel(store_channel));
    const bool gets = GetParam() == "get";
    if (node.rank() == 0) {
      gets ? publish(store, wanted, pattern(large)) : multicast(group, 1, 0, pattern(large));
      job.await("under way");
      send(node, 1, 0, pattern(chunk));
      job.linger("sent");
    }
    std::optional<Get> get;
    if (gets) get.emplace(store, 0, wanted);
    if (!gets) receive_multicast(group, 0, 1, 0, large);
    const auto arrived = [&] { return inspect(store).bytes_from_owners / chunk; };
    EXPECT_TRUE(eventually([&] { return arrived() >= 20; }));
    const Transfer small = receive(node, 0, 0, chunk);
    job.mark("under way");
    const std::uint64_t before = arrived();
    EXPECT_TRUE(small.holds(chunk));
    EXPECT_LT(arrived() - before, 8);
    job.linger("checked");
  });
  job.await("checked");
  job.kill({0, 1});
}

}  // namespace
}  // namespace landfall::test
