// In a job of two ranks every count is a tie, which the keeper's side wins.

#include <gtest/gtest.h>

#include "tests/sim/plane/job/run.hpp"

namespace landfall::sim::plane {
namespace {

/// Rank 1 is replaced and rank 0 is retired within 5 ms, and neither has exited by the next view.
TEST(TwoRanks, MayBothGoBetweenTwoViewsIfOneGoesFirst) {
  EXPECT_EQ(run_schedule({730'127, Episode{"storm", storm, true}}).violation, "");
}

/// At some moment of a replacement, a cut leaves both old processes on one side, and the keeper
/// and the new process on the other.
void cut_during_a_replacement(Cluster& cluster) {
  Scheduler& world = Scheduler::instance();
  const std::vector<Life*> old = cluster.ranks();
  const Life& heir = cluster.start_rank(1, cluster.spare_host(), /*is_restarted=*/true);
  world.await_writes(heir.process, static_cast<unsigned>(world.choices.between(1, 30)), 1s);
  cluster.separate({&old[0]->process.host, &old[1]->process.host}, Path::cut);
  world.sleep_for(20s);
  const auto goes_on = [&](const Life* life) {
    return life->is_running() && std::max(life->step_began, life->last_sent_at) > world.now() - 3s;
  };
  cluster.witness.require(false, "went_on", "old {}, new {}", std::ranges::any_of(old, goes_on),
                          goes_on(&heir));
}

TEST(TwoRanks, NeverGoOnOnBothSidesOfACutDuringAReplacement) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    const Request request{seed, Episode{"cut", cut_during_a_replacement}, Layout{.size = 2}};
    outcomes.insert(run_schedule(request).violation);
  }
  // Rank 0 may have heard of the change while the keeper cannot know that. Then both sides wait.
  outcomes.erase("went_on: old false, new false");
  EXPECT_EQ(outcomes, (std::set<std::string>{"went_on: old false, new true",
                                             "went_on: old true, new false"}));
}

}  // namespace
}  // namespace landfall::sim::plane
