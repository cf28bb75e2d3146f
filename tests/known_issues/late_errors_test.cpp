// Faults that real processes report after the promised 10 s, or never.

#include <thread>

#include "tests/cluster/quota.hpp"
#include "tests/cluster/resources.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

/// Six ranks, with 32 busy threads each, share a tenth of a core.
TEST(LateError, NotUnderASmallCpuQuota) {
  constexpr Rank ranks = 7;
  constexpr Rank victim = 0;
  constexpr int one_core = 100'000;  // While the threads start and end.
  std::optional<Quota> quota;
  Scenario job({.ranks = ranks});
  job.prepare([&] { quota.emplace(one_core); });
  if (quota && !quota->is_set()) GTEST_SKIP() << "needs a control group of its own";
  job.start([&](Node& node) {
    if (node.rank() == victim) job.linger("ready");
    const auto received = receive(node, victim, never_sent, 0);
    job.mark("ready");
    job.await("limited");
    const auto busy = spin_threads(32);
    job.mark("busy");
    job.await("fault");
    {
      const KnownIssue issue("s after the fault");
      EXPECT_TRUE(job.fails_in_time(received));
    }
    job.linger("checked");
  });
  job.await("ready", ranks);
  for (const Rank rank : ranks_between(1, ranks))
    EXPECT_TRUE(quota->add(job.processes().pid(rank)));
  job.mark("limited");
  job.await("busy", ranks - 1);
  EXPECT_TRUE(quota->set(one_core / 10));
  job.stop(victim);
  std::this_thread::sleep_for(11s);
  EXPECT_TRUE(quota->set(one_core));
  job.await("checked", ranks - 1);
  job.kill(ranks_between(1, ranks));
}

/// The sender can still make calls, so it is heard, but it cannot be called for the tile.
TEST(LateError, NotForATileFromAHostWhoseAddressHasChanged) {
  constexpr std::size_t size = 4 * mib;
  Scenario job({.ranks = 3, .own_networks = true});
  job.start([&](Node& node) {
    if (node.rank() == 2) job.linger("ready");
    trade(node, 1 - node.rank(), {size});
    job.mark("ready");
    job.await("fault");
    if (node.rank() == 1) {
      std::this_thread::sleep_for(3s);
      const auto sent = send(node, 0, tag, pattern(size));
      job.linger("sent");
    }
    {
      const KnownIssue issue("over 10 s", KnownIssue::Shows::rarely);
      EXPECT_TRUE(ends_in_time(job, receive(node, 1, tag, size)));
    }
    job.linger("checked");
  });
  job.await("ready", 3);
  job.inject([&] {
    launch::run_command(job.processes().on_rank(1, {"/sbin/ip", "-batch", "-"}),
                        "address flush dev star0\naddress add 198.18.1.1/16 dev star0\n");
  });
  job.await("checked");
  job.kill({0, 1, 2});
}

}  // namespace
}  // namespace landfall::test
