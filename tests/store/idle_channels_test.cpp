// A channel whose store or multicasts are over leaves nothing behind, and loses nothing by that.

#include "store/service.hpp"
#include "tests/collectives/posts.hpp"
#include "tests/store/stores.hpp"

namespace landfall::test {
namespace {

/// Makes and destroys a store on enough other channels to end every idle service.
void use_other_channels(const Node& node) {
  for (ChannelId id = 100; id < 400; ++id) inspect(Store(node.channel(id)));
}

std::weak_ptr<store::Service> service_on(const Channel& channel) {
  return store::Service::of(channel)->weak_from_this();
}

TEST(IdleChannels, KeepNoMemory) {
  constexpr ChannelId channels = 600;
  Nodes nodes(2);
  const Bytes tile = pattern(16 * kib);
  std::vector<std::weak_ptr<store::Service>> services;
  for (ChannelId id = 1; id <= channels; ++id) {
    Collectives root(nodes[0].channel(id));
    Collectives receiver(nodes[1].channel(id));
    const Transfer sent = multicast(root, 1, 0, tile);
    ASSERT_TRUE(receive_multicast(receiver, 0, 1, 0, tile.size()).holds(tile.size()));
    ASSERT_THAT(sent.wait(), Succeeded());
    for (const Rank rank : {0, 1}) services.push_back(service_on(nodes[rank].channel(id)));
  }
  const auto is_alive = [](const auto& service) { return !service.expired(); };
  EXPECT_TRUE(eventually([&] { return std::ranges::count_if(services, is_alive) < channels / 2; }));
}

TEST(IdleChannels, WorkAgainAndGiveNoOldBytes) {
  Stores stores(2);
  const Channel channel = stores.nodes[0].channel(store_channel);
  publish(stores[0], 0, pattern(mib, 1));
  ASSERT_TRUE(Get(stores[1], 0, 0).holds(mib, 1));
  const auto service = service_on(channel);
  stores.destroy(0);
  use_other_channels(stores.nodes[0]);
  ASSERT_TRUE(eventually([&] { return service.expired(); }));

  Get early(stores[1], 0, 0);
  const Store next(channel);
  publish(next, 0, pattern(mib, 2));
  EXPECT_TRUE(early.holds(mib, 2));
}

TEST(IdleChannels, RememberAGetThatWaitsForTheNextStore) {
  Stores stores(2);
  Get early(stores[1], 0, 0);
  ASSERT_TRUE(eventually([&] { return inspect(stores[0]).waiting_gets == 1; }));
  stores.destroy(0);
  use_other_channels(stores.nodes[0]);
  const Store next(stores.nodes[0].channel(store_channel));
  publish(next, 0, pattern(100));
  EXPECT_TRUE(early.holds(100));
}

TEST(IdleChannels, DoNotIncludeThatOfAStoreWhichStillExists) {
  Stores stores(2);
  use_other_channels(stores.nodes[0]);
  publish(stores[0], 0, pattern(100));
  EXPECT_TRUE(Get(stores[1], 0, 0).holds(100));
}

}  // namespace
}  // namespace landfall::test
