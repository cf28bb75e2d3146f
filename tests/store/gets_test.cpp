#include <sys/mman.h>

#include "landfall/coroutine.hpp"
#include "tests/store/stores.hpp"

namespace landfall::test {
namespace {

using testing::HasSubstr;

constexpr BlockKey key = 7;

class GetOf : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Sizes, GetOf, testing::Values(0, 4 * kib, 8 * kib, 3 * mib + 5, 33 * mib));

TEST(Gets, OfTooManyBlocksAreRefused) {
  Stores stores(2);
  const std::vector<BlockName> most(1U << 16, {0, key});
  std::vector<BlockName> too_many = most;
  too_many.push_back({0, key});
  EXPECT_THAT(Get(stores[1], too_many).wait(), FailedWith(ErrorCode::too_large));
  const Transfer block = publish(stores[0], key, pattern(16 * kib));
  EXPECT_TRUE(Get(stores[1], most).holds(16 * kib, 0, most.size() - 1));
  stores[0].withdraw(key);
}

TEST_P(GetOf, MayComeBeforeOrAfterThePublish) {
  Stores stores(3);
  Get early(stores[1], 0, key);
  EXPECT_TRUE(early.stays_pending());
  const Transfer block = publish(stores[0], key, pattern(GetParam()));
  EXPECT_TRUE(early.holds(GetParam()));
  EXPECT_EQ(early.wait().tag, key);
  EXPECT_EQ(early.wait().size, GetParam());
  EXPECT_TRUE(Get(stores[2], 0, key).holds(GetParam()));

  EXPECT_TRUE(block.stays_pending());
  stores[0].withdraw(key);
  EXPECT_THAT(block.wait(), Succeeded());
  EXPECT_TRUE(early.holds(GetParam()));
}

TEST_P(GetOf, NeverGivesTheOldBytesOfAKeyThatIsUsedAgain) {
  Stores stores(3);
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    publish(stores[0], key, pattern(GetParam(), seed));
    for (Rank rank = 0; rank < 3; ++rank)
      EXPECT_TRUE(Get(stores[rank], 0, key).holds(GetParam(), seed));
    stores[0].withdraw(key);
  }
  EXPECT_TRUE(Get(stores[1], 0, key).stays_pending());
}

TEST_P(GetOf, NeedsNoWorkerAtTheOwnerOrARelay) {
  Stores stores(3);
  publish(stores[0], key, pattern(GetParam()));
  EXPECT_TRUE(Get(stores[1], 0, key).holds(GetParam()));
  const Inbox<bool> go_on;
  for (const Rank rank : {0, 1}) stores.nodes.pool(rank).submit([go_on] { go_on.next(); });
  EXPECT_TRUE(Get(stores[2], 0, key).holds(GetParam()));
  go_on(true);
  go_on(true);
}

TEST(Gets, OfOneBlockShareOneTransferAndThenTheCache) {
  Stores stores(2);
  Get first(stores[1], 0, key);
  Get second(stores[1], 0, key);
  publish(stores[0], key, pattern(4 * mib));
  EXPECT_TRUE(first.holds(4 * mib));
  EXPECT_EQ(first.block().data(), second.block().data());
  first.block() = second.block() = {};
  EXPECT_TRUE(Get(stores[1], 0, key).holds(4 * mib));
  EXPECT_EQ(inspect(stores[1]).bytes_from_owners, 4 * mib);
}

TEST(Gets, OfAnOwnBlockPinTheOriginal) {
  Stores stores(1, {.cache_bytes = 0});
  const Transfer block = publish(stores[0], key, pattern(mib));
  Get get(stores[0], 0, key);
  EXPECT_EQ(get.block().data(), block.buffer().data());
  stores[0].withdraw(key);
  EXPECT_TRUE(block.stays_pending());
  get.block() = {};
  EXPECT_THAT(block.wait(), Succeeded());
}

TEST(Gets, CanBeCancelledOneByOne) {
  Stores stores(2);
  Get cancelled(stores[1], 0, key);
  Get kept(stores[1], 0, key);
  stores[1].cancel(cancelled.id());
  EXPECT_THAT(cancelled.wait(), UndeliveredWith(ErrorCode::cancelled));
  EXPECT_FALSE(cancelled.block());
  EXPECT_TRUE(eventually([&] { return inspect(stores[0]).waiting_gets == 1; }));
  publish(stores[0], key, pattern(mib));
  EXPECT_TRUE(kept.holds(mib));
}

TEST(Gets, ThatAreCancelledMidwayLeaveNothingBehind) {
  Stores stores(2);
  for (BlockKey each = 0; each < 20; ++each) {
    const Transfer block = publish(stores[0], each, pattern(8 * mib));
    Get get(stores[1], 0, each);
    std::this_thread::sleep_for(std::chrono::microseconds(100 * each));
    stores[1].cancel(get.id());
    EXPECT_TRUE(get.wait().error.code == ErrorCode::cancelled || get.holds(8 * mib));
    stores[0].withdraw(each);
    EXPECT_THAT(block.wait(), Succeeded());
  }
  EXPECT_TRUE(eventually([&] { return inspect(stores[1]).pinned_bytes == 0; }));
}

TEST(Gets, BeyondTheOwnersBudgetHoldUpNoOtherAndStillComplete) {
  constexpr BlockKey count = 200;
  Stores stores(2, {.waiting_gets = 10});
  std::deque<Get> early;
  for (BlockKey each = 0; each < count; ++each) early.emplace_back(stores[1], 0, each);
  publish(stores[0], count, pattern(100));
  EXPECT_TRUE(Get(stores[1], 0, count).holds(100));
  EXPECT_EQ(inspect(stores[0]).waiting_gets, 10);
  for (BlockKey each = count; each-- > 0;) {
    publish(stores[0], each, pattern(100, each));
    EXPECT_TRUE(early[each].holds(100, each));
  }
}

TEST(Gets, ThatWaitForLongAreExplainedInTheLog) {
  const Inbox<std::string> lines;
  Nodes nodes(2, [=](Options& options) {
    options.warn_after = std::chrono::milliseconds(700);
    options.log_level = LogLevel::warning;
    options.log_sink = [=](LogLevel, std::string_view line) { lines(std::string(line)); };
  });
  const Store owner(nodes[0].channel(store_channel));
  const Store store(nodes[1].channel(store_channel), {.cache_bytes = mib});
  Get first(store, 0, 1);
  EXPECT_THAT(lines.next(), testing::ContainsRegex("key 1 from rank 0.*has not published"));
  for (const BlockKey each : {1, 2}) publish(owner, each, pattern(mib));
  EXPECT_TRUE(first.holds(mib));
  const Get second(store, 0, 2);
  EXPECT_THAT(lines.next(), testing::ContainsRegex("key 2 from rank 0.*is pinned"));
}

TEST(Gets, DoNotHoldUpADrain) {
  Stores stores(2);
  const Get get(stores[1], 0, key);
  EXPECT_TRUE(get.stays_pending());
  for (const Rank rank : {0, 1}) EXPECT_THAT(drain(stores.nodes[rank]), Succeeded());
}

TEST(Gets, FailWhenTheOwnerLeavesEvenIfTheBlockIsCached) {
  Stores stores(2);
  const Transfer block = publish(stores[0], key, pattern(mib));
  EXPECT_TRUE(Get(stores[1], 0, key).holds(mib));
  Get waiting(stores[1], 0, key + 1);
  stores.nodes[0].close();
  EXPECT_THAT(block.wait(), FailedWith(ErrorCode::closed));
  EXPECT_EQ(waiting.wait().error.message,
            "get of key 8 from rank 0 failed: the peer closed its node");
  EXPECT_THAT(Get(stores[1], 0, key).wait(), UndeliveredWith(ErrorCode::peer_left));
}

TEST(Gets, FailOnAClosedNodeWhoseBlocksStayPinned) {
  Stores stores(2);
  publish(stores[0], key, pattern(mib));
  Get held(stores[1], 0, key);
  EXPECT_TRUE(held.holds(mib));
  Get waiting(stores[1], 0, key + 1);
  stores.nodes.destroy(1);
  EXPECT_THAT(waiting.wait(), FailedWith(ErrorCode::closed));
  EXPECT_THAT(Get(stores[1], 0, key).wait(), FailedWith(ErrorCode::closed));
  EXPECT_THAT(publish(stores[1], key, pattern(1)).wait(), FailedWith(ErrorCode::closed));
  stores.destroy(1);
  EXPECT_TRUE(held.holds(mib));
}

TEST(Gets, FailWhenTheChannelIsRevoked) {
  Stores stores(3);
  const Transfer block = publish(stores[0], key, pattern(mib));
  Get waiting(stores[1], 1, key);
  stores.nodes[2].channel(store_channel).revoke("NaN in shot 17");
  EXPECT_THAT(waiting.wait().error.message, HasSubstr("NaN in shot 17"));
  EXPECT_THAT(block.wait(), FailedWith(ErrorCode::revoked));
}

TEST(Gets, OfUnreadableMemoryFailWithTheCause) {
  Stores stores(3);
  for (const std::size_t size : {4 * kib, 4 * mib}) {
    void* const pages = mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    std::array gets{Get(stores[1], 0, size), Get(stores[2], 0, size)};
    const Completions released;
    stores[0].publish(size, {pages, size}, released);
    for (Get& get : gets) EXPECT_THAT(get.wait().error.message, HasSubstr("cannot be read"));
    stores[0].withdraw(size);
    EXPECT_THAT(released.next(), Succeeded());
    munmap(pages, size);
  }
}

Detached follow_a_name(const Store& store, Inbox<std::vector<Pinned>> found) {
  const auto [done, index] = co_await async_get(store, 0, key);
  const std::span names = index.as<BlockName>();
  const auto all = async_get_all(store, {names.begin(), names.end()});
  found((co_await all).second);
}

TEST(Gets, CanBeAwaited) {
  static constexpr std::array index{BlockName{1, key}};
  Stores stores(3);
  const Inbox<std::vector<Pinned>> found;
  follow_a_name(stores[2], found);
  stores[0].publish(key, index, {});
  publish(stores[1], key, pattern(mib));
  EXPECT_TRUE(is_pattern(found.next().at(0).as<std::byte>(), 0));
}

TEST(Store, RefusesBadArguments) {
  Stores stores(2);
  EXPECT_THAT(Get(stores[0], 2, key).wait().error.message, HasSubstr("no rank 2 in a job of 2"));
  publish(stores[0], key, pattern(10, 1));
  EXPECT_THAT(publish(stores[0], key, pattern(10, 2)).wait().error.message, HasSubstr("in use"));
  EXPECT_TRUE(Get(stores[1], 0, key).holds(10, 1));
  const Completions released;
  stores[0].publish(key + 1, {nullptr, 10}, released);
  EXPECT_THAT(released.next(), FailedWith(ErrorCode::invalid_argument));
  EXPECT_THROW(Store(stores.nodes[0].channel(store_channel)), Exception);
}

TEST(Store, RevokesItsChannelIfNobodyWouldHearOfARefusedBlock) {
  Stores stores(2);
  publish(stores[0], key, pattern(10));
  stores[0].publish(key, {}, {});
  EXPECT_THAT(Get(stores[1], 0, key + 1).wait().error.message, HasSubstr("in use"));
}

TEST(Store, EndsItsWorkWhenDestroyedAndCanBeMadeAgain) {
  Stores stores(2);
  const Transfer block = publish(stores[0], key, pattern(mib, 1));
  Get own(stores[0], 1, key);
  stores.destroy(0);
  EXPECT_THAT(block.wait(), Succeeded());
  EXPECT_THAT(own.wait(), FailedWith(ErrorCode::cancelled));

  Get theirs(stores[1], 0, key);
  const Store again(stores.nodes[0].channel(store_channel));
  publish(again, key, pattern(mib, 2));
  EXPECT_TRUE(theirs.holds(mib, 2));
}

TEST(OwnBlock, IsNotHeldByAGetThatStillWaitsForAKeyOrForRoom) {
  for (const bool waits_for_room : {false, true}) {
    Stores stores(2, {.cache_bytes = 64 * kib});
    publish(stores[1], 0, pattern(64 * kib));
    std::optional<Get> filler(std::in_place, stores[0], 1, 0);
    ASSERT_TRUE(filler->holds(64 * kib));
    if (waits_for_room) publish(stores[1], 1, pattern(64 * kib));
    const Transfer released = publish(stores[0], 0, pattern(100, 1));
    Get both(stores[0], {{0, 0}, {1, 1}});
    ASSERT_TRUE(both.stays_pending());
    stores[0].withdraw(0);
    ASSERT_THAT(released.wait(), Succeeded());
    if (!waits_for_room) publish(stores[1], 1, pattern(64 * kib));
    filler.reset();
    publish(stores[0], 0, pattern(100, 2));
    EXPECT_TRUE(both.holds(100, 2));
  }
}

}  // namespace
}  // namespace landfall::test
