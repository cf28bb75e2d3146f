#include <numeric>
#include <thread>

#include "tests/collectives/posts.hpp"
#include "tests/support/no_relays.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

/// More than have standing connections to each other, and enough for a second level in the trees.
constexpr Rank crowd = 14;
constexpr Rank victim = crowd - 1;
constexpr Tag tag = 5;
const Sources everyone = Sources::any();

enum class Fault { kill, stop };

class CollectiveFault : public testing::TestWithParam<Fault> {
 protected:
  void strike() {
    if (GetParam() == Fault::kill) job_.kill(victim);
    if (GetParam() == Fault::stop) job_.stop(victim);
  }

  void expect_failure_in_time(const Transfer& operation) {
    const Completion& done = operation.wait();
    EXPECT_THAT(done, FailedOrRevokedWith(ErrorCode::peer_lost));
    EXPECT_TRUE(job_.fails_in_time(done, done.error.code));
    EXPECT_THAT(done.error.message, testing::HasSubstr("rank 13"));
  }

  Scenario job_{{.ranks = crowd}};
};
INSTANTIATE_TEST_SUITE_P(, CollectiveFault, testing::Values(Fault::kill, Fault::stop),
                         [](auto fault) { return fault.param == Fault::kill ? "Kill" : "Stop"; });

// Only ranks 1 and 2 enter. Neither talks to the victim, and their root stays out.
TEST_P(CollectiveFault, ReachesMembersWhileOthersHaveNotEntered) {
  job_.start([&](Node& node) {
    if (node.rank() == 1 || node.rank() == 2) {
      Collectives tiles(node.channel(1));
      Collectives sums(node.channel(2));
      const std::vector posted{enter_barrier(node.collectives()),
                               receive_multicast(tiles, 0, everyone, tag, mib),
                               allreduce(sums, std::vector<double>(100'000), Reduce::sum)};
      job_.mark("ready");
      for (const Transfer& operation : posted) expect_failure_in_time(operation);
      job_.mark("failed");
    } else {
      if (node.rank() == victim) job_.linger("ready");
      job_.mark("ready");
      job_.await("failed", 2);
      EXPECT_THAT(enter_barrier(node.collectives()).wait(),
                  FailedOrRevokedWith(ErrorCode::peer_lost));
    }
    job_.meet("done", crowd - 1);
  });
  job_.await("ready", crowd);
  strike();
}

TEST_P(CollectiveFault, InMidFlightFailsEveryoneAndSurvivorsCarryOn) {
  job_.start([&](Node& node) {
    Collectives& group = node.collectives();
    for (std::uint64_t round = 0;; ++round) {
      const Transfer tile = node.rank() == 0 ? multicast(group, everyone, tag, pattern(mib, round))
                                             : receive_multicast(group, 0, everyone, tag, mib);
      const Transfer sum = allreduce(group, std::vector(50'000, 1), Reduce::sum);
      if (round == 2) job_.mark("busy");
      if (tile.wait().ok()) {
        EXPECT_TRUE(tile.holds(mib, round));
      } else {
        expect_failure_in_time(tile);
      }
      if (!sum.wait().ok()) {
        expect_failure_in_time(sum);
        break;
      }
      EXPECT_TRUE(result_of<int>(sum) == std::vector<int>(50'000, crowd));
    }
    std::vector<Rank> survivors(victim);
    std::iota(survivors.begin(), survivors.end(), 0);
    Collectives fresh(node.channel(1), Sources::of(survivors));
    EXPECT_THAT(result_of<int>(allreduce(fresh, std::vector{1}, Reduce::sum)),
                ElementsAre(crowd - 1));
  });
  job_.await("busy", crowd);
  strike();
}

TEST(CollectiveFaults, OneBadLinkWithADetourFailsNothing) {
  Scenario job({.ranks = 4, .own_networks = true});
  job.start([&](Node& node) {
    job.mark("joined");
    job.await("fault");
    EXPECT_THAT(barrier(node), Succeeded());
    job.meet("done", 4);
  });
  job.await("joined", 4);
  job.cut_both_ways({0}, {3});
}

TEST(CollectiveFaults, OneBadLinkWithNoDetourFailsMembersThatLostNobody) {
  Scenario job({.ranks = 4, .own_networks = true, .configure = without_relays});
  job.start([&](Node& node) {
    job.mark("joined");
    job.await("fault");
    // Ranks 1 and 2 hear from everyone, and so pass the first barrier.
    Completion done = barrier(node);
    if (node.rank() % 3 != 0 && done.ok()) done = barrier(node);
    EXPECT_THAT(done, FailedOrRevokedWith(ErrorCode::peer_lost));
    EXPECT_TRUE(job.fails_in_time(done, done.error.code));
    job.meet("done", 4);
  });
  job.await("joined", 4);
  job.cut_both_ways({0}, {3});
}

TEST(CollectiveFaults, AShortPauseCostsOnlyTime) {
  Scenario job({.ranks = 4});
  job.start([&](Node& node) {
    job.mark("joined");
    job.await("fault");
    EXPECT_THAT(result_of<int>(allreduce(node.collectives(), std::vector{1}, Reduce::sum)),
                ElementsAre(4));
  });
  job.await("joined", 4);
  job.stop(2);
  std::this_thread::sleep_for(3s);
  job.resume(2);
}

TEST(CollectiveFaults, AMemberThatLeavesEarlyFailsEveryone) {
  Scenario job({.ranks = crowd});
  job.start([&](Node& node) {
    if (node.rank() == victim) return job.await("entered", crowd - 1);
    const Transfer entered = enter_barrier(node.collectives());
    job.mark("entered");
    EXPECT_THAT(entered.wait(), FailedOrRevokedWith(ErrorCode::peer_left));
  });
}

/// The root, a leaf below it, a rank that waits for its child, and that child. None is next to the
/// victim in the tree.
class MemberThatLeft : public testing::TestWithParam<Rank> {};
INSTANTIATE_TEST_SUITE_P(, MemberThatLeft, testing::Values(0, 1, 8, 9));

TEST_P(MemberThatLeft, FailsTheOnlyRankThatHasEnteredEarlier) {
  Nodes nodes(crowd);
  const Transfer entered = enter_barrier(nodes[GetParam()].collectives());
  nodes[victim].close();
  EXPECT_THAT(entered.wait(), FailedWith(ErrorCode::peer_left));
  EXPECT_EQ(entered.wait().peer, victim);
}

TEST_P(MemberThatLeft, FailsTheOnlyRankThatEntersLater) {
  Nodes nodes(crowd);
  Node& node = nodes[GetParam()];
  nodes[victim].close();
  EXPECT_THAT(receive(node, victim, tag, 0).wait(), FailedWith(ErrorCode::peer_left));
  const Transfer entered = enter_barrier(node.collectives());
  EXPECT_THAT(entered.wait(), FailedWith(ErrorCode::peer_left));
  EXPECT_THAT(entered.wait().error.message, testing::HasSubstr("rank 13"));
}

// Rank 1 cannot tell this from a recovery in which rank 0 is merely slower, so it must wait.
TEST(CollectiveFaults, AFirstBarrierWaitsForALateMemberToReadmitAReplacement) {
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    if (node.rank() == 2 && node.generation() == 0) job.linger("ready");
    node.on_peer_event([](const PeerEvent&) {});  // So a replacement waits to be readmitted.
    job.mark(node.rank() == 2 ? "replaced" : "ready");
    job.await(node.rank() == 0 ? "waited" : "replaced");
    if (node.rank() != 2) {
      const Completions readmitted;
      node.readmit(2, readmitted);
      EXPECT_THAT(readmitted.next(), Succeeded());
    }
    const Transfer sum = allreduce(node.collectives(), std::vector{1}, Reduce::sum);
    if (node.rank() == 1) {
      EXPECT_TRUE(sum.stays_pending(11s));
      job.mark("waited");
    }
    EXPECT_THAT(result_of<int>(sum), ElementsAre(3));
  });
  job.await("ready", 3);
  job.kill(2);
  job.restart(2);
}

TEST(CollectiveFaults, AMemberThatClosesMidwayFailsTheOthersBeforeTheRootHasEntered) {
  Nodes nodes(3);
  Collectives first(nodes[1].channel(1));
  Collectives second(nodes[2].channel(1));
  const Transfer staying = enter_barrier(first);
  const Transfer leaving = enter_barrier(second);
  nodes[2].close();
  EXPECT_EQ(leaving.wait().error.code, ErrorCode::closed);
  // The news of its leaving may arrive before its revocation.
  EXPECT_THAT(staying.wait(), FailedOrRevokedWith(ErrorCode::peer_left));
  EXPECT_THAT(receive(nodes[0].channel(1), 1, tag, 0).wait(), FailedWith(ErrorCode::revoked));
}

TEST(CollectiveFaults, NoOperationMixesTwoLivesOfAMember) {
  Nodes nodes(3);
  const Transfer root = enter_barrier(nodes[0].collectives());
  enter_barrier(nodes[1].collectives());
  ASSERT_TRUE(
      eventually([&] { return inspect(nodes[0]).peers[1].counters.messages_received > 0; }));
  nodes.destroy(1);
  nodes.replace(1);
  EXPECT_THAT(root.wait(), FailedOrRevokedWith(ErrorCode::peer_lost));
}

/// Rank 2 is replaced with nothing pending, and readmitted by the others.
void restart_last_of_three(Nodes& nodes) {
  nodes.destroy(2);
  nodes.replace(2);
  const Completions readmitted;
  for (const Rank rank : {0, 1}) {
    nodes[rank].readmit(2, readmitted);
    EXPECT_THAT(readmitted.next(), Succeeded());
  }
}

void pass_a_barrier(const std::vector<Collectives*>& members) {
  std::vector<Transfer> entered;
  entered.reserve(members.size());
  for (Collectives* member : members) entered.push_back(enter_barrier(*member));
  for (const Transfer& each : entered) EXPECT_THAT(each.wait(), Succeeded());
}

TEST(CollectiveFaults, ARestartBetweenBarriersFailsTheNextOneEverywhere) {
  Nodes nodes(3);
  pass_a_barrier({&nodes[0].collectives(), &nodes[1].collectives(), &nodes[2].collectives()});
  restart_last_of_three(nodes);
  // One at a time, so the replacement's must fail although nobody else has entered.
  for (const Rank rank : {2, 0, 1}) {
    const Completion done = barrier(nodes[rank]);
    EXPECT_THAT(done, FailedWith(ErrorCode::revoked));
    EXPECT_THAT(done.error.message, testing::HasSubstr("rank 2 was restarted"));
  }
}

TEST(CollectiveFaults, ARestartSparesUnusedCollectivesAndThoseOfOtherRanks) {
  Nodes nodes(3);
  Collectives first(nodes[0].channel(1), Sources::of({0, 1}));
  Collectives second(nodes[1].channel(1), Sources::of({0, 1}));
  pass_a_barrier({&first, &second});
  restart_last_of_three(nodes);
  pass_a_barrier({&first, &second});
  pass_a_barrier({&nodes[0].collectives(), &nodes[1].collectives(), &nodes[2].collectives()});
}

TEST(CollectiveFaults, ClosingStraightAfterwardsFailsNoSlowerRank) {
  for (unsigned round = 0; round < 10; ++round) {
    Nodes nodes(crowd);
    const Completions completions;
    for (Rank rank = 0; rank < crowd; ++rank) {
      nodes[rank].barrier([&, rank](Completion done) {
        nodes[rank].close();
        completions(std::move(done));
      });
      nodes.pool(rank).submit([=] { std::this_thread::sleep_for((rank * 7 + round) % 11 * 2ms); });
    }
    for (Rank rank = 0; rank < crowd; ++rank) EXPECT_THAT(completions.next(), Succeeded());
  }
}

TEST(CollectiveFaults, ClosingStraightAfterwardsRevokesNothingWhileADepartureIsBeingReported) {
  Nodes nodes(3);
  const Sources members = Sources::of({1, 2});
  // These take many turns to fail when rank 1 leaves, and the barrier's guard comes after them.
  for (int i = 0; i < 200'000; ++i)
    nodes[2].channel(1).receive(members, 1, {}, [](const Completion&) {});
  inspect(nodes[2]);
  Collectives at_root(nodes[1].channel(0), members);
  Collectives at_leaf(nodes[2].channel(0), members);
  const Completions last;
  const Inbox<bool> resume;
  const Inbox<bool> release;
  const Transfer first = enter_barrier(at_root);
  inspect(nodes[1]);
  // The root's worker is held, so that the leaf cannot finish before its own worker is.
  nodes.pool(1).submit([=] { release.next(); });
  at_leaf.barrier([&](Completion done) {
    nodes[2].close();
    last(std::move(done));
  });
  ASSERT_TRUE(eventually([&] { return inspect(nodes[2]).peers[1].counters.messages_sent > 0; }));
  inspect(nodes[2]);  // Its worker has now posted the barrier's last step.
  nodes.pool(2).submit([=] { resume.next(); });
  release(true);
  EXPECT_THAT(first.wait(), Succeeded());

  const Transfer from_root = receive(nodes[0], 1, 1, 0);
  const Transfer from_leaf = receive(nodes[0], 2, 1, 0);
  const std::jthread leaver([&] { nodes[1].close(); });
  EXPECT_THAT(from_root.wait(), FailedWith(ErrorCode::peer_left));
  std::this_thread::sleep_for(2ms);  // Rank 2 hears of it at about the same time.
  resume(true);
  EXPECT_THAT(last.next(), Succeeded());
  EXPECT_THAT(from_leaf.wait(), FailedWith(ErrorCode::peer_left));
}

TEST(HeavyCollectives, ABarrierOfTwoHundredRanksTakesFewSockets) {
  Scenario job({.ranks = 200});
  job.start([&](Node& node) {
    const auto sum = allreduce(node.collectives(), std::vector{node.rank()}, Reduce::sum);
    EXPECT_THAT(result_of<Rank>(sum), ElementsAre(199 * 200 / 2));
    EXPECT_THAT(barrier(node), Succeeded());
    EXPECT_LE(inspect(node).sockets_peak, 32);
  });
}

}  // namespace
}  // namespace landfall::test
