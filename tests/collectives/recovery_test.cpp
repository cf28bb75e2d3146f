// Survivors that go on without a lost member.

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

}  // namespace
}  // namespace landfall::test
