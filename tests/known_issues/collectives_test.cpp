// Collectives that fail late, or that fail for no fault of their members.

#include "landfall/collectives.hpp"

#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

void expect_barrier_to_end_in_time(Scenario& job, const Node& node) {
  job.inject([] {});  // The clock starts at the post.
  const Transfer entered({}, [&](Bytes&, Callback callback) {
    node.barrier(std::move(callback));
    return OperationId::none;
  });
  const KnownIssue issue("over 10 s");
  EXPECT_TRUE(ends_in_time(job, entered));
}

TEST(Barrier, FailsInTimeIfAMemberHasClosedAndAnotherIsLate) {
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    if (node.rank() == 0) job.await("checked");
    if (node.rank() != 1) return;
    EXPECT_THAT(receive(node, 2, never_sent, 0).wait(), FailedWith(ErrorCode::peer_left));
    expect_barrier_to_end_in_time(job, node);
    job.mark("checked");
  });
}

TEST(Barrier, FailsInTimeIfAMemberWasRestartedBeforeTheFirstAndAnotherIsLate) {
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    if (node.rank() == 2 && node.generation() == 0) job.linger("ready");
    node.on_peer_event([](const PeerEvent&) {});  // So a replacement waits to be readmitted.
    if (node.rank() != 2) job.mark("ready");
    if (node.rank() == 2) {
      job.mark("replaced");
      node.barrier({});
    }
    if (node.rank() == 1) {
      job.await("replaced");
      const Completions readmitted;
      node.readmit(2, readmitted);
      EXPECT_THAT(readmitted.next(), Succeeded());
      expect_barrier_to_end_in_time(job, node);
      job.mark("checked");
    }
    job.await("checked");
  });
  job.await("ready", 3);
  job.kill(2);
  job.restart(2);
}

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
    {
      const KnownIssue issue("rank 2 revoked the channel");
      EXPECT_TRUE(pending.stays_pending(3s)) << pending.wait();
    }
    job.meet("checked", 2);
  });
  job.await("ready", 3);
  job.stop(sleeper);
  job.await("recovered", 2);
  job.resume(sleeper);
}

}  // namespace
}  // namespace landfall::test
