// A replacement's `join` returns only once no rank can complete a receive from the old process.

#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "tests/cluster/partitions.hpp"
#include "tests/cluster/stopping_queue.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::size_t size = 100;

/// A rank that is killed in the end cannot report a failure by its exit code.
[[noreturn]] void pass_and_linger(Scenario& job, std::string_view mark) {
  if (testing::Test::HasFailure()) throw std::runtime_error("this rank has failed");
  job.linger(mark);
}

/// A job of three, and spare hosts on which ranks start again.
class Fencing : public testing::Test {
 protected:
  static constexpr Rank bystander = 0;
  static constexpr Rank sender = 1;
  static constexpr Rank receiver = 2;
  static constexpr Rank spare = 3;

  static Options as(Rank rank, Options options) {
    options.restarted |= options.rank == spare;
    options.rank = rank;
    options.size = spare;
    return options;
  }

  void mark_when_replaced(const Node& node) {
    node.on_peer_event([this](const PeerEvent& event) {
      if (event.kind == PeerEvent::Kind::replaced) job_.mark("evicted");
    });
  }

  /// The sender and the receiver go on trading on their side of it, and nobody is evicted.
  void expect_failure_across(const std::function<void()>& partition) {
    job_.start_unjoined([&](Options options, ReadyQueue& queue) {
      if (options.rank == spare) {
        job_.await("fault");
        options.join_timeout = 11s;
        EXPECT_THAT([&] { Node::join(as(sender, options), queue); },
                    ThrowsMessage<Exception>(HasSubstr("No answer came from ranks 1-2")));
        return job_.mark("enough");
      }
      const Node node = Node::join(as(options.rank, options), queue);
      job_.mark("joined");
      if (node.rank() != bystander) trade_until_enough(job_, node, 3 - node.rank(), records);
      job_.await("enough");
      EXPECT_EQ(inspect(node).peers[sender].generation, 0U);
      pass_and_linger(job_, "checked");
    });
    job_.await("joined", 3);
    await_more_rounds(job_);
    job_.inject(partition);
    job_.await("checked", 3);
    job_.kill({bystander, sender, receiver});
  }

  Scenario job_{{.ranks = 4, .own_networks = true}};
};

TEST_F(Fencing, FailsAcrossAPartitionAndNamesTheRankBeyondIt) {
  expect_failure_across([&] {
    job_.processes().cut_both_ways({sender, receiver}, {bystander, spare});
  });
}

TEST_F(Fencing, DoesNotTakeAPartitionThatRefusesCallsForTwoCrashes) {
  expect_failure_across([&] {
    for (const Rank rank : {sender, receiver}) {
      filter_input(
          job_, rank,
          fmt::format("ip saddr {{ {}, {} }} meta l4proto tcp reject with tcp reset",
                      job_.processes().address(bystander), job_.processes().address(spare)));
    }
  });
}

TEST_F(Fencing, WaitsForARankThatWasStoppedJustBeforeItsCompletion) {
  job_.start_unjoined([&](const Options& options, ReadyQueue& pool) {
    StoppingQueue queue(pool, [&] {
      // The process's other threads get time to answer for it.
      std::this_thread::sleep_for(500ms);
      EXPECT_EQ(job_.count("replaced"), 0U);
    });
    if (options.rank == spare) job_.await("fault");
    const Node node = Node::join(as(options.rank == spare ? sender : options.rank, options), queue);
    if (options.rank == spare) job_.linger("replaced");
    if (node.rank() == bystander) job_.linger("ready");
    catch_up(node, sender + receiver - node.rank());
    if (node.rank() == sender) {
      job_.await("armed");
      const auto sent = send(node, receiver, tag, pattern(size));
      job_.linger("ready");
    }
    const auto received = receive(node, sender, tag, size);
    queue.stop_at_next_push();
    job_.mark("armed");
    EXPECT_TRUE(received.holds(size));
    pass_and_linger(job_, "checked");
  });
  job_.await("ready", 2);
  await_stop(job_, receiver);
  job_.kill(sender);
  std::this_thread::sleep_for(9s);
  job_.resume(receiver);
  job_.await("checked");
  job_.await("replaced");
  job_.kill({bystander, receiver, spare});
}

/// Rank 1 has two hosts: its own, which is on rank 0's side, and the spare one on rank 2's.
class TwoSides : public Fencing {
 protected:
  void start() {
    job_.start_unjoined([&](const Options& options, ReadyQueue& queue) {
      if (options.rank == spare) job_.await("vacant");
      job_.mark("started");
      try {
        const Node node = Node::join(as(options.rank == spare ? 1 : options.rank, options), queue);
        mark_when_replaced(node);
        if (node.generation() > 0) job_.mark("replaced");
        pass_and_linger(job_, "join ended");
      } catch (const Exception& error) {
        EXPECT_THAT(error.what(), HasSubstr("given to a newer process"));
        pass_and_linger(job_, "join ended");
      }
    });
    job_.await("join ended", 3);
    job_.kill(1);
    job_.cut_both_ways({0, 1}, {2, spare});
  }

  void expect_one_holder_after_healing(std::uint32_t claimants) {
    std::this_thread::sleep_for(5s);
    job_.processes().heal();
    job_.await("join ended", 3 + claimants);
    std::this_thread::sleep_for(3s);
    EXPECT_TRUE(eventually([&] { return job_.count("replaced") == job_.count("evicted") + 1; }));
  }
};

TEST_F(TwoSides, LeaveTheRankToOneOfTwoReplacements) {
  start();
  job_.restart(1);
  job_.mark("vacant");
  std::this_thread::sleep_for(3s);
  expect_one_holder_after_healing(2);
  job_.kill({0, 1, 2, spare});
}

TEST_F(TwoSides, LeaveTheRankToALiveReplacementRatherThanToDeadOnes) {
  start();
  for (const std::uint32_t started : {4, 5}) {
    job_.restart(1);
    job_.await("started", started);
    std::this_thread::sleep_for(1s);
    job_.kill(1);
  }
  job_.mark("vacant");
  std::this_thread::sleep_for(3s);
  expect_one_holder_after_healing(1);
  EXPECT_EQ(job_.count("evicted"), 0U);
  job_.kill({0, 2, spare});
}

TEST(JobFolders, KeepEachSideOfAPartitionFromReplacingTheOther) {
  EXPECT_FALSE(partitions::replace_each_side_from_the_other(partitions::by_folder));
}

TEST(JobFolders, ShowThatARankLivesBehindAFirewallThatRefuses) {
  EXPECT_FALSE(partitions::replace_beside_a_firewall(partitions::by_folder));
}

TEST(OldIncarnation, IsRejectedWhenEachSideOfAPartitionReplacesTheOther) {
  EXPECT_FALSE(partitions::replace_each_side_from_the_other(partitions::by_hosts));
}

TEST(OldIncarnation, IsRejectedByARankThatStoppedInACompletionBehindAFirewallThatRefuses) {
  EXPECT_FALSE(partitions::replace_beside_a_firewall(partitions::by_hosts));
}

/// Rank 2 ends without closing, alone on its host, and nobody restarts it.
TEST(JobFolders, HoldUpAReplacementForADeadRankUntilItIsRetired) {
  Scenario job({.ranks = 3, .own_networks = true});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    const Node node = Node::join(options, queue);
    job.linger(node.generation() == 0 ? "joined" : "replaced");
  });
  job.await("joined", 3);
  job.kill({1, 2});
  job.restart(1);
  std::this_thread::sleep_for(7s);
  EXPECT_EQ(job.count("replaced"), 0U) << "it took refusals for a death";
  launch::run_command({landfall_command(), "retire", job.processes().job_dir(), "--ranks=2"});
  job.await("replaced");
  job.kill({0, 1});
}

/// Rank 0 comes back at the port that the sleeper knows.
TEST(Sleeper, IsToldOfItsReplacementByARankThatNeverMetIt) {
  Scenario job({.ranks = 2, .own_networks = true, .configure = [](Options& options) {
                  options.first_port = 7000;
                  options.last_port = 7009;
                }});
  job.start([&](Node& node) {
    node.on_peer_event([&job](const PeerEvent& event) {
      if (event.kind == PeerEvent::Kind::replaced) job.mark("old told");
    });
    job.linger("joined");
  });
  job.await("joined", 2);
  job.stop(1);
  const launch::Process& old = job.processes().set_aside(1);
  job.restart(1);
  std::uint32_t joined = 3;
  job.await("joined", joined);
  for (const Rank rank : {0, 1}) {
    job.kill(rank);
    job.restart(rank);
    job.await("joined", ++joined);
  }
  old.signal(SIGCONT);
  EXPECT_TRUE(eventually([&] { return job.count("old told") > 0; }, 10s));
  job.kill({0, 1});
}

/// It has reported to the root, so the job starts with it.
TEST(Sleeper, InItsFirstJoinEvictsNobodyWhenItWakesBesideItsReplacement) {
  Scenario job({.ranks = 3});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    if (options.rank == 1) job.await("fault");
    if (options.rank == 0) job.mark("root");
    if (options.rank == 2 && job.count("fault") == 0) {
      try {
        const Node node = Node::join(options, queue);
        const Inbox<PeerEvent> events;
        node.on_peer_event(events);
        await_event(events, PeerEvent::Kind::replaced, 2);
      } catch (const Exception& error) {
        EXPECT_THAT(error.what(), testing::AnyOf(HasSubstr("given to a newer process"),
                                                 HasSubstr("has been used already")));
      }
      pass_and_linger(job, "gave way");
    }
    const Node node = Node::join(options, queue);
    job.mark("joined");
    job.await("gave way");
    EXPECT_EQ(inspect(node).peers[2].generation, 1U);
    if (node.rank() == 2) catch_up(node, 2);
    job.meet("checked", 3);
  });
  job.await("root");
  ASSERT_TRUE(eventually([&] { return exists(job.processes().job_dir() / "rank-2"); }));
  std::this_thread::sleep_for(2500ms);  // Two rounds of reports.
  job.stop(2);
  job.await("joined", 2);
  const launch::Process& sleeper = job.processes().set_aside(2);
  job.restart(2);
  job.await("joined", 3);
  sleeper.signal(SIGCONT);
}

TEST(Replacements, OfRanksWhoseHostsDiedTogetherFindEachOtherOnNewOnes) {
  constexpr Rank ranks = 4;
  Scenario job({.ranks = 6, .own_networks = true});
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    const bool is_spare = options.rank >= ranks;
    if (is_spare) job.await("vacant");
    if (is_spare) options.rank -= 3;
    options.restarted = is_spare;
    options.size = ranks;
    const Node node = Node::join(options, queue);
    if (!is_spare) job.linger("joined");
    job.meet("replaced", 2);
    catch_up(node, 3 - node.rank());
    pass_and_linger(job, "met");
  });
  job.await("joined", ranks);
  job.cut_both_ways({1, 2}, {0, 3, 4, 5});
  job.kill({1, 2});
  job.mark("vacant");
  job.await("met", 2);
  job.kill({0, 3, 4, 5});
}

TEST(Replacements, OfAllButOneRankBesideTheirLiveOldProcessesKnowEachOther) {
  Scenario job({.ranks = 5});
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    options.restarted = options.rank >= 3;
    options.rank %= 3;
    options.size = 3;
    if (options.restarted) job.await("joined", 3);
    if (options.restarted) job.meet("starting", 2);
    const Node node = Node::join(options, queue);
    if (!options.restarted) job.linger("joined");
    job.meet("replaced", 2);
    // The later of the two knows the other from the log. The earlier one has had its fence.
    const PeerSnapshot other = inspect(node).peers[1 - node.rank()];
    EXPECT_TRUE(other.generation == 1 || other.state == PeerState::lost);
    EXPECT_TRUE(eventually([&] { return inspect(node).peers[1 - node.rank()].generation == 1; }));
    pass_and_linger(job, "checked");
  });
  job.await("checked", 2);
  job.kill({0, 1, 2, 3, 4});
}

}  // namespace
}  // namespace landfall::test
