// A rank that cannot tell that the others have lost it.

#include <thread>

#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

TEST(LostRank, RevokesNoChannelOfSurvivorsWhoseTimeoutIsShorterThanItsOwn) {
  constexpr Rank sleeper = 2;
  Scenario job({.ranks = 3, .configure = [](Options& options) {
                  if (options.rank != sleeper) options.peer_timeout = 2s;
                }});
  job.start([&](Node& node) {
    if (node.rank() == sleeper) {
      Clock::time_point awake_at = Clock::now();
      job.mark("ready");
      // It revokes as soon as it wakes, before it can have read a notice of its loss.
      for (Clock::time_point now = awake_at; now - awake_at < 1s; now = Clock::now()) {
        awake_at = now;
        std::this_thread::sleep_for(100us);
      }
      node.channel(2).revoke("it cannot know what the survivors do there");
      job.mark("revoked");
      return job.await("checked", 2);
    }
    job.mark("ready");
    job.await("fault");
    EXPECT_THAT(receive(node, sleeper, never_sent, 0).wait(), FailedWith(ErrorCode::peer_lost));
    const auto pending = receive(node.channel(2), 1 - node.rank(), never_sent, 0);
    job.mark("recovered");
    job.await("revoked");
    {
      const KnownIssue issue("rank 2 revoked the channel");
      EXPECT_TRUE(pending.stays_pending(1s)) << pending.wait();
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
