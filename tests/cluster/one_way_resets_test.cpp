// A long timeout outlasts a firewall's resets, and still hides no crash.

#include <thread>

#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

/// The first packet to be rejected is a heartbeat or a bare acknowledgement, so there are many.
void expect_resets_to_lose_nobody(std::chrono::seconds read_late_by) {
  constexpr Rank ranks = 5;
  Scenario job({.ranks = ranks, .own_networks = true, .configure = [](Options& options) {
                  options.peer_timeout = 60s;
                }});
  job.start([&](Node& node) {
    const auto awaited = receive(node, node.rank() == 0 ? 1 : 0, never_sent, 0);
    job.mark("ready");
    job.await("fault");
    EXPECT_TRUE(awaited.stays_pending(7s + read_late_by));
    if (testing::Test::HasFailure())
      throw std::runtime_error("it failed before it would be killed");
    job.linger("checked");
  });
  job.await("ready", ranks);
  std::this_thread::sleep_for(1s);
  const auto late = ranks_between(1, read_late_by > 0s ? ranks : 1);
  for (const Rank rank : late) job.stop(rank);
  job.inject([&] { filter_input(job, 0, "meta l4proto tcp reject with tcp reset"); });
  std::this_thread::sleep_for(read_late_by);
  for (const Rank rank : late) job.resume(rank);
  job.await("checked", ranks);
  job.kill(ranks_between(0, ranks));
}

TEST(OneWayResets, LoseNobodyWithinALongTimeout) { expect_resets_to_lose_nobody(0s); }

TEST(OneWayResets, LoseNobodyIfTheyAreReadLate) { expect_resets_to_lose_nobody(1s); }

TEST(OneWayResets, LoseNobodyIfTheyAreReadAfterAPause) { expect_resets_to_lose_nobody(4s); }

TEST(LongTimeout, HidesNoCrashOnAnotherHost) {
  Scenario job({.ranks = 2, .own_networks = true, .configure = [](Options& options) {
                  options.peer_timeout = 10min;
                }});
  job.start([&](Node& node) {
    if (node.rank() == 1) job.linger("ready");
    const auto awaited = receive(node, 1, never_sent, 0);
    job.mark("ready");
    job.await("stopped");
    EXPECT_TRUE(job.fails_in_time(awaited));
  });
  job.await("ready", 2);
  std::this_thread::sleep_for(1s);
  job.stop(1);
  std::this_thread::sleep_for(3s);
  job.kill(1);
  job.mark("stopped");
}

}  // namespace
}  // namespace landfall::test
