// Progress goes on, and nobody is taken for dead, through idleness, load, slow links and signals.

#include <sched.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <random>
#include <thread>

#include "tests/cluster/resources.hpp"
#include "tests/cluster/tap.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

/// Heartbeats follow the timeout, so none comes to cover for a lost wake-up.
void slow_timers(Options& options) {
  options.peer_timeout = 24h;
  options.warn_after = 24h;
}

void spin_for(Clock::duration period) {
  for (const auto end = Clock::now() + period; Clock::now() < end;) {
  }
}

/// A lost wake-up stops a stroke for good. The time for all of them depends on the host alone.
void ping_pong(int rallies) {
  constexpr int strokes_in_a_set = 20'000;
  Scenario job({.ranks = 2, .configure = slow_timers, .patience = 280s});
  job.start([&](Node& node) {
    const Rank peer = 1 - node.rank();
    std::mt19937 random(node.rank());
    for (int stroke = 0; stroke < 2 * rallies; ++stroke) {
      const std::size_t size = stroke % 101 == 0 ? 40 * kib : 8;
      spin_for(1us * (random() % 30));
      const bool serves = stroke % 2 == static_cast<int>(node.rank());
      const auto transfer =
          serves ? send(node, peer, tag, pattern(size, stroke)) : receive(node, peer, tag, size);
      ASSERT_TRUE(transfer.holds(size, stroke));
      if (serves && stroke % strokes_in_a_set == 0) job.mark("set");
    }
  });
  for (int set = 1; set <= 2 * rallies / strokes_in_a_set; ++set) job.await("set", set);
}

TEST(WakeUps, AreNotLostInPingPongs) { ping_pong(10'000); }

TEST(HeavyWakeUps, AreNotLostInAMillionPingPongs) { ping_pong(1'000'000); }

TEST(WakeUps, AreNotLostWhenThirtyTwoThreadsPostAndIdlingIsFree) {
  constexpr Tag threads = 32;
  constexpr Tag each = 1'600;
  Scenario job({.ranks = 2, .configure = slow_timers});
  job.start([&](Node& node) {
    const Tally done(threads * each);
    if (node.rank() == 1) job.await("idled");
    {
      std::vector<std::jthread> posters;
      for (Tag first = 0; first < threads * each; first += each) {
        posters.emplace_back([&, first] {
          for (Tag own = first; own < first + each; ++own) {
            node.rank() == 0 ? node.receive(1, own, {}, done) : node.send(0, own, {}, done);
          }
        });
      }
    }
    if (node.rank() == 0) {
      EXPECT_EQ(inspect(node).pending_operations, threads * each);
      EXPECT_LT(cores_used_during(2s), 0.02);
      job.mark("idled");
    }
    EXPECT_TRUE(done.all_succeed());
    EXPECT_LT(cores_used_during(1s), 0.02);
  });
}

/// The link is so slow that the tile takes longer than `at_least`.
void crawl(std::size_t tile_bytes, std::uint64_t bits_per_second, std::chrono::seconds at_least) {
  Scenario job({.ranks = 2, .link_bits_per_second = bits_per_second});
  job.start([&](Node& node) {
    const Rank peer = 1 - node.rank();
    const auto start = Clock::now();
    const auto tile = node.rank() == 0 ? send(node, 1, tag + 1, pattern(tile_bytes))
                                       : receive(node, 0, tag + 1, tile_bytes);
    job.meet("posted", 2);
    for (int round = 0; round < at_least / 250ms; ++round) {
      const auto due = Clock::now();
      trade(node, peer, {4 * kib}, round);
      EXPECT_LT((Clock::now() - due) / 1ms, 2'000);
      std::this_thread::sleep_until(due + 250ms);
    }
    EXPECT_TRUE(tile.holds(tile_bytes));
    EXPECT_GT(tile.wait().ready_at - start, at_least);
  });
}

TEST(SlowLink, IsNotDeadAndPassesRecords) { crawl(12 * mib, 8'000'000, 11s); }

TEST(HeavySlowLink, TakesOverThirtySecondsForOneTile) { crawl(256 * mib, 64'000'000, 30s); }

/// By then the receiver asks for chunks so large that one alone takes longer than the timeout.
TEST(SlowLink, ThatWasFastAMomentAgoIsNotDead) {
  constexpr std::size_t tile_bytes = 320 * kib;
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) {
    trade(node, 1 - node.rank(), {32 * mib});
    job.mark("fast");
    job.await("fault");
    const auto tile = node.rank() == 0 ? send(node, 1, tag, pattern(tile_bytes))
                                       : receive(node, 0, tag, tile_bytes);
    EXPECT_TRUE(tile.holds(tile_bytes));
  });
  job.await("fast", 2);
  job.inject([&] {
    job.run_on(0, {"/sbin/tc", "qdisc", "add", "dev", job.processes().interface(), "root", "tbf",
                   "rate", "250kbit", "burst", "10kb", "limit", "4mb"});
  });
}

TEST(SlowLink, FullOfRecordsIsNotDead) {
  Scenario job({.ranks = 2, .link_bits_per_second = 2'000'000});
  job.start([&](Node& node) { trade(node, 1 - node.rank(), std::vector(64, 32 * kib)); });
}

/// A stopped process's kernel goes on sending what it was given.
TEST(SlowLink, DoesNotHideAStoppedSender) {
  constexpr std::size_t record_bytes = 4 * kib;
  Scenario job({.ranks = 2, .link_bits_per_second = 2'000'000});
  job.start([&](Node& node) {
    std::vector<Transfer> records;
    while (records.size() < 5'000) {
      records.push_back(node.rank() == 0 ? send(node, 1, tag, pattern(record_bytes))
                                         : receive(node, 0, tag, record_bytes));
    }
    if (node.rank() == 0) job.linger("posted");
    job.mark("posted");
    job.await("fault");
    EXPECT_TRUE(job.fails_in_time(records.back()));
  });
  job.await("posted", 2);
  std::this_thread::sleep_for(4s);
  job.stop(0);
}

/// The routine tiles wait for the link for longer than the timeout.
TEST(SlowLink, ServesTheUrgentTileFirstAndLosesNoSenderThatWaits) {
  constexpr Rank ranks = 5;
  Scenario job({.ranks = ranks, .link_bits_per_second = 16'000'000});
  job.start([&](Node& node) {
    const auto size_from = [](Rank sender) { return sender == 1 ? 14 * mib : 3 * mib; };
    const auto options_for = [](Rank sender) {
      return PostOptions{.priority = sender == 1 ? 1 : 0};
    };
    // Under a sanitizer the large tile takes seconds to fill, in which the small ones would arrive.
    Bytes tile = pattern(size_from(node.rank()));
    job.meet("filled", ranks);
    if (const Rank me = node.rank(); me != 0) {
      EXPECT_THAT(send(node, 0, tag, std::move(tile), options_for(me)).wait(), Succeeded());
      return;
    }
    std::vector<Transfer> tiles;
    for (Rank sender = 1; sender < ranks; ++sender) {
      tiles.push_back(receive(node, sender, tag, size_from(sender), options_for(sender)));
    }
    for (Rank sender = 1; sender < ranks; ++sender) {
      EXPECT_TRUE(tiles[sender - 1].holds(size_from(sender)));
      EXPECT_LE(tiles.front().wait().ready_at, tiles[sender - 1].wait().ready_at);
    }
  });
}

/// Rank 1 is granted chunks all the time, but none of them need be for its oldest message.
TEST(SlowLink, StarvesNoRoutineMessageBehindItsSendersUrgentOnes) {
  constexpr std::size_t block_bytes = 200 * kib;
  constexpr PostOptions urgent{.priority = 2};
  constexpr PostOptions middling{.priority = 1};
  Scenario job({.ranks = 3, .link_bits_per_second = 32'000'000});
  job.start([&](Node& node) {
    std::vector<Transfer> all;
    const auto post = [&](Rank sender, Tag lane, int count, PostOptions options) {
      for (int i = 0; i < count; ++i) {
        if (node.rank() == sender)
          all.push_back(send(node, 0, lane, pattern(block_bytes), options));
        if (node.rank() == 0) all.push_back(receive(node, sender, lane, block_bytes, options));
      }
    };
    if (node.rank() == 0) job.await("posted", 2);
    post(2, tag, 15, middling);
    const std::size_t routine = all.size();
    post(1, tag + 1, 1, {});
    post(1, tag, 100, urgent);
    job.mark("posted");
    for (const Transfer& each : all) EXPECT_THAT(each.wait(), Succeeded());
    EXPECT_TRUE(node.rank() != 0 || all[routine].wait().ready_at < all.back().wait().ready_at);
  });
}

/// The ranks, progress threads included, share one core with eight busy threads each.
TEST(Busy, CoresAreNotMistakenForDeath) {
  Scenario job({.ranks = 2, .configure = [](Options&) {
                  cpu_set_t here;
                  CPU_ZERO(&here);
                  CPU_SET(sched_getcpu(), &here);
                  ASSERT_EQ(sched_setaffinity(0, sizeof here, &here), 0);
                }});
  job.start([&](Node& node) {
    const Rank peer = 1 - node.rank();
    node.watch(peer);
    std::vector<std::jthread> hogs(8);
    for (auto& hog : hogs) hog = std::jthread(spin_for, 9s);
    std::this_thread::sleep_for(8s);
    trade(node, peer, records_and_tiles);
    EXPECT_TRUE(has_lost_nobody(node));
  });
}

void block_a_callback(std::chrono::seconds period) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    const Rank peer = 1 - node.rank();
    if (node.rank() == 0) {
      node.receive(1, tag + 1, {},
                   [period](const Completion&) { std::this_thread::sleep_for(period); });
    } else {
      EXPECT_THAT(send(node, 0, tag + 1, {}).wait(), Succeeded());
    }
    trade(node, peer, records_and_tiles);
    trade(node, peer, records);
    EXPECT_TRUE(has_lost_nobody(node));
  });
}

TEST(Busy, CallbackIsNotMistakenForDeath) { block_a_callback(11s); }

TEST(HeavyBusy, CallbackOfThirtySeconds) { block_a_callback(30s); }

/// But for those of faults, whose handler `FaultHandlerDeathTest` shows to pass them on.
std::vector<sighandler_t> signal_dispositions() {
  std::vector<sighandler_t> handlers;
  for (int number = 1; number < SIGSYS; ++number) {
    if (number == SIGSEGV || number == SIGBUS) continue;
    struct sigaction action {};
    sigaction(number, nullptr, &action);
    handlers.push_back(action.sa_handler);
  }
  return handlers;
}

/// Interrupts every thread of the process each millisecond, without SA_RESTART.
std::jthread start_profiler() {
  struct sigaction action {};
  action.sa_handler = [](int) {};
  sigaction(SIGPROF, &action, nullptr);
  return std::jthread([](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
        tgkill(getpid(), std::stoi(task.path().filename()), SIGPROF);
      }
      std::this_thread::sleep_for(1ms);
    }
  });
}

TEST(Signals, AndAReceiverThatDiesMidWriteHarmOnlyThatPeersOperations) {
  constexpr std::size_t tile_bytes = 64 * mib;
  std::atomic<std::size_t> received_bytes = 0;
  Scenario job({.ranks = 3});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    std::signal(SIGPIPE, SIG_DFL);
    const auto profiler = start_profiler();
    const auto dispositions = signal_dispositions();
    const Node node = Node::join(options, queue);
    if (node.rank() == 2) {
      install({.received = [&](std::span<std::byte> bytes) {
        if ((received_bytes += bytes.size()) > 4 * mib) job.linger("mid-write");
      }});
      receive(node, 0, tag, tile_bytes).wait();
    }
    std::vector<Transfer> doomed;
    if (node.rank() == 0) {
      doomed.push_back(send(node, 2, tag, pattern(tile_bytes)));
      job.await("fault");
      for (int i = 0; i < 100; ++i) doomed.push_back(send(node, 2, tag, pattern(kib)));
    }
    trade_until_enough(job, node, 1 - node.rank());
    for (const auto& sent : doomed) EXPECT_TRUE(job.fails_in_time(sent));
    EXPECT_EQ(signal_dispositions(), dispositions);
  });
  job.await("mid-write");
  job.kill(2);
  job.await("round", 40);
  job.mark("enough");
}

}  // namespace
}  // namespace landfall::test
