// A view must come, however often a rank is restarted that cannot be in it.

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
  EXPECT_EQ(resumed, 3U) << job.count("retired") << " restarts held up the view";
}

using Step = std::function<void(Scenario&)>;

/// The others must work on undisturbed until the fault ends, and rank 2 must join then.
void restart_rank_2_behind(const Step& fault, const Step& repair) {
  Scenario job({.ranks = 3, .own_networks = true});
  job.prepare([&] { job.processes().start_keeper(landfall_command()); });
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    if (options.restarted) job.mark("restarted");
    const Node node = Node::join(options, queue);
    if (!options.restarted) {
      const auto first = until_its_end(next_view(node));
      job.mark("working");
      first.wait();
      const View without_it = next_view(node);
      job.mark("shrunk");
      job.await("restarted");
      std::this_thread::sleep_for(1s);
      EXPECT_THAT(commit(without_it, {1}), Succeeded());
      EXPECT_EQ(sum_of_ranks(without_it), 1U);
      job.mark("committed");
      job.await("committed", 2);
      const View still_without_it = next_view(node);
      EXPECT_THAT(members_of(still_without_it), testing::ElementsAre(0, 1));
      job.mark("went on");
      until_its_end(still_without_it).wait();
    }
    EXPECT_EQ(sum_of_ranks(next_view(node)), 3U);
  });
  job.await("working", 3);
  job.kill(2);
  job.processes().retire({2});
  job.await("shrunk", 2);
  fault(job);
  job.restart(2);
  job.await("went on", 2);
  repair(job);
}

TEST(StalledView, NotByARestartThatIsCutOff) {
  restart_rank_2_behind(
      [](Scenario& job) {
        job.cut_both_ways({2}, {0, 1});
      },
      [](Scenario& job) { job.processes().heal(); });
}

TEST(StalledView, NotByARestartThatTakesNoCalls) {
  const auto nft = [](const char* rules) {
    return [rules](Scenario& job) { job.run_on(2, {"/usr/sbin/nft", rules}); };
  };
  restart_rank_2_behind(nft("table inet wall { chain calls { type filter hook input priority 0; "
                            "tcp flags & (syn | ack) == syn drop; }; }"),
                        nft("delete table inet wall"));
}

}  // namespace
}  // namespace landfall::test
