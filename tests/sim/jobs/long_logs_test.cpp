// Logs so long that the ranks' copies have dropped commits which a folder or a keeper still has.

#include <gtest/gtest.h>

#include "membership/transcript.hpp"
#include "tests/sim/plane/job/run.hpp"

namespace landfall::sim::plane {
namespace {

void commit_more(Cluster& cluster, std::uint64_t commits) {
  const Duration usual = std::exchange(cluster.plan.step_time, 1ms);
  const std::uint64_t last = cluster.witness.highest_commit() + commits;
  cluster.witness.require(cluster.await(20s + commits * 100ms,
                                        [&] { return cluster.witness.highest_commit() >= last; }),
                          "resumes_in_time", "the job commits no more");
  cluster.plan.step_time = usual;
}

/// The witness then compares the commit that the next view begins from.
void end_the_view(Cluster& cluster) {
  const std::uint64_t view = cluster.witness.newest_view();
  cluster.kill(cluster.ranks().back()->process);
  cluster.witness.require(cluster.await(20s, [&] { return cluster.witness.newest_view() > view; }),
                          "resumes_in_time", "the job has no new view");
}

void lose_an_old_entry(Cluster& cluster) {
  commit_more(cluster, membership::remembered_commits + 50);
  cluster.kill(*cluster.keepers().front());
  std::filesystem::remove(cluster.job_folder() / "log-20");
  cluster.start_keeper(*cluster.keeper_hosts()[0]);
  commit_more(cluster, 3);
  end_the_view(cluster);
}

void restart_on_an_old_folder(Cluster& cluster) {
  commit_more(cluster, 3);
  cluster.back_up_or_restore_folder();
  commit_more(cluster, membership::remembered_commits + 50);
  cluster.kill(*cluster.keepers().front());
  cluster.back_up_or_restore_folder();
  cluster.start_keeper(*cluster.keeper_hosts()[0]);
  commit_more(cluster, 3);
  end_the_view(cluster);
}

void wake_a_keeper_with_a_longer_log(Cluster& cluster) {
  cluster.back_up_or_restore_folder();
  commit_more(cluster, membership::remembered_commits + 50);
  Process& old = *cluster.keepers().front();
  cluster.set_paused(old, true);
  cluster.back_up_or_restore_folder();
  cluster.start_keeper(*cluster.keeper_hosts()[1]);
  commit_more(cluster, 10);
  // No further commit is to hide what the old keeper does.
  const Duration usual = std::exchange(cluster.plan.step_time, 5s);
  Scheduler::instance().sleep_for(1s);
  cluster.set_paused(old, false);
  Scheduler::instance().sleep_for(2s);
  cluster.plan.step_time = usual;
  end_the_view(cluster);
}

/// A schedule may repeat its episode, and runs in a process of its own.
template <void (*Play)(Cluster&)>
std::string violation_in() {
  const auto once = [](Cluster& cluster) {
    if (static bool was_played = false; !std::exchange(was_played, true)) Play(cluster);
  };
  const Request request{1, Episode{"script", once}, Layout{.size = 3, .has_folder = true}};
  return run_schedule(request).violation;
}

TEST(ALongLog, IsMendedByAKeeperThatStartsWithoutAnOldEntry) {
  EXPECT_EQ(violation_in<lose_an_old_entry>(), "");
}

TEST(ALongLog, IsMendedByAKeeperWhoseOwnEndsAmongDroppedCommits) {
  EXPECT_EQ(violation_in<restart_on_an_old_folder>(), "");
}

TEST(ALongLog, LosesNoCommitToAnOldKeeperThatPutsBackItsOwn) {
  EXPECT_EQ(violation_in<wake_a_keeper_with_a_longer_log>(), "");
}

}  // namespace
}  // namespace landfall::sim::plane
