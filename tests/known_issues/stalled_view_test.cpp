// A view that does not come, although the ranks that wait for it can all reach each other.

#include "tests/known_issues/known_issue.hpp"
#include "tests/views/views.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

/// Asks for views until the process is retired, which may happen while it joins.
void run_until_retired(Scenario& job, const Options& options, ReadyQueue& queue) {
  try {
    const Node node = Node::join(options, queue);
    for (;;) {
      const auto waiting = until_its_end(next_view(node));
      job.mark("working");
      waiting.wait();
    }
  } catch (const Exception&) {
    job.mark("retired");
  }
}

/// Rank 3 reaches only the keeper. The 40 s allow for its loss, and for one restart that fails.
TEST(HeavyStalledView, NotWhenACutOffRankIsRestartedWithoutLimit) {
  Scenario job({.ranks = 4, .own_networks = true});
  job.prepare([&] { job.processes().start_keeper(landfall_command(), {.restarts = 1}); });
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    options.recovers = true;
    if (options.rank == 3) return run_until_retired(job, options, queue);
    const Node node = Node::join(options, queue);
    const auto waiting = until_its_end(next_view(node));
    job.mark("working");
    EXPECT_FALSE(waiting.wait().ok());
    EXPECT_THAT(members_of(next_view(node)), testing::ElementsAre(0, 1, 2));
    job.linger("resumed");
  });
  job.await("working", 4);
  job.cut_both_ways({3}, {0, 1, 2});
  while (job.count("resumed") < 3 && job.since_fault() < 40s) {
    if (job.processes().wait(3, 100ms)) job.restart(3);
  }
  for (const Rank rank : {0, 1, 2}) ASSERT_FALSE(job.processes().wait(rank)) << "rank " << rank;
  const std::uint32_t resumed = job.count("resumed");
  job.kill({0, 1, 2, 3});
  const KnownIssue issue("held up the view");
  EXPECT_EQ(resumed, 3U) << job.count("retired") << " restarts held up the view";
}

}  // namespace
}  // namespace landfall::test
