// Healthy peers that real processes lose.

#include <thread>

#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

constexpr Rank sender = 0;
constexpr Rank receiver = 1;

/// The receiver has waited for 6 s for an acknowledgement that is behind the sender's own records.
TEST(FalseLoss, NotFromAShortCutOfASlowLinkThatIsFullOfRecords) {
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
    const KnownIssue issue("peer_lost|peer_left", KnownIssue::Shows::rarely);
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

}  // namespace
}  // namespace landfall::test
