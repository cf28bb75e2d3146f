#include <fmt/format.h>
#include <sys/resource.h>

#include <set>

#include "landfall/status.hpp"
#include "tests/bootstrap/host.hpp"
#include "tests/bootstrap/hosts_job.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

TEST(Rejoin, AnyRankComesBackAgainAndAgain) {
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    job.mark(fmt::format("rank {} generation {}", node.rank(), node.generation()));
    job.await("over");
    EXPECT_TRUE(learns(node, {2, 1, 1}));
    job.meet("checked", 3);
  });
  std::array<int, 3> generations{};
  for (const Rank rank : {0, 1, 2}) job.await(fmt::format("rank {} generation 0", rank));
  for (const Rank rank : {0, 2, 1, 0}) {
    job.kill(rank);
    job.restart(rank);
    job.await(fmt::format("rank {} generation {}", rank, ++generations.at(rank)));
  }
  job.mark("over");
}

TEST(Rejoin, RanksThatRestartAtOnceLearnOfEachOther) {
  Scenario job({.ranks = 6});
  job.start([&](Node& node) {
    job.meet("joined", 6);
    EXPECT_TRUE(learns(node, {1, 1, 1, 1, 1, 0}));
    job.meet("checked", 6);
  });
  job.await("joined", 6);
  for (Rank rank = 0; rank < 5; ++rank) job.kill(rank);
  for (Rank rank = 0; rank < 5; ++rank) job.restart(rank);
}

TEST(Rejoin, NamesTheStoppedRanksThatItWaitedForAndJoinsOnceTheyWake) {
  Scenario job({.ranks = 8});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    if (job.count("fault") > 0) {
      Options hasty = options;
      hasty.join_timeout = 4s;
      EXPECT_THAT([&] { Node::join(hasty, queue); }, FailsSaying("ranks 1-6", "does not answer"));
      job.mark("failed");
    }
    const Node node = Node::join(options, queue);
    if (job.count("fault") == 0) job.linger("joined");
    EXPECT_EQ(node.generation(), 2) << "each attempt has an entry in the log";
    EXPECT_LT(job.since_fault(), 8s);
    job.mark("joined");
  });
  job.await("joined", 8);
  for (Rank rank = 1; rank < 7; ++rank) job.stop(rank);
  job.kill(0);
  job.restart(0);
  job.await("failed");
  job.inject([&] {
    for (Rank rank = 1; rank < 7; ++rank) job.resume(rank);
  });
  job.await("joined", 9);
  job.kill({1, 2, 3, 4, 5, 6, 7});
}

TEST(Rejoin, ARankThatDiesWhileJoiningMayStartAgain) {
  constexpr Rank size = 19;  // Rank 1 is the parent of 17 and 18.
  Scenario job({.ranks = size});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    if (options.rank == 18) job.await("restarted");
    const Node node = Node::join(options, queue);
    EXPECT_THAT(barrier(node), Succeeded());
  });
  ASSERT_TRUE(eventually([&] { return exists(job.processes().job_dir() / "rank-0"); }));
  ASSERT_TRUE(eventually([&] {
    const auto ranks = ask_status({.job_dir = job.processes().job_dir()}, 1s);
    return std::ranges::count(ranks, RankStatus::State::joining, &RankStatus::state) == size - 1;
  }));
  for (const Rank rank : {0, 1}) {
    job.kill(rank);
    job.restart(rank);
  }
  job.mark("restarted");
}

TEST(Rejoin, ByHostsFileTheRootAndItsChildComeBackTogether) {
  if (!isolate()) return;
  HostsJob job(3);
  job.nodes[0].reset();
  job.nodes[1].reset();
  auto root = job.start(job.files.by_hosts(0, 3));
  auto child = job.start(job.files.by_hosts(1, 3));
  job.nodes[0].emplace(root.get());
  job.nodes[1].emplace(child.get());
  for (const auto& node : job.nodes) EXPECT_TRUE(learns(*node, {1, 1, 0}));
}

TEST(Rejoin, ByHostsFileAtANewAddressThatStatusFollows) {
  if (!isolate()) return;
  HostsJob job(2);
  job.nodes[1].reset();
  Options moved = job.files.by_hosts(1, 2);
  moved.hosts_file = job.files.write("moved", "localhost\n127.0.0.9:7000\n");
  const Node replacement = job.start(moved).get();
  ASSERT_TRUE(learns(*job.nodes[0], {0, 1}));
  EXPECT_EQ(inspect(*job.nodes[0]).peers[1].address, "127.0.0.9:7000");
  const RankStatus status = ask_status(job.files.by_hosts(0, 1), patience).at(1);
  EXPECT_EQ(status.state, RankStatus::State::running);
  EXPECT_EQ(status.address, "127.0.0.9:7000");
}

TEST(Rejoin, ByHostsFileBesideTheOldProcessThatHoldsThePort) {
  if (!isolate()) return;
  HostsJob job(2);
  const Node replacement = job.start(job.files.by_hosts(0, 2)).get();
  EXPECT_EQ(replacement.generation(), 1);
  EXPECT_TRUE(learns(*job.nodes[1], {1, 0}));
}

TEST(Rejoin, ARankOfTheNextJobReplacesNobody) {
  if (!isolate()) return;
  HostsJob job(2);
  Options next = job.files.by_hosts(1, 2);
  next.join_timeout = 1s;
  EXPECT_THAT([&] { job.start_anew(next, "12.1").get(); }, FailsSaying("port", "in use"));
  EXPECT_THAT([&] { job.start(next, "12.1").get(); }, FailsSaying("another secret or job id"));
  EXPECT_EQ(inspect(*job.nodes[0]).peers[1].generation, 0);
}

TEST(Rejoin, RivalsForOneRankEndUpInOneOrderEverywhere) {
  if (!isolate()) return;
  HostsJob job(4);
  std::vector<std::future<Node>> rivals(3);
  for (auto& rival : rivals) rival = job.start(job.files.by_hosts(3, 4));
  std::vector<Node> nodes;
  std::set<std::uint32_t> generations;
  for (auto& rival : rivals) {
    try {
      generations.insert(nodes.emplace_back(rival.get()).generation());
    } catch (const Exception& error) {
      EXPECT_THAT(error.what(), Says("given to a newer process"));
    }
  }
  EXPECT_EQ(generations.size(), nodes.size());
  ASSERT_TRUE(generations.contains(rivals.size())) << "the last in the log keeps the rank";
  for (const Rank rank : {0, 1, 2}) {
    EXPECT_TRUE(learns(*job.nodes[rank], {0, 0, 0, *generations.rbegin()}));
  }
}

TEST(HeavyJoin, AThousandProcessesMeetWithFewDescriptors) {
  Scenario job({.ranks = 1000});
  job.start_unjoined([&](const Options& options, ReadyQueue&) {
    const rlimit few{64, 64};
    setrlimit(RLIMIT_NOFILE, &few);
    const Membership member = bootstrap::join(options);
    EXPECT_EQ(member.roster.back().rank, 999);
    EXPECT_EQ(member.roster[options.rank].generation, 0);
  });
}

}  // namespace
}  // namespace landfall::test
