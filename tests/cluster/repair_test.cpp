// Promises 1 and 2 through hiccups: a short pause, a reset or a corrupt frame costs only time.

#include <atomic>
#include <thread>

#include "tests/cluster/tap.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

/// Flips one bit after about every `gap_bytes` received, and marks "flipped".
void corrupt_input(Scenario& job, std::size_t gap_bytes) {
  const auto position = std::make_shared<std::atomic<std::size_t>>(1);
  install({.received = [&job, gap_bytes, position](std::span<std::byte> bytes) {
    const std::size_t start = position->fetch_add(bytes.size());
    const std::size_t offset = (gap_bytes - start % gap_bytes) % gap_bytes;
    if (offset >= bytes.size()) return;
    bytes[offset] ^= std::byte{1} << (start / gap_bytes % 8);
    job.mark("flipped");
  }});
}

void trade_through_corruption(const std::vector<std::size_t>& sizes, std::size_t gap_bytes) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    const Rank peer = 1 - node.rank();
    corrupt_input(job, gap_bytes);
    trade_until_enough(job, node, peer, sizes);
    EXPECT_GT(inspect(node).peers.at(peer).counters.corrupt_frames, 0U);
  });
  job.await("flipped", 60);
  job.mark("enough");
}

TEST(Repair, FlippedBitsInHeaders) { trade_through_corruption({0, 1, 0}, 2'003); }

TEST(Repair, FlippedBitsInRecords) { trade_through_corruption(records, 50'021); }

TEST(Repair, FlippedBitsInTiles) { trade_through_corruption(records_and_tiles, 5'000'011); }

/// Rank 0 hears through rank 2 that rank 1 is closing, and gives up waiting for its farewell.
TEST(Repair, OfAnAbandonedSessionIsRefusedAndNotTakenForCorruption) {
  Scenario job({.ranks = 3, .own_networks = true});
  job.start([&](Node& node) {
    if (node.rank() != 2) trade(node, 1 - node.rank(), records);
    job.mark("traded");
    job.await("fault");
    if (node.rank() == 0) {
      EXPECT_FALSE(send(node, 1, tag, pattern(kib)).wait().ok());
      job.mark("gave up");
    } else if (node.rank() == 1) {
      job.await("close");
      node.close();
      job.mark("closed");
      return;
    } else {
      EXPECT_THAT(receive(node, 1, never_sent, 0).wait(), FailedWith(ErrorCode::peer_left));
      job.mark("heard");
    }
    job.await("closed");
    EXPECT_EQ(inspect(node).peers.at(1).counters.corrupt_frames, 0U);
  });
  job.await("traded", 3);
  job.cut_both_ways({0}, {1});
  job.mark("close");
  job.await("heard");
  job.stop(1);
  job.await("gave up");
  job.processes().heal();
  job.resume(1);
}

/// Damages only long reads, so handshakes and heartbeats pass while the message never does.
void send_through_constant_corruption(std::size_t size) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    install({.received = [](std::span<std::byte> bytes) {
      if (bytes.size() > 2 * kib) bytes[kib] ^= std::byte{1};
    }});
    job.mark("ready");
    job.await("fault");
    EXPECT_TRUE(job.fails_in_time(node.rank() == 0 ? send(node, 1, tag, pattern(size))
                                                   : receive(node, 0, tag, size)));
    job.meet("noticed", 2);
  });
  job.await("ready", 2);
  job.inject([] {});
}

TEST(Repair, OfARecordFailsInTimeWithoutHeadway) { send_through_constant_corruption(16 * kib); }

TEST(Repair, OfATileFailsInTimeWithoutHeadway) { send_through_constant_corruption(4 * mib); }

TEST(Repair, ResetConnections) {
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) {
    const Rank peer = 1 - node.rank();
    const auto early = send(node, peer, tag + 1, pattern(100));
    trade_until_enough(job, node, peer);
    EXPECT_TRUE(receive(node, peer, tag + 1, 100).holds(100));
    EXPECT_THAT(early.wait(), Succeeded());
    EXPECT_GT(inspect(node).peers.at(peer).counters.connections, 10U);
  });
  for (Rank reset = 0; reset < 30; ++reset) {
    await_more_rounds(job);
    job.reset_connections(reset % 2);
  }
  job.mark("enough");
}

TEST(Repair, APauseJustUnderFiveSecondsOfOneEndOrBoth) {
  Scenario job({.ranks = 6});
  job.start([&](Node& node) {
    node.watch(Sources::any());
    const Rank peer = node.rank() ^ 1U;
    // The last pair is quiet, so its pause may begin just before a heartbeat is due.
    if (node.rank() >= 4) job.await("enough");
    trade_until_enough(job, node, peer);
    EXPECT_TRUE(has_lost_nobody(node));
  });
  await_more_rounds(job);
  std::this_thread::sleep_for(900ms);
  const std::vector<Rank> paused{1, 2, 3, 5};
  job.stop(paused);
  std::this_thread::sleep_for(4'800ms - job.since_fault());
  for (const Rank rank : paused) job.resume(rank);
  std::this_thread::sleep_for(3s);
  job.mark("enough");
}

TEST(Repair, APauseOfTheWholeJobHoweverLong) {
  Scenario job({.ranks = 4});
  job.start([&](Node& node) {
    trade_until_enough(job, node, node.rank() ^ 1U);
    EXPECT_TRUE(has_lost_nobody(node));
  });
  await_more_rounds(job);
  job.stop({0, 1, 2, 3});
  std::this_thread::sleep_for(10s);
  for (Rank rank = 0; rank < 4; ++rank) job.resume(rank);
  await_more_rounds(job);
  job.mark("enough");
}

TEST(Repair, APauseWithinALongerTimeout) {
  Scenario job({.ranks = 2, .configure = [](Options& options) { options.peer_timeout = 30s; }});
  job.start([&](Node& node) { trade_until_enough(job, node, 1 - node.rank()); });
  await_more_rounds(job);
  job.stop(1);
  std::this_thread::sleep_for(11s);
  job.resume(1);
  job.mark("enough");
}

TEST(Repair, ALinkThatIsDownForFourSeconds) {
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) { trade_until_enough(job, node, 1 - node.rank()); });
  await_more_rounds(job);
  job.cut_both_ways({0}, {1});
  std::this_thread::sleep_for(4s - job.since_fault());
  job.processes().heal();
  await_more_rounds(job);
  job.mark("enough");
}

}  // namespace
}  // namespace landfall::test
