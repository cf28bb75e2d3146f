// Jobs that are larger than a replacement's sample, so that the keeper answers for most ranks.

#include <gtest/gtest.h>

#include "tests/sim/plane/job/run.hpp"

namespace landfall::sim::plane {
namespace {

bool has_joined(const Life* life) { return life->joined_at != never; }

/// The rest of a schedule takes long at this size, so each episode here ends it.
std::string outcome_of(void (*play)(Cluster&), const Layout& layout) {
  return run_schedule({1, Episode{"large", play}, layout}).violation;
}

void end_schedule(Cluster& cluster) { cluster.witness.require(false, "played", "all held"); }

void move_a_host(Cluster& cluster) {
  Scheduler& world = Scheduler::instance();
  const Layout& layout = cluster.layout;
  const std::uint64_t view = cluster.witness.newest_view();
  const Time fault = world.now();
  cluster.cut_power(cluster.home_of(0));
  cluster.await(12s, [&] { return cluster.witness.newest_view() > view; });
  Host& spare = cluster.spare_host();
  for (Rank rank = 0; rank < layout.ranks_per_host; ++rank)
    cluster.start_rank(rank, spare, /*is_restarted=*/true);
  const Time started = world.now();
  const auto is_whole = [&] {
    return cluster.ranks().size() == layout.size && cluster.are_working(cluster.ranks(), started);
  };
  cluster.witness.require(cluster.await(fault + 20s - world.now(), is_whole), "resumes_in_time",
                          "the job is not whole after 20 s");
  // That would be one call each way for each pair.
  cluster.witness.require(spare.calls < 2 * layout.ranks_per_host * layout.size, "no_storm",
                          "the spare host had a part in {} calls", spare.calls);
  end_schedule(cluster);
}

TEST(InALargeJob, ReplacementsNeitherCallEveryRankNorAreCalledByIt) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "128 simulated ranks are too slow under a sanitizer";
#endif
  EXPECT_EQ(outcome_of(move_a_host, {.size = 128, .ranks_per_host = 8}), "played: all held");
}

void replace_beside_a_paused_rank(Cluster& cluster) {
  Scheduler& world = Scheduler::instance();
  // Rank 0's first sample has rank 1, and then every second or third.
  const auto lives = cluster.ranks();
  Process& sleeper = (*std::ranges::find(lives, Rank{2}, &Life::rank))->process;
  cluster.set_paused(sleeper, true);
  const Life& successor = cluster.start_rank(0, cluster.spare_host(), /*is_restarted=*/true);
  world.sleep_for(4500ms);
  cluster.witness.require(!has_joined(&successor), "fences", "it did not wait for rank 2");
  cluster.set_paused(sleeper, false);
  cluster.witness.require(cluster.await(1s, [&] { return has_joined(&successor); }),
                          "replacements_join", "it still waits");
  end_schedule(cluster);
}

TEST(InALargeJob, AReplacementWaitsForAPausedRankOutsideItsSample) {
  EXPECT_EQ(outcome_of(replace_beside_a_paused_rank, {.size = 40, .ranks_per_host = 4}),
            "played: all held");
}

}  // namespace
}  // namespace landfall::sim::plane
