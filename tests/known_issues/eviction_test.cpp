// Of the processes that claim one rank, the newest live one keeps it, and the others are told.

#include <csignal>
#include <thread>

#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

/// Marks `name` when the node is told that it has been replaced.
void mark_when_replaced(Scenario& job, const Node& node, const std::string& name) {
  node.on_peer_event([&job, name](const PeerEvent& event) {
    if (event.kind == PeerEvent::Kind::replaced) job.mark(name);
  });
}

/// Rank 1 has two hosts: its own, which is on rank 0's side, and a spare one on rank 2's.
class TwoSides : public testing::Test {
 protected:
  static constexpr Rank spare = 3;

  /// Returns, in the director, once rank 1 has crashed and the sides are cut apart.
  void start() {
    job_.start_unjoined([&](Options options, ReadyQueue& queue) {
      const bool is_spare = options.rank == spare;
      if (is_spare) job_.await("vacant");
      const bool is_replacement = job_.count("fault") > 0;
      options.size = spare;
      if (is_spare) options.rank = 1;
      if (is_replacement) options.join_timeout = 10s;
      const auto node = try_join(options, queue);
      if (node && is_replacement) mark_when_replaced(job_, *node, "evicted");
      if (node && options.rank == 0) {
        node->on_peer_event([&](const PeerEvent& event) {
          if (event.kind == PeerEvent::Kind::ready) job_.mark("met");
        });
      }
      if (node) job_.mark("joined");
      job_.linger("join ended");
    });
    job_.await("join ended", 3);
    EXPECT_EQ(job_.count("joined"), 3U);
    job_.kill(1);
    job_.cut_both_ways({0, 1}, {2, spare});
  }

  void heal_and_settle() {
    job_.processes().heal();
    std::this_thread::sleep_for(8s);
  }

  void TearDown() override { job_.kill({0, 1, 2, spare}); }

  Scenario job_{{.ranks = 4, .own_networks = true}};
};

TEST_F(TwoSides, LeaveTheRankToOneOfTwoReplacements) {
  start();
  job_.restart(1);
  job_.mark("vacant");
  job_.await("join ended", 5);
  heal_and_settle();
  const KnownIssue issue("both replacements");
  EXPECT_LT(job_.count("evicted"), 2U) << "both replacements were told that they are replaced";
}

TEST_F(TwoSides, LeaveTheRankToALiveReplacementRatherThanToDeadOnes) {
  start();
  for (const std::uint32_t died : {1, 2}) {
    job_.restart(1);
    eventually([&] { return job_.count("met") >= died; }, 5s);
    job_.kill(1);
  }
  job_.mark("vacant");
  job_.await("join ended", 4);
  heal_and_settle();
  const KnownIssue issue("only live process");
  EXPECT_EQ(job_.count("evicted"), 0U)
      << "the rank's only live process was told that it is replaced";
}

TEST(Sleeper, IsToldOfItsReplacementAlthoughAllThatItKnewHaveRestarted) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    if (node.generation() == 0) mark_when_replaced(job, node, "old told");
    job.linger("joined");
  });
  job.await("joined", 2);
  job.stop(1);
  const launch::Process& old = job.processes().set_aside(1);
  job.restart(1);
  job.await("joined", 3);
  job.kill(0);
  job.restart(0);
  job.await("joined", 4);
  old.signal(SIGCONT);
  eventually([&] { return job.count("old told") > 0; }, 11s);
  job.kill({0, 1});
  const KnownIssue issue("never told");
  EXPECT_EQ(job.count("old told"), 1U) << "the old process was never told";
}

}  // namespace
}  // namespace landfall::test
