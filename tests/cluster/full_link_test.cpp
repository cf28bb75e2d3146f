// Faults of a slow link on which acknowledgements wait for seconds behind records.

#include <thread>

#include "tests/cluster/traffic.hpp"

namespace landfall::test {
namespace {

constexpr Rank sender = 0;
constexpr Rank receiver = 1;

/// The receiver has waited for 6 s for an acknowledgement that is behind the sender's own records.
TEST(FullLink, LosesNobodyToAShortCut) {
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) {
    catch_up(node, 1 - node.rank());
    job.mark("warm");
    job.await("slow");
    constexpr std::size_t count = 200;
    std::vector<Transfer> transfers;
    transfers.reserve(count);
    while (transfers.size() < count) {
      transfers.push_back(node.rank() == sender ? send(node, receiver, tag, pattern(4000))
                                                : receive(node, sender, tag, 4000));
    }
    job.mark("posted");
    job.await("healed");
    EXPECT_THAT(transfers.back().wait(), Succeeded());
    for (const Transfer& transfer : transfers) transfer.wait();
  });
  job.await("warm", 2);
  const std::string device = job.processes().interface();
  job.run_on(sender, {"/sbin/tc", "qdisc", "replace", "dev", device, "root", "tbf", "rate",
                      "200kbit", "burst", "16k", "latency", "800ms"});
  job.mark("slow");
  job.await("posted", 2);
  std::this_thread::sleep_for(6s);
  filter_input(job, sender, "meta l4proto tcp reject with tcp reset");
  std::this_thread::sleep_for(2s);
  job.run_on(sender, {"/usr/sbin/nft", "flush ruleset"});
  job.run_on(sender, {"/sbin/tc", "qdisc", "delete", "dev", device, "root"});
  job.mark("healed");
}

TEST(FullLink, HidesNoPathThatDropsLargePacketsTheOtherWay) {
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) {
    job.mark("joined");
    job.await("slow");
    std::vector<Transfer> transfers;
    transfers.reserve(800);
    for (int record = 0; record < 800; ++record) {
      transfers.push_back(node.rank() == 1 ? send(node, 0, tag, pattern(4000))
                                           : receive(node, 1, tag, 4000));
    }
    job.mark("ready");
    job.await("fault");
    if (node.rank() == 0) {
      EXPECT_TRUE(job.fails_in_time(send(node, 1, never_received, pattern(4000))));
    }
    job.linger("checked");
  });
  job.await("joined", 2);
  job.run_on(1, {"/sbin/tc", "qdisc", "replace", "dev", job.processes().interface(), "root", "tbf",
                 "rate", "800kbit", "burst", "16k", "latency", "200ms"});
  job.mark("slow");
  job.await("ready", 2);
  std::this_thread::sleep_for(1s);
  job.inject([&] { filter_input(job, 1, "meta length gt 1000 drop"); });
  job.await("checked", 2);
  job.kill({0, 1});
}

}  // namespace
}  // namespace landfall::test
