// A process that has been replaced is told so.

#include <csignal>

#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

/// Marks `name` when the node is told that it has been replaced.
void mark_when_replaced(Scenario& job, const Node& node, const std::string& name) {
  node.on_peer_event([&job, name](const PeerEvent& event) {
    if (event.kind == PeerEvent::Kind::replaced) job.mark(name);
  });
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
