// A rank that runs only now and then still gets its messages, and its errors.

#include <csignal>
#include <thread>

#include "os/affinity.hpp"
#include "tests/cluster/quota.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

TEST(ShortTurns, CompleteReceivesAfterAnotherRankHasDied) {
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    if (node.rank() == 2) job.linger("ready");
    job.mark("ready");
    job.await("lapsed");
    const Clock::time_point began = Clock::now();
    for (int round = 0; round < 3; ++round) trade(node, 1 - node.rank(), records, round);
    EXPECT_LT(Clock::now() - began, 10s);
    job.mark("traded");
  });
  job.await("ready", 3);
  job.kill(2);
  for (int turn = 0; turn < 25 && job.count("traded") < 2; ++turn) {
    if (turn == 8) job.mark("lapsed");
    job.processes().signal(0, SIGSTOP);
    std::this_thread::sleep_for(900ms);
    job.processes().signal(0, SIGCONT);
    std::this_thread::sleep_for(100ms);
  }
}

TEST(ShortTurns, UnderACpuQuotaReportAStoppedPeerInTime) {
  std::optional<Quota> quota;
  Scenario job({.ranks = 2});
  job.prepare([&] { quota.emplace(50'000); });
  if (quota && !quota->is_set()) GTEST_SKIP() << "needs a control group of its own";
  job.start([&](Node& node) {
    if (node.rank() == 1) job.linger("ready");
    const auto received = receive(node, 1, never_sent, 0);
    const auto busy = spin_threads(32);
    job.mark("ready");
    job.await("fault");
    EXPECT_TRUE(job.fails_in_time(received));
  });
  job.await("ready", 2);
  EXPECT_TRUE(quota->add(job.processes().pid(0)));
  std::this_thread::sleep_for(3s);
  job.stop(1);
}

}  // namespace
}  // namespace landfall::test
