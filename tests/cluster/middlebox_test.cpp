// What stands in the path may answer in a peer's place, limit calls, or queue them for seconds.

#include <fmt/format.h>

#include <thread>

#include "launch/process/command.hpp"
#include "tests/cluster/proxy.hpp"
#include "tests/cluster/resources.hpp"
#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

/// Each rank has its proxy before it joins.
void start_behind_proxies(Scenario& job, const std::function<void(const Node&)>& body) {
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    Proxy::start();
    body(Node::join(options, queue));
  });
}

/// The parameter says which direction.
using SilentRelay = testing::TestWithParam<bool>;

INSTANTIATE_TEST_SUITE_P(, SilentRelay, testing::Bool(), [](const auto& info) {
  return info.param ? "from_the_dialler" : "to_the_dialler";
});

TEST_P(SilentRelay, OfRecordsTilesAndHeartbeatsCostsOnlyTime) {
  Scenario job({.ranks = 2, .own_networks = true});
  start_behind_proxies(job, [&](const Node& node) {
    const Rank peer = 1 - node.rank();
    const auto unsent = receive(node, peer, never_sent, 0);
    trade(node, peer, records_and_tiles);
    job.meet("traded", 2);
    Proxy::start().swallow(GetParam());
    job.meet("swallowing", 2);
    const Clock::time_point began = Clock::now();
    trade(node, peer, records_and_tiles, 1);
    EXPECT_LT(Clock::now() - began, 10s);
    EXPECT_TRUE(unsent.stays_pending(9s)) << unsent.wait();
    job.meet("checked", 2);
  });
}

/// The parameter is the size of the job. In the larger, the two ends are no neighbours.
using ProxiedLink = testing::TestWithParam<Rank>;

INSTANTIATE_TEST_SUITE_P(, ProxiedLink, testing::Values(3, 12), testing::PrintToStringParamName());

TEST_P(ProxiedLink, ThatIsCutFailsBothEndsInTimeAndNobodyElse) {
  const Rank ranks = GetParam();
  const Rank far_end = std::min<Rank>(ranks - 1, 5);
  Scenario job({.ranks = ranks, .own_networks = true, .configure = without_relays});
  start_behind_proxies(job, [&](const Node& node) {
    const auto received = receive(node, Sources::any(), never_sent, 0);
    job.mark("posted");
    if (node.rank() == 0 || node.rank() == far_end) {
      job.await("fault");
      if (node.rank() == 0) {
        EXPECT_TRUE(job.fails_in_time(send(node, far_end, tag, pattern(kib))));
      }
      EXPECT_TRUE(job.fails_in_time(received));
      job.mark("noticed");
    } else {
      job.await("noticed", 2);
      EXPECT_TRUE(received.stays_pending(2s)) << received.wait();
    }
    job.meet("checked", ranks);
  });
  job.await("posted", ranks);
  std::this_thread::sleep_for(3s);
  job.cut_both_ways({0}, {far_end});
}

TEST(ProxyThatKeepsTheCallersPort, HidesNoCutFromASend) {
  const auto proxy_address = [](Rank rank) { return fmt::format("198.18.1.{}", rank + 1); };
  Scenario job({.ranks = 3, .own_networks = true, .configure = without_relays});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    launch::run_command({"/sbin/ip", "address", "add", proxy_address(options.rank), "dev", "lo"});
    Proxy::start().keep_ports_on(proxy_address(options.rank));
    const Node node = Node::join(options, queue);
    if (node.rank() != 0) job.linger("ready");
    const auto received = receive(node, 1, never_sent, 0);
    job.mark("ready");
    job.await("fault");
    EXPECT_TRUE(job.fails_in_time(send(node, 1, never_received, {})));
    EXPECT_TRUE(job.fails_in_time(received));
    job.mark("checked");
  });
  job.await("ready", 3);
  std::this_thread::sleep_for(5s);
  job.inject([&] {
    for (const Rank rank : {0, 1}) {
      filter_input(job, rank,
                   fmt::format("iif != lo ip saddr {{ {}, {} }} drop",
                               job.processes().address(1 - rank), proxy_address(1 - rank)));
    }
  });
  job.await("checked");
  job.kill({1, 2});
}

TEST(SynLimit, OnAHostThatAllCallLosesNobodyAndRaisesNoRate) {
  constexpr Rank ranks = sanitized ? 32 : 64;
  constexpr Rank limited = 7;
  Scenario job({.ranks = ranks, .own_networks = true});
  job.start([&](Node& node) {
    const auto received = receive(node, Sources::any(), never_sent, 0);
    const auto by_name = receive(node, limited, never_sent, 0);
    job.mark("posted");
    job.await("limited");
    if (node.rank() == limited) {
      for (Rank count = 1; count < ranks; ++count)
        EXPECT_THAT(receive(node, Sources::any(), tag, 8).wait(), Succeeded());
    } else {
      EXPECT_THAT(send(node, limited, tag, pattern(8)).wait(), Succeeded());
    }
    job.await("counted");
    EXPECT_TRUE(has_lost_nobody(node));
    job.meet("checked", ranks);
  });
  job.await("posted", ranks);
  std::this_thread::sleep_for(3s);
  const Clock::time_point began = Clock::now();
  job.run_on(
      limited,
      {"/usr/sbin/nft",
       fmt::format(
           "table inet wall {{ counter calls {{}}; chain syns {{ type filter hook input priority "
           "0; "
           "tcp flags syn / syn,ack counter name calls limit rate over {}/second drop; }}; }}",
           ranks / 3)});
  job.mark("limited");
  std::this_thread::sleep_for(24s);
  const std::string text = job.run_on(limited, {"/usr/sbin/nft", "list counter inet wall calls"});
  const int syns = std::stoi(text.substr(text.find("packets") + std::size("packets")));
  EXPECT_GT(syns, 0);
  EXPECT_LE(syns, (ranks - 1) * ((Clock::now() - began) / 2s));
  job.mark("counted");
}

TEST(DeepQueue, OfASecondOnlySlowsFirstContact) {
  constexpr Rank ranks = 14;
  Scenario job({.ranks = ranks, .own_networks = true, .paths = {.delay_us = 500'000}});
  job.start([&](Node& node) {
    if (node.rank() == 0) {
      std::vector<std::jthread> traders;
      for (const Rank peer : ranks_between(1, ranks)) {
        traders.emplace_back([&node, peer] { trade(node, peer, {4 * kib, 200 * kib}); });
      }
    } else {
      trade(node, 0, {4 * kib, 200 * kib});
    }
    EXPECT_TRUE(has_lost_nobody(node));
    job.meet("checked", ranks);
  });
}

}  // namespace
}  // namespace landfall::test
