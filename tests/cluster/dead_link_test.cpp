// A link dies between two ranks that both still reach the others.

#include "bootstrap/join/tree.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

/// Ranks 0 and 1 trade, and the others only run. Each new route is marked, with its relay.
class DeadLink : public testing::Test {
 protected:
  static constexpr Rank ranks = 4;

  void start() {
    job_.start([&](Node& node) {
      if (node.rank() < 2) trade_until_enough(job_, node, 1 - node.rank());
      job_.await("enough");
      if (node.rank() < 2) job_.mark("traded");
      job_.await("traded", 2);
    });
    await_more_rounds(job_);
  }

  void note(LogLevel level, std::string_view line) {
    if (line.find("the link to") == std::string_view::npos) return;
    if (level == LogLevel::warning) job_.mark("warning");
    for (const char* news : {"through rank", "works again"}) {
      if (line.find(news) != std::string_view::npos) job_.mark(news);
    }
  }

  /// Returns once the two trade through rank 2, and could use rank 3 as well.
  void take_a_detour() {
    start();
    job_.cut_both_ways({0}, {1, 3});
    job_.await("through rank", 2);
    await_more_rounds(job_);
    job_.processes().heal({0}, {3});
    job_.processes().heal({3}, {0});
  }

  void finish() {
    await_more_rounds(job_);
    job_.mark("enough");
    job_.finish();
  }

  Scenario job_{{.ranks = ranks, .own_networks = true, .configure = [this](Options& options) {
                   options.log_level = LogLevel::info;
                   options.log_sink = [this](LogLevel level, std::string_view line) {
                     note(level, line);
                   };
                 }}};
};

TEST_F(DeadLink, IsLoggedOnceAtEachEndAndUsedAgainWhenItHeals) {
  start();
  job_.cut({0}, {1});
  job_.await("through rank", 2);
  await_more_rounds(job_);
  job_.processes().heal();
  job_.await("works again", 2);
  job_.stop({2, 3});
  finish();
  EXPECT_EQ(job_.count("warning"), 2U);
}

TEST_F(DeadLink, ThatPassesOnlySmallPacketsIsGoneRound) {
  start();
  filter_input(job_, 1, "ip saddr " + job_.processes().address(0) + " meta length > 1400 drop");
  job_.await("through rank");
  finish();
}

TEST_F(DeadLink, OutlivesARelayThatIsKilled) {
  take_a_detour();
  job_.kill(2);
  finish();
}

TEST_F(DeadLink, OutlivesARelayThatIsStopped) {
  take_a_detour();
  job_.stop(2);
  finish();
}

void trade_with_all(Scenario& job, const Node& node) {
  for (Rank peer = 0; peer < node.size(); ++peer) {
    if (peer != node.rank()) trade(node, peer, records);
  }
  job.meet("traded", node.size());
}

class DeadLinkAtTheStart : public testing::TestWithParam<Rank> {};

/// The lowest child has only higher siblings, and the last has a rank other than 0 as its parent.
INSTANTIATE_TEST_SUITE_P(, DeadLinkAtTheStart, testing::Values(1, 3, 18),
                         testing::PrintToStringParamName());

TEST_P(DeadLinkAtTheStart, BetweenAChildAndItsParentFailsNoJoin) {
  const Rank child = GetParam();
  const Rank ranks = std::max<Rank>(child + 1, 3);
  Scenario job({.ranks = ranks, .own_networks = true});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    job.await("fault");
    trade_with_all(job, Node::join(options, queue));
  });
  job.cut_both_ways({child}, {bootstrap::Tree(child + 1).parent_of(child)});
}

TEST(DeadLinkAtARestart, FailsNoJoin) {
  Scenario job({.ranks = 3, .own_networks = true});
  job.start([&](Node& node) {
    if (node.generation() == 0) {
      if (node.rank() == 0) job.linger("joined");
      job.mark("joined");
      job.await("replaced");
      const Completions readmitted;
      node.readmit(0, readmitted);
      EXPECT_THAT(readmitted.next(), Succeeded());
    } else {
      job.mark("replaced");
    }
    trade_with_all(job, node);
  });
  job.await("joined", 3);
  job.cut_both_ways({0}, {1});
  job.kill(0);
  job.restart(0);
}

}  // namespace
}  // namespace landfall::test
