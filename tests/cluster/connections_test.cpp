// Races at start and close, storms of dials, and running out of descriptors or ports.

#include <fcntl.h>

#include <random>
#include <thread>

#include "os/descriptor.hpp"
#include "tests/cluster/resources.hpp"
#include "tests/cluster/tap.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

using testing::ContainsRegex;

/// Posts a send to every other rank and a receive from each.
std::vector<Transfer> post_to_all(const Node& node, std::size_t size) {
  std::vector<Transfer> transfers;
  for (Rank step = 1; step < node.size(); ++step) {
    const Rank peer = (node.rank() + step) % node.size();
    transfers.push_back(send(node, peer, tag, pattern(size)));
    transfers.push_back(receive(node, peer, tag, size));
  }
  return transfers;
}

/// Runs `round` in one short job after another, with random delays in every read of a socket.
void run_many_jobs(Rank ranks, int jobs, const std::function<void(Node&, int)>& round) {
  Scenario job({.ranks = ranks, .patience = 250s});
  job.start_unjoined([&](const Options& common, ReadyQueue& queue) {
    const auto dawdle = [rank = common.rank](auto&&...) {
      static std::atomic<unsigned> threads = 0;
      thread_local std::mt19937 random(rank + 100 * ++threads);
      if (random() % 4 == 0) std::this_thread::sleep_for(1us * (random() % 1'000));
    };
    install({.received = dawdle});
    const std::size_t sockets_before = open_sockets();
    for (int number = 0; number < jobs && !testing::Test::HasFailure(); ++number) {
      SCOPED_TRACE(number);
      dawdle();
      Node node = Node::join(in_subfolder(common, number), queue);
      round(node, number);
      dawdle();
      node.close();
      EXPECT_EQ(open_sockets(), sockets_before);
    }
  });
}

/// One look is not enough: a spare socket may be standing in for a link that is not up yet.
bool settles_at_sockets(const Node& node, std::uint32_t expected) {
  int in_a_row = 0;
  return eventually(
      [&] {
        in_a_row = inspect(node).sockets == expected ? in_a_row + 1 : 0;
        return in_a_row == 5;
      },
      5s);
}

void cross_dials(Node& node, int /*number*/) {
  std::vector<Transfer> transfers;
  for (const std::size_t size : records)
    std::ranges::move(post_to_all(node, size), back_inserter(transfers));
  for (std::size_t i = 0; i < transfers.size(); ++i) {
    ASSERT_TRUE(transfers[i].holds(records[i * records.size() / transfers.size()]));
  }
  // One for data and one for health with each peer, and the listener.
  EXPECT_TRUE(settles_at_sockets(node, 2 * (node.size() - 1) + 1)) << inspect(node).sockets;
  EXPECT_THAT(barrier(node), Succeeded());
}

TEST(CrossedDials, DeliverOnceInOrderAndLeaveNoSpareSocket) { run_many_jobs(4, 30, cross_dials); }

TEST(HeavyCrossedDials, OverThousandsOfHandshakes) { run_many_jobs(4, 600, cross_dials); }

void close_straight_after_a_barrier(Node& node, int number) {
  const std::size_t size = number % 2 == 0 ? 100 : 100 * kib;
  for (const auto& transfer : post_to_all(node, size)) ASSERT_TRUE(transfer.holds(size));
  EXPECT_THAT(barrier(node), Succeeded());
  if (node.rank() == 0) {
    EXPECT_TRUE(receive(node, 1, tag, size).holds(size));
  } else if (node.rank() == 1) {
    EXPECT_THAT(send(node, 0, tag, pattern(size)).wait(), Succeeded());
  }
}

TEST(Shutdown, WithSkewFailsNobody) { run_many_jobs(5, 30, close_straight_after_a_barrier); }

TEST(Shutdown, WithSkewFailsNobodyInAJobWithStrangersToEachOther) {
  run_many_jobs(16, 5, [](Node& node, int) { EXPECT_THAT(barrier(node), Succeeded()); });
}

TEST(HeavyShutdown, WithSkewAThousandTimes) {
  run_many_jobs(5, 1'000, close_straight_after_a_barrier);
}

TEST(Shutdown, AReceiverThatExitsAtOnceWithUnreadInputStillConfirms) {
  constexpr Rank ranks = 8;
  Scenario job({.ranks = ranks});
  job.start([&](Node& node) {
    const Rank peer = node.rank() ^ 1U;
    if (node.rank() % 2 == 1) {
      EXPECT_TRUE(receive(node, peer, tag, 10).holds(10));
      return;
    }
    const auto sent = send(node, peer, tag, pattern(10));
    const Bytes noise(16 * kib);
    for (int i = 0; i < 2'000; ++i) node.send(peer, never_received, noise, {});
    EXPECT_THAT(sent.wait(), Succeeded());
    node.close();
  });
}

void storm(Rank ranks, int backlog) {
  Scenario job({.ranks = ranks, .patience = 120s});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    install({.most_backlog = backlog});
    const Node node = Node::join(options, queue);
    job.meet("joined", ranks);
    if (node.rank() == 0) {
      for (Rank each = 1; each < ranks; ++each) {
        ASSERT_TRUE(receive(node, each, tag, 4 * kib).holds(4 * kib, each));
      }
    } else {
      EXPECT_THAT(send(node, 0, tag, pattern(4 * kib, node.rank())).wait(), Succeeded());
    }
    EXPECT_TRUE(has_few_sockets_soon());
    job.meet("idle", ranks);
    EXPECT_TRUE(has_lost_nobody(node));
  });
}

TEST(Storm, OfDialsToOneRankLosesNobodyAndLeavesNoIdleSockets) { storm(64, 8); }

/// The last caller waits in the kernel's queue for longer than the peer timeout.
TEST(Storm, OfDialsToASlowRankLosesNobody) {
  constexpr Rank ranks = 80;
  Scenario job({.ranks = ranks, .configure = [](Options& options) { options.max_sockets = 32; }});
  job.start([&](Node& node) {
    std::vector<Transfer> received;
    for (Rank each = 1; node.rank() == 0 && each < ranks; ++each) {
      received.push_back(receive(node, each, tag, kib));
    }
    if (node.rank() == 0) {
      install({.received = [](std::span<std::byte>) { std::this_thread::sleep_for(20ms); }});
    }
    job.meet("ready", ranks);
    if (node.rank() != 0) {
      EXPECT_THAT(send(node, 0, tag, pattern(kib)).wait(), Succeeded());
    }
    for (const auto& each : received) EXPECT_TRUE(each.holds(kib));
    install({});
    EXPECT_TRUE(has_lost_nobody(node));
    job.meet("checked", ranks);
  });
}

TEST(HeavyStorm, OfAThousandRanks) {
  SKIP_UNLESS_MACHINE_HAS(16, 16);
  storm(1'000, 128);
}

TEST(Exhaustion, OfDescriptorsOnlySlowsAnAllToAll) {
  constexpr Rank ranks = 40;
  Scenario job(
      {.ranks = ranks, .configure = [](Options& options) { limit_descriptors(options, 48); }});
  job.start([&](Node& node) {
    for (const std::size_t size : {kib, 100 * kib}) {
      for (const auto& transfer : post_to_all(node, size)) ASSERT_TRUE(transfer.holds(size));
    }
  });
}

/// Runs an all-to-all that must finish, or else fail with an error that matches `limit`.
void finish_or_name(Scenario& job, const std::string& limit) {
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    const auto note = [&](const std::string& error) {
      if (testing::Value(error, ContainsRegex(limit))) job.mark("named");
      if (job.count("failed") < 5) std::puts(error.c_str());
      job.mark("failed");
    };
    try {
      const Node node = Node::join(options, queue);
      for (const auto& transfer : post_to_all(node, 100 * kib)) {
        if (!transfer.wait().ok()) note(transfer.wait().error.message);
      }
    } catch (const Exception& error) {
      note(error.what());
    }
    job.meet("ended", options.size);
    EXPECT_TRUE(job.count("failed") == 0 || job.count("named") > 0);
  });
}

TEST(Exhaustion, OfNearlyAllDescriptorsFinishesOrNamesTheLimit) {
  if (!may_run_out_of_descriptors) GTEST_SKIP() << "the sanitizer needs spare descriptors";
  Scenario job({.ranks = 12, .configure = [](Options& options) {
                  options.join_timeout = 10s;
                  limit_descriptors(options, 16);
                }});
  finish_or_name(job, "descriptor|open files|ulimit");
}

TEST(Exhaustion, OfPortsFinishesOrNamesTheLimit) {
  constexpr Rank ranks = 12;
  Scenario job({.ranks = ranks, .own_networks = true, .configure = [](Options& options) {
                  options.join_timeout = 10s;
                }});
  job.prepare([&] {
    for (Rank rank = 0; rank < ranks; ++rank) {
      job.run_on(rank, {"sh", "-c", "echo 40000 40003 > /proc/sys/net/ipv4/ip_local_port_range"});
    }
  });
  finish_or_name(job, "ports|port_range");
}

TEST(Exhaustion, ByTheApplicationNeitherSpinsNorHarmsOpenConnections) {
  if (!may_run_out_of_descriptors) GTEST_SKIP() << "the sanitizer needs spare descriptors";
  Scenario job(
      {.ranks = 2, .configure = [](Options& options) { limit_descriptors(options, 128); }});
  job.start([&](Node& node) {
    const Rank peer = 1 - node.rank();
    trade(node, peer, records);
    std::vector<os::Descriptor> hoard;
    while (node.rank() == 0 && hoard.emplace_back(open("/dev/null", O_RDONLY | O_CLOEXEC))) {
    }
    job.meet("exhausted", 2);
    // Rank 1 dials for this tile, and rank 0 cannot accept.
    const auto tile =
        node.rank() == 0 ? send(node, 1, tag + 1, pattern(mib)) : receive(node, 0, tag + 1, mib);
    EXPECT_LT(cores_used_during(2s), 0.1);
    trade(node, peer, records);
    hoard.clear();
    EXPECT_TRUE(tile.holds(mib));
  });
}

TEST(Exhaustion, ByTheApplicationFailsATileToSelfAndNothingElse) {
  if (!may_run_out_of_descriptors) GTEST_SKIP() << "the sanitizer needs spare descriptors";
  Scenario job(
      {.ranks = 1, .configure = [](Options& options) { limit_descriptors(options, 128); }});
  job.start([&](Node& node) {
    std::vector<os::Descriptor> hoard;
    while (hoard.emplace_back(open("/dev/null", O_RDONLY | O_CLOEXEC))) {
    }
    const auto record = send(node, 0, tag, pattern(9, 1));
    const auto tile = send(node, 0, tag + 1, pattern(mib, 1));
    const auto unmatched_tile = send(node, 0, tag + 1, pattern(mib, 2));
    EXPECT_FALSE(receive(node, 0, tag + 1, mib).wait().ok());
    EXPECT_THAT(tile.wait().error.message, ContainsRegex("descriptor|open files"));
    hoard.clear();
    send(node, 0, tag, pattern(9, 2));
    EXPECT_TRUE(receive(node, 0, tag, 9).holds(9, 1));
    EXPECT_THAT(record.wait(), Succeeded());
    ASSERT_TRUE(unmatched_tile.stays_pending());
    EXPECT_TRUE(receive(node, 0, tag + 1, mib).holds(mib, 2));
  });
}

}  // namespace
}  // namespace landfall::test
