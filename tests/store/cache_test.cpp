#include "tests/store/stores.hpp"

namespace landfall::test {
namespace {

using testing::HasSubstr;

/// Rank 0 owns the blocks, and rank 1 has room for two of them.
class CacheOfTwo : public testing::TestWithParam<std::size_t> {
 protected:
  CacheOfTwo() {
    for (BlockKey key = 0; key < 20; ++key) publish(stores[0], key, pattern(size, key));
  }

  bool are_waiting_for_room(std::uint64_t gets) {
    return eventually([&] { return inspect(stores[1]).gets_without_room == gets; });
  }

  const std::size_t size = GetParam();
  Stores stores{2, {.cache_bytes = 2 * size}};
};
INSTANTIATE_TEST_SUITE_P(Sizes, CacheOfTwo, testing::Values(4 * kib, mib));

TEST_P(CacheOfTwo, MakesGetsWaitInOrderOfPriorityAndDropsNoPinnedBlock) {
  Get first(stores[1], 0, 0);
  Get second(stores[1], 0, 1);
  EXPECT_TRUE(first.holds(size, 0) && second.holds(size, 1));
  Get routine(stores[1], 0, 2);
  Get urgent(stores[1], 0, 3, {.priority = 1});
  Get sharing(stores[1], 0, 3, {.priority = -1});
  EXPECT_TRUE(are_waiting_for_room(3));
  EXPECT_TRUE(Get(stores[1], 0, 1).holds(size, 1));

  first.block() = {};
  EXPECT_TRUE(urgent.holds(size, 3) && sharing.holds(size, 3));
  EXPECT_TRUE(routine.stays_pending());
  urgent.block() = sharing.block() = {};
  EXPECT_TRUE(routine.holds(size, 2));
  EXPECT_TRUE(second.holds(size, 1));
}

TEST_P(CacheOfTwo, ServesTasksThatEachNeedAllOfIt) {
  constexpr BlockKey tasks = 40;
  const Inbox<bool> results;
  for (BlockKey task = 0; task < tasks; ++task) {
    const std::array keys{task % 20, task * 7 % 20};
    stores[1].get_all({{0, keys[0]}, {0, keys[1]}},
                      [results, keys](const Completion& done, const std::vector<Pinned>& blocks) {
                        results(done.ok() && is_pattern(blocks[0].as<std::byte>(), keys[0]) &&
                                is_pattern(blocks[1].as<std::byte>(), keys[1]));
                      });
  }
  for (BlockKey task = 0; task < tasks; ++task) {
    EXPECT_TRUE(results.next());
    EXPECT_LE(inspect(stores[1]).cached_bytes, 2 * size);
  }
}

TEST_P(CacheOfTwo, GivesNoRoomToATaskWithAnUnpublishedInput) {
  Get incomplete(stores[1], {{0, 0}, {1, 0}});
  EXPECT_TRUE(incomplete.stays_pending());
  EXPECT_TRUE(Get(stores[1], {{0, 1}, {0, 2}}).holds(size, 2, 1));
  publish(stores[1], 0, pattern(10, 5));
  EXPECT_TRUE(incomplete.holds(size, 0, 0) && incomplete.holds(10, 5, 1));
}

TEST_P(CacheOfTwo, RefusesWhatCouldNeverFit) {
  Get get(stores[1], {{0, 0}, {0, 1}, {0, 2}});
  EXPECT_THAT(get.wait(), FailedWith(ErrorCode::too_large));
  EXPECT_THAT(get.wait().error.message, HasSubstr("cache_bytes is " + std::to_string(2 * size)));
}

TEST_P(CacheOfTwo, GivesTheNextBlockToAGetWhoseBlockWasWithdrawnWhileItWaited) {
  Get held(stores[1], {{0, 0}, {0, 1}});
  EXPECT_TRUE(held.holds(size));
  Get waiting(stores[1], 0, 2);
  EXPECT_TRUE(are_waiting_for_room(1));
  stores[0].withdraw(2);
  EXPECT_EQ(inspect(stores[0]).published_blocks, 19);
  held.block() = {};
  EXPECT_TRUE(waiting.stays_pending());
  publish(stores[0], 2, pattern(size, 99));
  EXPECT_TRUE(waiting.holds(size, 99));
}

TEST(Cache, KeepsNoMoreUnpinnedThanItIsAllowed) {
  Stores stores(2, {.unpinned_bytes = mib});
  for (BlockKey key = 0; key < 3; ++key) publish(stores[0], key, pattern(mib));
  EXPECT_TRUE(Get(stores[1], {{0, 0}, {0, 1}, {0, 2}}).holds(mib));
  EXPECT_TRUE(eventually([&] { return inspect(stores[1]).cached_bytes == mib; }));
}

}  // namespace
}  // namespace landfall::test
