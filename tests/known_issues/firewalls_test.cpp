// Firewalls that pass TCP's own packets and drop data, and cuts that nothing waits on.

#include <fmt/ranges.h>

#include <set>
#include <sstream>
#include <thread>

#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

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

TEST(Firewall, ThatDropsTheAnswersOnNewConnectionsHangsNeitherEnd) {
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) {
    job.mark("ready");
    job.await("fault");
    job.inject([] {});  // The clock starts at the post.
    const Transfer transfer =
        node.rank() == 0 ? send(node, 1, tag, pattern(4 * kib)) : receive(node, 0, tag, 4 * kib);
    {
      const KnownIssue issue("over 10 s");
      EXPECT_TRUE(ends_in_time(job, transfer));
    }
    job.linger("checked");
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
  job.await("checked", 2);
  job.kill({0, 1});
}

/// The parameter is the length of the cut, in ms.
using IdleCut = testing::TestWithParam<int>;

INSTANTIATE_TEST_SUITE_P(, IdleCut, testing::Values(7100, 7300), testing::PrintToStringParamName());

TEST_P(IdleCut, FailsNothingThatIsPostedAfterItHasHealed) {
  Scenario job({.ranks = 3, .own_networks = true});
  job.start([&](Node& node) {
    const auto pass_a_tile = [&] {
      return node.rank() == 0 ? send(node, 1, tag, pattern(mib)) : receive(node, 0, tag, mib);
    };
    if (node.rank() == 2) job.linger("idle");
    EXPECT_THAT(pass_a_tile().wait(), Succeeded());
    job.mark("idle");
    job.await("healed");
    {
      const KnownIssue issue("peer_lost");
      EXPECT_THAT(pass_a_tile().wait(), Succeeded());
    }
    job.linger("checked");
  });
  job.await("idle", 3);
  job.cut_both_ways({0}, {1});
  std::this_thread::sleep_for(std::chrono::milliseconds(GetParam()));
  job.processes().heal({0}, {1});
  job.processes().heal({1}, {0});
  job.mark("healed");
  job.await("checked", 2);
  job.kill({0, 1, 2});
}

}  // namespace
}  // namespace landfall::test
