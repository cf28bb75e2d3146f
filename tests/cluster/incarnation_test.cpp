// Promise 4: a restarted process is a new incarnation, and nothing of its previous life gets in.

#include <thread>

#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

using Kind = PeerEvent::Kind;

constexpr std::uint64_t stale_seed = 666;

void readmit(const Node& node, Rank peer) {
  const Completions done;
  node.readmit(peer, done);
  EXPECT_THAT(done.next(), Succeeded());
}

/// Leaves messages waiting at `peer` on the tag that later trades use.
std::array<Transfer, 2> send_stale(const Node& node, Rank peer) {
  std::array sends{send(node, peer, tag, pattern(8, stale_seed)),
                   send(node, peer, tag, pattern(mib, stale_seed))};
  catch_up(node, peer);
  return sends;
}

/// A survivor's side of rank 1 being replaced. Returns whether its address stayed the same.
bool survive_replacement(Scenario& job, const Node& node) {
  const Inbox<PeerEvent> events;
  node.on_peer_event(events);
  const std::string old_address = inspect(node).peers.at(1).address;
  const auto stale = send_stale(node, 1);
  job.mark("ready");
  for (const auto& sent : stale) EXPECT_TRUE(job.fails_in_time(sent));
  EXPECT_GT(await_event(events, Kind::ready, 1).generation, 0U);
  EXPECT_THAT(receive(node, 1, tag, mib).wait(), FailedWith(ErrorCode::peer_lost));
  readmit(node, 1);
  const bool same_address = inspect(node).peers.at(1).address == old_address;
  trade_until_enough(job, node, 1);
  return same_address;
}

void restart_rank_one(bool same_address) {
  Scenario job({.ranks = 2, .own_networks = true});
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    options.first_port = options.last_port = 7'000 + (same_address ? 0 : job.count("fault"));
    const Node node = Node::join(options, queue);
    if (node.rank() == 0) {
      EXPECT_EQ(survive_replacement(job, node), same_address);
    } else if (node.generation() == 0) {
      send_stale(node, 0);
      job.linger("ready");
    } else {
      trade_until_enough(job, node, 0);
    }
  });
  job.await("ready", 2);
  job.kill(1);
  job.restart(1);
  job.mark("enough");
}

TEST(Restart, AtTheSameAddress) { restart_rank_one(true); }

TEST(Restart, AtAnotherAddress) { restart_rank_one(false); }

/// Process 2 is a spare host, on which rank 1 starts again while its old process is stopped.
TEST(Restart, AnOldProcessThatWakesBesideItsReplacementIsToldAndGetsNothingIn) {
  Scenario job({.ranks = 3, .own_networks = true});
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    const Rank process = options.rank;
    if (process == 2) job.await("fault");
    options.restarted = process == 2;
    options.rank = std::min<Rank>(process, 1);
    options.size = 2;
    const Node node = Node::join(options, queue);
    if (process == 0) {
      EXPECT_FALSE(survive_replacement(job, node));
    }
    if (process == 2) trade_until_enough(job, node, 0);
    if (process != 1) return;

    const Inbox<PeerEvent> events;
    node.on_peer_event(events);
    const auto stale = send_stale(node, 0);
    job.mark("ready");
    job.await("round");
    EXPECT_FALSE(send(node, 0, tag, pattern(8, stale_seed)).wait().ok());
    for (const auto& sent : stale) EXPECT_FALSE(sent.wait().ok());
    await_event(events, Kind::replaced, 1);
    EXPECT_THAT(send(node, 0, tag, {}).wait(), UndeliveredWith(ErrorCode::replaced));
    node.close();
    job.mark("old one gone");
  });
  job.await("ready", 2);
  job.stop(1);
  await_more_rounds(job);
  job.resume(1);
  job.await("old one gone");
  await_more_rounds(job);
  job.mark("enough");
}

TEST(Restart, OfTwoRanksAgainAndAgainIsHeardByEveryRank) {
  constexpr Rank ranks = 14;
  constexpr std::uint32_t restarts = 4;
  Scenario job({.ranks = ranks});
  job.start([&](Node& node) {
    const Inbox<PeerEvent> events;
    node.on_peer_event(events);
    const std::uint32_t born = job.count("fault");
    job.mark("settled");
    for (std::uint32_t restart = std::max(born, 1U); restart <= restarts; ++restart) {
      const Rank reborn = restart % 2;
      if (restart == born) {
        for (Rank peer = 0; peer < ranks; ++peer) {
          if (peer != reborn) trade(node, peer, records, restart);
        }
      } else {
        await_event(events, Kind::ready, reborn);
        readmit(node, reborn);
        trade(node, reborn, records, restart);
      }
      job.mark("traded");
    }
  });
  job.await("settled", ranks);
  for (std::uint32_t restart = 1; restart <= restarts; ++restart) {
    job.kill(restart % 2);
    job.restart(restart % 2);
    job.await("traded", restart * ranks);
  }
}

TEST(Readmission, AfterACutTakesBothApplicationsAndStartsAfresh) {
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) {
    const Rank peer = 1 - node.rank();
    const Inbox<PeerEvent> events;
    node.on_peer_event(events);
    const auto stale = send_stale(node, peer);
    job.mark("ready");
    for (const auto& sent : stale) EXPECT_TRUE(job.fails_in_time(sent));
    job.mark("noticed");
    job.await("healed");
    if (node.rank() == 1) {
      await_event(events, Kind::ready, peer);
      std::this_thread::sleep_for(8s);  // "Not yet" is no loss, even beyond the timeout.
      EXPECT_EQ(job.count("readmitted"), 0U);
    }
    EXPECT_THAT(send(node, peer, tag, {}).wait(), UndeliveredWith(ErrorCode::peer_lost));
    readmit(node, peer);
    job.mark("readmitted");
    await_event(events, Kind::readmitted, peer);
    trade(node, peer, records_and_tiles);
  });
  job.await("ready", 2);
  job.cut_both_ways({0}, {1});
  job.await("noticed", 2);
  job.processes().heal();
  job.mark("healed");
}

TEST(Restart, BesideARetiredRankJoinsAndFailsWhatNamesItOrAStoppedOne) {
  constexpr Rank ranks = 14;
  Scenario job({.ranks = ranks});
  job.start([&](Node& node) {
    if (node.generation() == 0) {
      job.mark("ready");
      return job.await("end");
    }
    job.mark("replaced");
    job.await("stopped");
    const std::array doomed{receive(node, 6, tag, 0), receive(node, 7, tag, 0)};
    for (const auto& each : doomed) EXPECT_TRUE(job.fails_in_time(each));
    job.mark("end");
  });
  job.await("ready", ranks);
  job.kill({1, 6});
  job.processes().retire({6});
  job.restart(1);
  job.await("replaced");
  job.stop(7);
  job.mark("stopped");
}

}  // namespace
}  // namespace landfall::test
