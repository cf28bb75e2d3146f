// The store on real processes, which are killed, stopped and restarted.

#include "tests/store/stores.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

constexpr BlockKey key = 7;
constexpr std::size_t size = 4 * mib;
/// The block takes a third of a second, so a fault can strike in the middle of it.
constexpr std::uint64_t slow_link = 100'000'000;

enum class Fault { kill, stop };

class StoreUnder : public testing::TestWithParam<Fault> {
 protected:
  static void strike(Scenario& job, Rank rank) {
    GetParam() == Fault::kill ? job.kill(rank) : job.stop(rank);
  }
};
INSTANTIATE_TEST_SUITE_P(Faults, StoreUnder, testing::Values(Fault::kill, Fault::stop));

bool gets_a_chunk(const Store& store) {
  return eventually([&] {
    const StoreSnapshot snapshot = inspect(store);
    return snapshot.bytes_from_owners + snapshot.bytes_from_relays > 0;
  });
}

TEST_P(StoreUnder, ALostOwnerFailsEveryGetInTime) {
  Scenario job({.ranks = 3, .own_networks = true, .link_bits_per_second = slow_link});
  job.start([&](Node& node) {
    const Store store(node.channel(store_channel));
    if (node.rank() == 0) {
      publish(store, key, pattern(32 * size));
      job.linger("published");
    }
    Get midway(store, 0, key);
    Get unpublished(store, 0, key + 1);
    EXPECT_TRUE(gets_a_chunk(store));
    job.mark("fetching");
    EXPECT_TRUE(job.fails_in_time(midway.wait()));
    EXPECT_TRUE(job.fails_in_time(unpublished.wait()));
    EXPECT_TRUE(eventually([&] { return inspect(store).cached_bytes == 0; }));
  });
  job.await("fetching", 2);
  strike(job, 0);
}

TEST(HeavyStoreDepth, AllGetsUpToTheLimitFailInTimeAndNoOtherPeerIsLost) {
  constexpr std::uint32_t limit = max_pending_operations / 4;
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    const Store store(node.channel(store_channel));
    if (node.rank() == 0) job.linger("ready");
    if (node.rank() == 2) {
      while (job.count("failed") == 0) {
        EXPECT_TRUE(Get(store, 1, key).holds(1));
        std::this_thread::sleep_for(100ms);
      }
      return job.mark("done");
    }
    publish(store, key, pattern(1));
    std::atomic<std::uint32_t> lost = 0;
    const auto count = [&](const Completion& done, const Pinned&) {
      lost += done.error.code == ErrorCode::peer_lost ? 1 : 0;
    };
    for (BlockKey each = 1; each < limit; ++each) store.get(0, each, count);
    Get last(store, 0, 0);
    EXPECT_THAT(Get(store, 0, limit).wait(), FailedWith(ErrorCode::no_room));
    job.mark("ready");
    EXPECT_TRUE(job.fails_in_time(last.wait()));
    EXPECT_TRUE(eventually([&] { return lost == limit - 1; }));
    job.mark("failed");
    job.await("done");
  });
  job.await("ready", 2);
  job.stop(0);
}

/// Rank 2 is struck once it has a chunk to relay, and the others must still get the block.
void lose_a_relay_midway(std::chrono::milliseconds peer_timeout, auto strike) {
  // `close` may wait for the relay for longer than the timeout, so a long one rules it out.
  const bool closes = peer_timeout < patience;
  constexpr Rank ranks = 6;
  constexpr Rank relay = 2;
  Scenario job({.ranks = ranks,
                .own_networks = true,
                .link_bits_per_second = slow_link,
                .configure = [=](Options& options) { options.peer_timeout = peer_timeout; }});
  job.start([&](Node& node) {
    const Store store(node.channel(store_channel));
    if (node.rank() == 0) {
      EXPECT_TRUE(eventually([&] { return inspect(store).waiting_gets == ranks - 1; }));
      const Transfer block = publish(store, key, pattern(2 * size));
      job.await("done", ranks - 2);
      store.withdraw(key);
      EXPECT_THAT(block.wait(), Succeeded());
      if (!closes) job.linger("checked");
      return;
    }
    Get get(store, 0, key);
    EXPECT_TRUE(gets_a_chunk(store));
    if (node.rank() == relay) job.linger("relaying");
    EXPECT_TRUE(get.holds(2 * size));
    job.meet("done", ranks - 2);
    if (!closes) job.linger("checked");
  });
  job.await("relaying");
  strike(job, relay);
  if (closes) return;
  job.await("checked", ranks - 1);
  job.kill({0, 1, 3, 4, 5});
}

TEST_P(StoreUnder, ARelayThatIsLostMidwayFailsNoGet) {
  lose_a_relay_midway(Options().peer_timeout, strike);
}

TEST(AStoppedRelay, IsLeftInTheMiddleOfAChunkWithoutWaitingForItsTimeout) {
  lose_a_relay_midway(1000s, [](Scenario& job, Rank relay) {
    std::this_thread::sleep_for(300ms);
    job.stop(relay);
    job.await("done", 4);
    job.kill(relay);
  });
}

// The owner's link and every download stay busy, so no pause gives the stopped rank away.
TEST(AStoppedRelay, IsLeftWhileOtherBlocksKeepArriving) {
  constexpr Rank ranks = 6;
  constexpr Rank relay = 2;
  Scenario job({.ranks = ranks,
                .own_networks = true,
                .link_bits_per_second = slow_link,
                .configure = [](Options& options) { options.peer_timeout = 1000s; }});
  job.start([&](Node& node) {
    const Store store(node.channel(store_channel), {.unpinned_bytes = 0});
    if (node.rank() == 0) {
      EXPECT_TRUE(eventually([&] { return inspect(store).waiting_gets == ranks - 1; }));
      for (BlockKey other = 1; other < ranks; ++other) publish(store, other, pattern(64 * kib));
      publish(store, key, pattern(2 * size));
      job.linger("published");
    }
    Get get(store, 0, key, {.priority = 1});
    EXPECT_TRUE(gets_a_chunk(store));
    if (node.rank() == relay) job.linger("relaying");
    const auto deadline = Clock::now() + 20s;
    for (bool is_done = false; job.count("done") < ranks - 2 && Clock::now() < deadline;) {
      EXPECT_TRUE(Get(store, 0, node.rank()).holds(64 * kib));
      if (inspect(store).pending_gets == 0 && !std::exchange(is_done, true)) job.mark("done");
    }
    EXPECT_EQ(job.count("done"), ranks - 2);
    EXPECT_TRUE(get.holds(2 * size));
    job.linger("checked");
  });
  job.await("relaying");
  std::this_thread::sleep_for(300ms);
  job.stop(relay);
  job.await("checked", ranks - 2);
  job.kill({0, 1, 2, 3, 4, 5});
}

TEST_P(StoreUnder, ALostHolderIsLeftWithoutWaitingForItsTimeout) {
  Scenario job({.ranks = 3, .configure = [](Options& options) { options.peer_timeout = 100s; }});
  job.start([&](Node& node) {
    const Store store(node.channel(store_channel));
    if (node.rank() == 0) {
      publish(store, key, pattern(size));
      job.linger("published");
    }
    if (node.rank() == 2) job.await("fault");
    EXPECT_TRUE(Get(store, 0, key).holds(size));
    EXPECT_EQ(inspect(store).failed_relays > 0, node.rank() == 2);
    job.linger("held");
  });
  job.await("held");
  strike(job, 1);
  job.await("held", 2);
  job.kill({0, 2});
}

TEST(StoreOfARestartedOwner, NeverGivesTheBytesOfTheOldProcess) {
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    const Store store(node.channel(store_channel));
    if (node.rank() == 0) {
      // Both processes give this block the same key, size and version.
      publish(store, key, pattern(size, node.generation() > 0 ? 1 : 0));
      if (node.generation() == 0) job.linger("published");
      return job.await("done", 2);
    }
    const Inbox<PeerEvent> events;
    node.on_peer_event(events);
    Get old(store, 0, key);
    EXPECT_TRUE(old.holds(size, 0));
    job.mark("cached");
    await_event(events, PeerEvent::Kind::ready, 0);
    EXPECT_THAT(Get(store, 0, key).wait(), FailedWith(ErrorCode::peer_lost));
    node.readmit(0);
    await_event(events, PeerEvent::Kind::readmitted, 0);
    EXPECT_TRUE(Get(store, 0, key).holds(size, 1));
    EXPECT_TRUE(old.holds(size, 0));
    job.meet("done", 2);
  });
  job.await("cached", 2);
  job.kill(0);
  job.restart(0);
}

// Otherwise it would hand over that block later, when its owner may have been replaced.
TEST(StoreOfALostOwner, FailsAGetThatHasItsBlockAndStillWaitsForAnother) {
  Scenario job({.ranks = 3, .own_networks = true, .link_bits_per_second = slow_link});
  job.start([&](Node& node) {
    const Store store(node.channel(store_channel));
    if (node.rank() != 2) {
      publish(store, key, pattern(node.rank() == 0 ? 100 : 48 * size));
      job.linger("published");
    }
    Get both(store, {{0, key}, {1, key}});
    EXPECT_TRUE(gets_a_chunk(store));
    job.mark("fetching");
    EXPECT_TRUE(job.fails_in_time(both.wait()));
    job.linger("failed");
  });
  job.await("fetching");
  job.kill(0);
  job.await("failed");
  job.kill({1, 2});
}

TEST(StoreOnBrokenConnections, LosesOnlyTime) {
  constexpr Rank ranks = 4;
  Scenario job({.ranks = ranks, .own_networks = true, .link_bits_per_second = slow_link});
  job.start([&](Node& node) {
    const Store store(node.channel(store_channel));
    if (node.rank() == 0) publish(store, key, pattern(2 * size));
    Get get(store, 0, key);
    if (node.rank() != 0 && gets_a_chunk(store)) job.mark("fetching");
    EXPECT_TRUE(get.holds(2 * size));
    job.meet("done", ranks + 1);
  });
  job.await("fetching", ranks - 1);
  for (Rank rank = 0; rank < ranks; ++rank) job.reset_connections(rank);
  job.mark("done");
}

}  // namespace
}  // namespace landfall::test
