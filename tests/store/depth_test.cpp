// The store with many gets pending, and what it keeps in memory.

#include <malloc.h>

#include <set>
#include <thread>

#include "memory/pages.hpp"
#include "tests/cluster/slow_page.hpp"
#include "tests/store/simulated_network.hpp"
#include "tests/store/stores.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

/// It is 0 under a sanitizer, which has a heap of its own.
std::int64_t heap_bytes() { return static_cast<std::int64_t>(mallinfo2().uordblks); }

/// Rank 0 gets blocks of rank 1, on a simulated channel.
class DeepStore : public testing::Test {
 protected:
  void open(const StoreOptions& options, BlockKey blocks, std::size_t size) {
    bytes_ = pattern(size);
    for (Rank rank = 0; rank < 3; ++rank)
      network_.machine(rank).open(options, store::Cache::make_pool(options));
    for (BlockKey key = 0; key < blocks; ++key)
      network_.machine(1).directory().publish(key, key + 1, {bytes_, network_.on_release([] {})});
  }

  void get(BlockName name, std::int32_t priority = 0) {
    network_.machine(0).gets().start(
        GetId{++posted_}, {&name, 1}, priority,
        [this](Completion done, const std::vector<Pinned>&) { ended_.push_back(std::move(done)); });
  }

  StoreSnapshot snapshot() { return network_.machine(0).snapshot(); }

  Bytes bytes_;
  std::vector<Completion> ended_;
  std::uint64_t posted_ = 0;
  sim::Random random_{1};
  SimulatedNetwork network_{random_, 3, 1};
};

TEST_F(DeepStore, GetsOfALostOwnerFailThoughMoreKeepComing) {
  open({}, 0, 0);
  for (BlockKey key = 0; key < 5000; ++key) get({1, key});
  get({2, 0});
  // Each new get of a lost owner reports the loss again, more often than the sweep takes a step.
  for (int step = 0; step < 100'000 && ended_.empty(); ++step) {
    network_.machine(0).gets().handle_loss(2, {ErrorCode::peer_lost});
    network_.run_next();
  }
  EXPECT_THAT(ended_, testing::ElementsAre(FailedWith(ErrorCode::peer_lost)));
}

TEST_F(DeepStore, NoStepGoesThroughTheWholeLine) {
  constexpr std::uint64_t count = 3000;
  open({.cache_bytes = 16 * kib}, 2, 16 * kib);
  std::vector<Pinned> held;
  const BlockName first{1, 0};
  network_.machine(0).gets().start(
      GetId{++posted_}, {&first, 1}, 0,
      [&](const Completion&, std::vector<Pinned> pins) { held = std::move(pins); });
  network_.run_for(10s);
  for (std::uint64_t i = 0; i < count; ++i) get({1, 1});
  network_.run_for(20s);
  ASSERT_EQ(snapshot().gets_without_room, count);
  held.clear();
  for (std::uint64_t waiting = count; waiting > 0;) {
    ASSERT_TRUE(network_.run_next());
    const std::uint64_t before = std::exchange(waiting, snapshot().gets_without_room);
    ASSERT_LE(before, waiting + 1000);
  }
}

TEST_F(DeepStore, AnUrgentGetPassesThousandsOfSmallOnes) {
  constexpr BlockKey count = 3000;
  open({}, count + 1, 4 * kib);
  for (BlockKey key = 0; key <= count; ++key) get({1, key}, key == count ? 1000 : 1);
  network_.run_for(1min);
  ASSERT_EQ(ended_.size(), count + 1);
  EXPECT_LT(std::ranges::find(ended_, count, &Completion::tag) - ended_.begin(), count / 2);
}

TEST_F(DeepStore, AnOwnerHasFewTransfersUnderWayToOneRank) {
  constexpr BlockKey count = 2000;
  open({}, count, 9000);
  // Their grants all come at once.
  for (BlockKey key = 0; key < count; ++key) {
    const BlockName name{1, key};
    store::Gets& gets = network_.machine(0).gets();
    gets.start(
        GetId{++posted_}, {&name, 1}, 0,
        [this](Completion done, const std::vector<Pinned>&) { ended_.push_back(std::move(done)); },
        key + 1);
    gets.handle(1, store::Grant{key + 1, key, {.version = key + 1, .owner = 1}, 9000}, {});
  }
  EXPECT_LT(network_.pending_operations(), 300);
  network_.run_for(10min);
  EXPECT_THAT(ended_, testing::AllOf(testing::SizeIs(count), testing::Each(Succeeded())));
}

TEST_F(DeepStore, TheBlocksOfACacheTakeNoMorePagesThanItsCapAllows) {
  constexpr std::size_t size = 8200;
  open({.cache_bytes = mib}, 200, size);
  std::set<std::uintptr_t> pages;
  std::vector<Pinned> held;
  for (BlockKey key = 0; key < 200; ++key) {
    if (held.size() == mib / size) held.clear();
    const BlockName name{1, key};
    network_.machine(0).gets().start(
        GetId{++posted_}, {&name, 1}, 0,
        [&](const Completion&, std::vector<Pinned> pins) { held.push_back(pins.at(0)); });
    network_.run_for(10s);
    const auto start = reinterpret_cast<std::uintptr_t>(held.back().data());
    for (auto at = start; at < start + size; ++at) pages.insert(at / page_bytes);
  }
  EXPECT_LE(pages.size() * page_bytes, mib + mib / 8);
}

TEST(StoreMemory, AStoreThatIsGoneKeepsOnlyThePagesOfItsPins) {
  Stores stores(2);
  const std::array published{publish(stores[1], 0, pattern(100)),
                             publish(stores[1], 1, pattern(8 * mib)),
                             publish(stores[1], 2, pattern(8 * mib))};
  Get kept(stores[0], 1, 0);
  ASSERT_TRUE(kept.holds(100));
  const auto middle_of = [](Get& get) {
    return iovec{const_cast<std::byte*>(get.block().data()) + 4 * mib, 1};
  };
  std::optional<Get> get(std::in_place, stores[0], 1, 1);
  const iovec unpinned = middle_of(*get);
  const iovec pinned = middle_of(get.emplace(stores[0], 1, 2));
  stores.destroy(0);
  EXPECT_TRUE(eventually([&] { return !memory::is_resident({&unpinned, 1}); }));
  EXPECT_TRUE(get->holds(8 * mib));
  get.reset();
  EXPECT_TRUE(eventually([&] { return !memory::is_resident({&pinned, 1}); }));
  EXPECT_TRUE(kept.holds(100));
}

TEST(StoreMemory, AChannelThatHasEndedLeavesLittleOfItsStore) {
  constexpr ChannelId channels = 3000;
  Nodes nodes(1);
  const Store lasting(nodes[0].channel(channels + 1));
  std::int64_t before = 0;
  for (ChannelId id = 1; id <= channels; ++id) {
    if (id == channels / 2) before = heap_bytes();  // By then the node has all its buffers.
    const Store store(nodes[0].channel(id));
    nodes[0].channel(id).revoke("");
    ASSERT_THAT(Get(store, 0, 0).wait(), FailedWith(ErrorCode::revoked));
  }
  EXPECT_LT((heap_bytes() - before) / (channels / 2), 1000);
}

TEST(SlowBlock, HoldsUpTheRelaysOfNoOther) {
  if (!open_userfaultfd()) GTEST_SKIP() << "it needs userfaultfd";
  void* const memory =
      mmap(nullptr, mib, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  {
    Stores stores(3);
    const SlowPage page(static_cast<std::byte*>(memory));
    stores[0].publish(0, {memory, mib}, {});
    std::array slow{Get(stores[1], 0, 0), Get(stores[2], 0, 0)};
    page.await_touch();
    std::this_thread::sleep_for(a_while);
    const Transfer released = publish(stores[0], 2, pattern(mib));
    for (const Rank rank : {1, 2}) EXPECT_TRUE(Get(stores[rank], 0, 2).holds(mib));
    stores[0].withdraw(2);
    // It is released only once its checksums have been taken.
    EXPECT_FALSE(released.stays_pending(patience));
    page.page_in();
    for (Get& get : slow) EXPECT_THAT(get.wait(), Succeeded());
  }
  munmap(memory, mib);
}

}  // namespace
}  // namespace landfall::test
