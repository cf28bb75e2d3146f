// A firewall may stop new connections at any point of their handshake, while the old ones and the
// heartbeats on them go on.

#include <thread>

#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

/// Whose new connections stall, and the size of the message that needs one.
using StalledDial = testing::TestWithParam<std::pair<Rank, std::size_t>>;

INSTANTIATE_TEST_SUITE_P(, StalledDial, testing::Values(std::pair(1, 8 * mib), std::pair(0, kib)),
                         [](const auto& info) {
                           return info.param.first == 1 ? "for_a_tile" : "for_a_record";
                         });

/// As behind a stateful firewall on an asymmetric route.
TEST_P(StalledDial, ThatPassesOnlyTheSynFailsBothEndsInTime) {
  const Rank dialler = GetParam().first;
  const std::size_t size = GetParam().second;
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) {
    if (dialler == 1) catch_up(node, 1 - node.rank());
    std::this_thread::sleep_for(1s);
    job.mark("connected");
    job.await("fault");
    EXPECT_TRUE(job.fails_in_time(node.rank() == 0 ? send(node, 1, tag, pattern(size))
                                                   : receive(node, 0, tag, size)));
    job.meet("failed", 2);
  });
  job.await("connected", 2);
  job.inject([&] {
    job.run_on(dialler, {"/usr/sbin/nft",
                         "table inet wall { set dials { type inet_service; flags dynamic; }; "
                         "chain out { type filter hook output priority 0; "
                         "tcp flags syn / syn,ack add @dials { tcp sport } accept; "
                         "tcp sport @dials drop; }; }"});
  });
}

}  // namespace
}  // namespace landfall::test
