// Survivors that go on without a lost member.

#include <thread>

#include "tests/collectives/posts.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

constexpr Tag never_sent = 5;

Completion barrier_among(const Node& node, const std::vector<Rank>& members) {
  const Completions done;
  Collectives(node.channel(2), Sources::of(members)).barrier(done);
  return done.next();
}

TEST(LostRank, DoesNotRevokeTheFreshChannelOfTheSurvivors) {
  constexpr Rank sleeper = 2;
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    job.mark("ready");
    if (node.rank() == sleeper) {
      job.await("recovered", 2);
      EXPECT_FALSE(barrier_among(node, {0, 1, sleeper}).ok());
      job.mark("failed");
      return job.await("checked", 2);
    }
    job.await("fault");
    EXPECT_THAT(receive(node, sleeper, never_sent, 0).wait(), FailedWith(ErrorCode::peer_lost));
    const auto pending = receive(node.channel(2), 1 - node.rank(), never_sent, 0);
    job.mark("recovered");
    job.await("failed");
    EXPECT_TRUE(pending.stays_pending(3s)) << pending.wait();
    job.meet("checked", 2);
  });
  job.await("ready", 3);
  job.stop(sleeper);
  job.await("recovered", 2);
  job.resume(sleeper);
}

TEST(LostRank, IsLostByEachMemberThatWaitedAlthoughTheFirstVerdictRevokesTheChannel) {
  constexpr Rank sleeper = 2;
  Scenario job({.ranks = 3, .configure = [](Options& options) {
                  if (options.rank == 1) options.peer_timeout = 8s;
                }});
  job.start([&](Node& node) {
    if (node.rank() == sleeper) job.linger("ready");
    const Inbox<PeerEvent> events;
    node.on_peer_event(events);
    job.mark("ready");
    EXPECT_FALSE(barrier_among(node, {0, 1, sleeper}).ok());
    await_event(events, PeerEvent::Kind::lost, sleeper);
    job.meet("lost", 2);
  });
  job.await("ready", 3);
  job.stop(sleeper);
}

TEST(SilentMember, IsKeptIfItsCollectiveIsRevokedWithinAHiccup) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    if (node.rank() == 1) job.linger("ready");
    const Inbox<PeerEvent> events;
    node.on_peer_event(events);
    job.await("fault");
    Collectives group(node.channel(2));
    const Transfer entered = enter_barrier(group);
    EXPECT_TRUE(entered.stays_pending(3s));
    node.channel(2).revoke("enough");
    EXPECT_THAT(entered.wait(), FailedWith(ErrorCode::revoked));
    EXPECT_TRUE(events.stays_empty(7s));
  });
  job.await("ready");
  job.stop(1);
}

TEST(LostRank, DoesNotHoldUpAReplacementWithItsRevocations) {
  constexpr Rank sleeper = 2;
  constexpr Rank restarted = 3;
  // The replacement would wait for as long as its own timeout.
  Scenario job({.ranks = 4, .configure = [](Options& options) {
                  options.peer_timeout = options.rank == restarted ? 3600s : 2s;
                }});
  job.start([&](Node& node) {
    if (node.rank() == restarted && node.generation() == 0) job.linger("ready");
    if (node.rank() == restarted) {
      const auto sent = send(node, restarted, 0, {});
      EXPECT_THAT(receive(node, restarted, 0, 0).wait(), Succeeded());
      return job.mark("checked");
    }
    const auto watch = receive(node, node.rank() == sleeper ? 0 : sleeper, never_sent, 0);
    job.mark("ready");
    EXPECT_THAT(watch.wait(), FailedWith(ErrorCode::peer_lost));
    if (node.rank() == sleeper) {
      EXPECT_THAT(receive(node, 1, never_sent, 0).wait(), FailedWith(ErrorCode::peer_lost));
      node.channel(2).revoke("alone");
      inspect(node);
    }
    job.mark("lost");
    job.await("checked");
  });
  job.await("ready", 4);
  job.stop(sleeper);
  job.await("lost", 2);
  job.kill(restarted);
  job.resume(sleeper);
  job.await("lost", 3);
  job.restart(restarted);
}

TEST(UnadmittedReplacement, RevokesNoChannelOfTheSurvivorsUntilOneReadmitsIt) {
  constexpr Rank restarted = 2;
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    if (node.rank() == restarted) {
      if (node.generation() == 0) job.linger("ready");
      node.channel(2).revoke("it cannot know what the survivors do there");
      job.mark("revoked");
      return job.await("checked", 2);
    }
    const auto pending = receive(node.channel(2), 1 - node.rank(), never_sent, 0);
    job.mark("ready");
    job.await("revoked");
    EXPECT_TRUE(pending.stays_pending(1s)) << pending.wait();
    job.meet("spared", 2);
    if (node.rank() == 0) node.readmit(restarted);
    EXPECT_THAT(pending.wait(), FailedWith(ErrorCode::revoked));
    job.meet("checked", 2);
  });
  job.await("ready", 3);
  job.kill(restarted);
  job.restart(restarted);
}

TEST(UnadmittedReplacement, DoesNotHideTheLoneSurvivorsRevocationFromTheNext) {
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    if (node.rank() == 0) {
      const std::array watches{receive(node, 1, never_sent, 0), receive(node, 2, never_sent, 0)};
      job.mark("ready");
      for (const Transfer& watch : watches) watch.wait();
      job.mark("alone");
      job.await("replaced");
      node.channel(2).revoke("abandoned");
      inspect(node);
      job.mark("revoked");
    } else if (node.generation() == 0) {
      job.linger("ready");
    } else if (node.rank() == 1) {
      const Inbox<PeerEvent> events;
      node.on_peer_event(events);
      job.mark("replaced");
      await_event(events, PeerEvent::Kind::ready, 2);
      block_on_success([&](Callback done) { node.readmit(2, std::move(done)); });
      EXPECT_THAT(receive(node.channel(2), 2, 0, 0).wait(), FailedWith(ErrorCode::revoked));
    } else {
      const auto to_the_first = send(node.channel(2), 1, 0, {});
      const auto sent = send(node.channel(2), 2, 0, {});
      EXPECT_THAT(receive(node.channel(2), 2, 0, 0).wait(), FailedWith(ErrorCode::revoked));
      EXPECT_THAT(to_the_first.wait(), FailedWith(ErrorCode::revoked));
    }
    job.meet("checked", 3);
  });
  job.await("ready", 3);
  job.kill({1, 2});
  job.await("alone");
  job.processes().retire({2});
  job.restart(1);
  job.await("revoked");
  job.restart(2);
}

/// Both joins wait for the survivor, so each replacement starts with the other live, and neither
/// has a reason to call.
TEST(ReplacementsThatJoinedTogether, HearOfEachOthersRevocationsAfterTheSurvivorHasLeft) {
  constexpr Rank survivor = 2;
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    if (node.rank() == survivor) {
      job.mark("ready");
      job.await("replaced", 2);
      node.close();
      return job.mark("closed");
    }
    if (node.generation() == 0) job.linger("ready");
    node.on_peer_event([&](const PeerEvent& event) {
      if (event.kind == PeerEvent::Kind::ready) node.readmit(event.peer);
    });
    const Completions ended;
    const auto ignore = [](const Message&) {};
    node.channel(2).subscribe(0, {}, ignore, ended);
    job.mark("replaced");
    job.await("closed");
    if (node.rank() == 0) node.channel(2).revoke("enough");
    EXPECT_THAT(ended.next(), FailedWith(ErrorCode::revoked));
    job.meet("checked", 2);
  });
  job.await("ready", 3);
  job.stop(survivor);
  job.kill({0, 1});
  job.restart(0);
  job.restart(1);
  std::this_thread::sleep_for(1s);
  job.resume(survivor);
}

TEST(LoneSurvivor, ThatIsAReplacementItselfHoldsUpNoRankThatItReadmits) {
  // Rank 0's replacement would wait for as long as its own timeout.
  Scenario job({.ranks = 4, .configure = [](Options& options) {
                  if (options.rank == 0) options.peer_timeout = 3600s;
                }});
  job.start([&](Node& node) {
    const Inbox<PeerEvent> events;
    node.on_peer_event(events);
    const auto readmit_when_ready = [&](Rank rank) {
      await_event(events, PeerEvent::Kind::ready, rank);
      block_on_success([&](Callback done) { node.readmit(rank, std::move(done)); });
    };
    if (node.generation() == 0) {
      if (node.rank() == 1) job.linger("ready");
      job.mark("ready");
      readmit_when_ready(1);
      job.linger("admitted");
    }
    if (node.rank() == 0) {
      EXPECT_THAT(receive(node, 1, 0, 0).wait(), Succeeded());
      return;
    }
    std::vector<Transfer> watches;
    for (const Rank rank : {0, 2, 3}) watches.push_back(receive(node, rank, never_sent, 0));
    for (const Transfer& watch : watches) watch.wait();
    node.channel(2).revoke("roll back");
    inspect(node);
    job.mark("revoked");
    readmit_when_ready(0);
    EXPECT_THAT(send(node, 0, 0, {}).wait(), Succeeded());
  });
  job.await("ready", 4);
  job.kill(1);
  job.restart(1);
  job.await("admitted", 3);
  job.kill({0, 2, 3});
  job.await("revoked");
  job.processes().retire({2, 3});
  job.restart(0);
}

}  // namespace
}  // namespace landfall::test
