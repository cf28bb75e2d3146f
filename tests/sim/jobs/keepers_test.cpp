#include <gtest/gtest.h>

#include "tests/known_issues/known_issue.hpp"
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

/// Three ranks first reach the new keeper through the others. Their links to it heal, and they
/// crash.
void crash_after_a_relayed_move(Cluster& cluster) {
  Scheduler& world = Scheduler::instance();
  if (static bool was_played = false; std::exchange(was_played, true)) return;
  const std::vector<Life*> lives = cluster.ranks();
  const auto victims = std::span(lives).first(3);
  Host& standby = *cluster.keeper_hosts()[1];
  for (const Life* const life : victims)
    cluster.network.set_path(life->process.host, standby, Path::cut);
  cluster.cut_power(cluster.keepers().front()->host);
  cluster.start_keeper(standby);
  const Time moved = world.now() + 1s;
  cluster.witness.require(cluster.await(30s, [&] { return cluster.are_working(lives, moved); }),
                          "premise", "the new keeper has not taken over");
  cluster.network.open_all_paths();
  world.sleep_for(5s);
  const std::uint64_t view = cluster.witness.newest_view();
  for (Life* const life : victims) cluster.kill(life->process);
  cluster.witness.require(cluster.await(12s, [&] { return cluster.witness.newest_view() > view; }),
                          "resumes_in_time", "the keeper has not seen them crash");
}

TEST(TwoKeepers, LeaveNoRankOnARelayThatItNoLongerNeeds) {
  const Request request{1, Episode{"move", crash_after_a_relayed_move}, Layout{.size = 5}};
  EXPECT_EQ(run_schedule(request).violation, "");
}

/// The log names a new process for a vacant rank, which is killed in its roll call.
template <bool IsRetired>
void kill_a_newcomer(Cluster& cluster) {
  Scheduler& world = Scheduler::instance();
  if (static bool was_played = false; std::exchange(was_played, true)) return;
  const std::vector<Life*> lives = cluster.ranks();
  const Rank rank = *lives[0]->rank;
  cluster.kill(lives[0]->process);
  world.sleep_for(5s);
  cluster.set_paused(lives[1]->process, true);
  Life& newcomer = cluster.start_rank(rank, cluster.spare_host(), /*is_restarted=*/true);
  world.sleep_for(4s);
  cluster.witness.require(newcomer.joined_at == never, "premise", "it has joined");
  cluster.kill(newcomer.process);
  cluster.set_paused(lives[1]->process, false);
  const Life& spare = cluster.start_spare();
  if (IsRetired) cluster.start_retiring({rank});
  cluster.witness.require(cluster.await(40s, [&] { return spare.joined_at != never; }),
                          "replacements_join", "the spare has no rank");
}

TEST(ASpare, GetsARankWhoseNewProcessWasKilledInJoinOnceThatIsRetired) {
  const Request request{1, Episode{"newcomer", kill_a_newcomer<true>}, Layout{.size = 5}};
  EXPECT_EQ(run_schedule(request).violation, "");
}

TEST(ASpare, GetsARankWhoseNewProcessWasKilledInJoin) {
  const Request request{1, Episode{"newcomer", kill_a_newcomer<false>}, Layout{.size = 5}};
  const test::KnownIssue issue("the spare has no rank");
  EXPECT_EQ(run_schedule(request).violation, "");
}

/// Two ranks fall silent to the rest, but have their leases from the keeper until just before they
/// are retired. The witness checks that they take no message of each other's once replaced.
void replace_two_that_the_keeper_has_heard(Cluster& cluster) {
  Scheduler& world = Scheduler::instance();
  if (static bool was_played = false; std::exchange(was_played, true)) return;
  const std::uint64_t view = cluster.witness.newest_view();
  const Hosts side{&cluster.home_of(3), &cluster.home_of(4)};
  cluster.separate(side, Path::cut);
  for (const Host* const host : side)
    cluster.network.set_path(*host, cluster.keepers().front()->host, Path::open);
  world.sleep_for(8600ms);
  cluster.separate(side, Path::cut);
  const Time cut = world.now();
  cluster.witness.require(cluster.await(3s, [&] { return cluster.witness.newest_view() > view; }),
                          "premise", "the two were not retired at once");
  std::vector<Life*> successors;
  for (const Rank rank : {3, 4}) {
    successors.push_back(&cluster.start_rank(rank, cluster.spare_host(), /*is_restarted=*/true));
    world.sleep_for(500ms);
  }
  world.sleep_for(12s);
  const auto has_joined = [](const Life* life) { return life->joined_at != never; };
  cluster.witness.require(std::ranges::all_of(successors, has_joined), "replacements_join",
                          "the ranks have no new processes");
  const auto went_on = [&](const Life& life) {
    return &life.process.host == side[0] && life.last_sent_at > cut + 3s;
  };
  cluster.witness.require(std::ranges::any_of(cluster.witness.lives, went_on), "premise",
                          "the old processes had no lease");
}

TEST(AReplacement, OutwaitsALeaseThatTheKeeperGave) {
  const Request request{1, Episode{"lease", replace_two_that_the_keeper_has_heard},
                        Layout{.size = 5}};
  EXPECT_EQ(run_schedule(request).violation, "");
}

}  // namespace
}  // namespace landfall::sim::plane
