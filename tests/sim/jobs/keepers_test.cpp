#include <gtest/gtest.h>

#include "tests/sim/plane/job/run.hpp"

namespace landfall::sim::plane {
namespace {

/// Two ranks reach the new keeper only through the others, and then find the old one awake.
template <bool LinksHeal>
void wake_the_old_keeper(Cluster& cluster) {
  Scheduler& world = Scheduler::instance();
  if (&cluster.keepers().front()->host != cluster.keeper_hosts()[0]) return;  // It has been played.
  const std::vector<Life*> lives = cluster.ranks();
  Host& standby = *cluster.keeper_hosts()[1];
  for (const Life* const life : std::span(lives).first(2))
    cluster.network.set_path(life->process.host, standby, Path::cut);
  cluster.set_paused(*cluster.keepers().front(), true);
  cluster.start_keeper(standby);
  const auto await_work = [&](Duration limit) {
    const Time now = world.now();
    const std::uint64_t commit = cluster.witness.highest_commit();
    return cluster.await(limit, [&] {
      return cluster.witness.highest_commit() > commit + 1 && cluster.are_working(lives, now);
    });
  };
  cluster.witness.require(await_work(30s), "premise", "the new keeper has not taken over");
  LinksHeal ? cluster.heal() : cluster.set_paused(*cluster.keepers().front(), false);
  // Far sooner than a request gives up.
  for (const Time end = world.now() + 20s; world.now() < end;)
    cluster.witness.require(await_work(4s), "resumes_in_time", "ranks stay with the old keeper");
}

TEST(TwoKeepers, LoseNoRankThatWentBackToTheOldOne) {
  const Request request{1, Episode{"wake", wake_the_old_keeper<true>}, Layout{.size = 5}};
  EXPECT_EQ(run_schedule(request).violation, "");
}

TEST(TwoKeepers, LoseNoRankWhoseLinkToTheNewOneStaysDead) {
  const Request request{1, Episode{"wake", wake_the_old_keeper<false>}, Layout{.size = 5}};
  EXPECT_EQ(run_schedule(request).violation, "");
}

}  // namespace
}  // namespace landfall::sim::plane
