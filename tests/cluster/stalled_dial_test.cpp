// A firewall may stop new connections at any point of their handshake, while the old ones and the
// heartbeats on them go on.

#include <fmt/ranges.h>

#include <set>
#include <sstream>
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
void pass_only_the_syn(Rank dialler, std::size_t size, bool may_call_back) {
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) {
    if (dialler == 1) catch_up(node, 1 - node.rank());
    std::this_thread::sleep_for(1s);
    job.mark("connected");
    job.await("fault");
    const Transfer transfer =
        node.rank() == 0 ? send(node, 1, tag, pattern(size)) : receive(node, 0, tag, size);
    if (may_call_back) {
      EXPECT_THAT(transfer.wait(), Succeeded());
    } else {
      EXPECT_TRUE(job.fails_in_time(transfer));
    }
    job.meet("ended", 2);
  });
  job.await("connected", 2);
  job.inject([&] {
    for (const Rank rank : {0, 1}) {
      if (may_call_back && rank != dialler) continue;
      job.run_on(rank, {"/usr/sbin/nft",
                        "table inet wall { set dials { type inet_service; flags dynamic; }; "
                        "chain out { type filter hook output priority 0; "
                        "tcp flags syn / syn,ack add @dials { tcp sport } accept; "
                        "tcp sport @dials drop; }; }"});
    }
  });
}

TEST_P(StalledDial, ThatPassesOnlyTheSynFailsNothingIfThePeerCanCallBack) {
  pass_only_the_syn(GetParam().first, GetParam().second, true);
}

TEST_P(StalledDial, ThatPassesOnlyTheSynFailsBothEndsInTime) {
  pass_only_the_syn(GetParam().first, GetParam().second, false);
}

/// The rank's own ports, of its listener and its present connections, as a set for nft.
std::string ports_in_use(Scenario& job, Rank rank) {
  std::istringstream lines(job.run_on(rank, {"ss", "-Htna"}));
  std::set<std::string> ports;
  for (std::string state, unread, unsent, own, other;
       lines >> state >> unread >> unsent >> own >> other;) {
    ports.insert(own.substr(own.rfind(':') + 1));
  }
  return fmt::format("{{ {} }}", fmt::join(ports, ", "));
}

/// TCP's own packets pass, so to the caller this looks just like a peer that waits for a core.
TEST(DroppedAnswers, OnNewConnectionsFailBothEndsInTime) {
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) {
    job.mark("ready");
    job.await("fault");
    job.inject([] {});  // The clock starts at the post.
    EXPECT_TRUE(job.fails_in_time(node.rank() == 0 ? send(node, 1, tag, pattern(4 * kib))
                                                   : receive(node, 0, tag, 4 * kib)));
    job.meet("failed", 2);
  });
  job.await("ready", 2);
  std::this_thread::sleep_for(2s);
  job.inject([&] {
    for (const Rank rank : {0, 1}) {
      filter_input(job, rank,
                   "tcp dport != " + ports_in_use(job, rank) +
                       " tcp flags & syn == 0 meta length > 64 drop");
    }
  });
}

}  // namespace
}  // namespace landfall::test
