// Joining and aborting while a rank's link to the keeper is dead.

#include "tests/support/by_hosts.hpp"

namespace landfall::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* three_hosts = "198.18.0.1\n198.18.0.2\n198.18.0.3\n";

/// Only a job that the keeper knows can take a replacement.
void replace_rank_1_with_a_cut_of(Rank cut_off) {
  Scenario job({.ranks = 3, .own_networks = true});
  const HostsKeeper keeper(job);
  job.prepare([&] { cut_from_keeper(job, cut_off); });
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    const Node node = Node::join(by_host_list(options, three_hosts), queue);
    if (node.rank() == 1 && node.generation() == 0) job.linger("joined");
    job.meet("joined", 4);
  });
  job.await("joined", 3);
  job.kill(1);
  job.restart(1);
}

TEST(DeadLinkToTheKeeper, OfTheRootFailsNoJoin) { replace_rank_1_with_a_cut_of(0); }

TEST(DeadLinkToTheKeeper, OfAReplacementFailsNoJoin) { replace_rank_1_with_a_cut_of(1); }

/// Rank 1 aborts. Neither it nor the keeper reaches rank 2.
TEST(DeadLinkToTheKeeper, KeepsAnAbortFromNeitherTheLogNorAnyRank) {
  Scenario job({.ranks = 3, .own_networks = true});
  const HostsKeeper keeper(job);
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    const auto join = [&] { return Node::join(by_host_list(options, three_hosts), queue); };
    if (options.restarted) {
      EXPECT_THAT(join, ThrowsMessage<Exception>(HasSubstr("the job has been aborted")));
      return;
    }
    const Node node = join();
    job.mark("joined");
    job.await("fault");
    if (node.rank() == 1) node.abort(7, "enough");
    job.linger("waiting");
  });
  job.await("joined", 3);
  const auto have_met = [&] {
    return !job.run_on(2, {"ss", "-Htn", "state", "established", "dst", "198.18.0.1"}).empty();
  };
  ASSERT_TRUE(eventually(have_met));
  for (const Rank rank : {1, 2}) cut_from_keeper(job, rank);
  job.cut_both_ways({1}, {2});
  for (const Rank rank : {0, 1, 2})
    EXPECT_EQ(job.processes().wait(rank, patience).value_or(launch::Exit{}).code, 7);
  job.kill({1, 2});
  job.restart(0);
}

}  // namespace
}  // namespace landfall::test
