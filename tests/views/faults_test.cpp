// Views on real processes, which are killed, stopped and cut off.

#include <fstream>

#include "tests/views/views.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

void start_keeper(Scenario& job) {
  job.prepare([&] { job.processes().start_keeper(landfall_command()); });
}

void drop_on(Scenario& job, Rank rank, const std::string& hook, const std::string& packets) {
  job.run_on(rank, {"/usr/sbin/nft", "table inet hole { chain some { type filter hook " + hook +
                                         " priority 0; " + packets + " drop; }; }"});
}

/// Enters the first view, waits for its end, and asks for the next.
NextView outlive_a_fault(Scenario& job, const Node& node) {
  const auto waiting = until_its_end(next_view(node));
  job.mark("working");
  EXPECT_FALSE(waiting.wait().ok());
  return ask_for_view(node).next();
}

TEST(ViewFaults, ACrashCostsUnderTwoSeconds) {
  Scenario job({.ranks = 4});
  start_keeper(job);
  job.start([&](Node& node) {
    const View view = outlive_a_fault(job, node).view;
    ASSERT_TRUE(view);
    EXPECT_LT(job.since_fault(), 2s);
    EXPECT_EQ(sum_of_ranks(view), 1U + 2 + 3);
  });
  job.await("working", 4);
  job.kill(0);
  job.processes().retire({0});
}

TEST(ViewFaults, HalfOfTheHostsVanishAndTheRestGoOn) {
  Scenario job({.ranks = 8});
  start_keeper(job);
  job.start([&](Node& node) {
    const View view = outlive_a_fault(job, node).view;
    ASSERT_TRUE(view);
    EXPECT_LT(job.since_fault(), 12s);
    EXPECT_THAT(members_of(view), ElementsAre(2, 5, 6, 7));
    EXPECT_EQ(sum_of_ranks(view), 20U);
  });
  job.await("working", 8);
  job.stop({0, 1, 3, 4});
}

TEST(ViewFaults, MostOfTheHostsVanishAndTheRestGoOnOnceTheyAreSaidToBeDead) {
  Scenario job({.ranks = 7});
  start_keeper(job);
  job.start([&](Node& node) {
    const Error refusal = outlive_a_fault(job, node).error;
    EXPECT_EQ(refusal.code, ErrorCode::no_keeper);
    EXPECT_THAT(refusal.message, HasSubstr("only a majority goes on"));
    job.mark("refused");
    job.await("fault", 2);
    const View view = ask_for_view(node).next().view;
    ASSERT_TRUE(view);
    EXPECT_LT(job.since_fault(), 12s);
    EXPECT_THAT(members_of(view), ElementsAre(2, 5));
    EXPECT_EQ(sum_of_ranks(view), 7U);
  });
  job.await("working", 7);
  job.stop({0, 1, 3, 4, 6});
  job.await("refused", 2);
  job.inject([&] {
    launch::run_command({landfall_command(), "retire", job.processes().job_dir(), "--dead",
                         "--ranks", "0,1,3,4,6"});
  });
}

TEST(ViewFaults, StatusNeitherAwaitsNorBlamesARetiredRank) {
  Scenario job({.ranks = 3});
  start_keeper(job);
  job.start([&](Node& node) {
    const View view = outlive_a_fault(job, node).view;
    job.mark("resumed");
    job.await("asked");
  });
  job.await("working", 3);
  job.stop(1);
  job.processes().retire({1});
  job.await("resumed", 2);
  const Clock::time_point began = Clock::now();
  EXPECT_THAT(
      launch::run_command(
          {landfall_command(), "status", job.processes().job_dir(), "--timeout=30"}),
      testing::AllOf(HasSubstr("2 running, 1 retired"), testing::Not(HasSubstr("Not answering"))));
  EXPECT_LT(Clock::now() - began, 10s);
  job.mark("asked");
}

TEST(ViewFaults, OnlyTheLargerSideOfAPartitionGoesOn) {
  Scenario job({.ranks = 5, .own_networks = true});
  start_keeper(job);
  job.start([&](Node& node) {
    const NextView next = outlive_a_fault(job, node);
    EXPECT_LT(job.since_fault(), 12s);
    if (node.rank() < 2) return [&] { EXPECT_EQ(next.error.code, ErrorCode::replaced); }();
    ASSERT_TRUE(next.ok()) << next.error.message;
    EXPECT_THAT(members_of(next.view), ElementsAre(2, 3, 4));
    EXPECT_EQ(sum_of_ranks(next.view), 9U);
  });
  job.await("working", 5);
  job.cut_both_ways({0, 1}, {2, 3, 4});
}

TEST(ViewFaults, ARankThatWakesSoonAfterItsLossStaysAMember) {
  Scenario job({.ranks = 3});
  start_keeper(job);
  job.start([&](Node& node) {
    node.on_peer_event([&](const PeerEvent& event) {
      if (event.kind == PeerEvent::Kind::lost) job.mark("lost");
    });
    const View view = outlive_a_fault(job, node).view;
    ASSERT_TRUE(view);
    EXPECT_THAT(members_of(view), ElementsAre(0, 1, 2));
    EXPECT_EQ(sum_of_ranks(view), 3U);
  });
  job.await("working", 3);
  job.stop(1);
  job.await("lost");
  job.resume(1);
}

TEST(ViewFaults, NoViewBeginsWithARankThatIsAboutToBeLost) {
  Scenario job({.ranks = 2, .own_networks = true});
  start_keeper(job);
  job.start([&](Node& node) {
    next_view(node);
    job.mark("working");
    job.await("cut");
    std::this_thread::sleep_for(6500ms);
    const NextView next = ask_for_view(node).next();
    if (!next.ok()) return [&] { EXPECT_EQ(next.error.code, ErrorCode::replaced); }();
    EXPECT_THAT(members_of(next.view), ElementsAre(node.rank()));
    job.mark("went on");
  });
  job.await("working", 2);
  job.cut_both_ways({0}, {1});
  job.mark("cut");
  job.await("went on");
}

/// The others cannot readmit it until it asks too, which must not count against anybody.
TEST(ViewFaults, ARankThatIsOnlyBusyIsWaitedFor) {
  Scenario job({.ranks = 3});
  start_keeper(job);
  job.start([&](Node& node) {
    const auto waiting = until_its_end(next_view(node));
    job.mark("working");
    waiting.wait();
    job.mark("over");
    if (node.rank() == 1) std::this_thread::sleep_for(4s);
    EXPECT_EQ(sum_of_ranks(next_view(node)), 3U);
  });
  job.await("working", 3);
  job.stop(1);
  job.await("over");
  job.resume(1);
}

/// How many connections this network namespace has dialled.
std::uint64_t dials_so_far() {
  std::ifstream counters("/proc/net/snmp");
  std::string word;
  for (int lines = 0; lines < 2 && counters >> word;) lines += word == "Tcp:" ? 1 : 0;
  for (int column = 0; column < 5; ++column) counters >> word;
  return std::stoull(word);
}

TEST(ViewFaults, ARankThatWaitsForAViewMakesNoCalls) {
  Scenario job({.ranks = 2, .own_networks = true});
  start_keeper(job);
  job.start([&](Node& node) {
    next_view(node);
    if (node.rank() == 1) std::this_thread::sleep_for(3s);
    const std::uint64_t before = dials_so_far();
    EXPECT_GT(before, 0U);
    EXPECT_EQ(next_view(node).number(), 2U);
    EXPECT_LT(dials_so_far() - before, 20U);
  });
}

constexpr const char* three_hosts = "198.18.0.1\n198.18.0.2\n198.18.0.3\n";

/// The fourth process is a spare, which waits through the keeper's restart.
TEST(ViewFaults, AKeeperByItselfGetsItsLogBackAndSeesACrashAtOnce) {
  Scenario job({.ranks = 4, .own_networks = true});
  HostsKeeper keeper(job);
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    options = by_host_list(options, three_hosts);
    options.size = 3;
    options.spare = options.rank == 3;
    if (options.spare) options.rank = 0;
    const Node node = Node::join(options, queue);
    if (!options.spare) {
      const View first = next_view(node);
      EXPECT_THAT(commit(first, {7}), Succeeded());
      job.mark("committed");
      job.await("fault");
    }
    const NextView next = options.spare ? ask_for_view(node).next() : outlive_a_fault(job, node);
    ASSERT_TRUE(next.ok()) << next.error.message;
    EXPECT_LT(job.since_fault(), 2s);
    EXPECT_EQ(next.view.number(), 3U);
    EXPECT_EQ(next.view.committed().value().number, 7U);
    EXPECT_EQ(sum_of_ranks(next.view), 3U);
  });
  job.await("committed", 3);
  job.inject([&] { keeper.restart(); });
  job.await("working", 3);
  job.kill(0);
}

/// Rank 2 is stopped, which keeps the replacement in its roll call until the keeper is back.
TEST(ViewFaults, AReplacementJoinsThroughARestartOfTheKeeper) {
  Scenario job({.ranks = 3, .own_networks = true});
  HostsKeeper keeper(job);
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    if (options.restarted) job.mark("restarted");
    const Node node = Node::join(by_host_list(options, three_hosts), queue);
    const NextView next =
        options.restarted ? ask_for_view(node).next() : outlive_a_fault(job, node);
    ASSERT_TRUE(next.ok()) << next.error.message;
    EXPECT_EQ(sum_of_ranks(next.view), 3U);
  });
  job.await("working", 3);
  job.stop(2);
  job.restart(1);
  job.await("restarted");
  std::this_thread::sleep_for(500ms);
  keeper.restart();
  std::this_thread::sleep_for(500ms);
  job.resume(2);
}

/// Only rank 2 has waited for the commit.
TEST(ViewFaults, ARankThatIsLostWhileTheKeeperIsDownIsRetiredByTheNext) {
  Scenario job({.ranks = 3, .own_networks = true});
  HostsKeeper keeper(job);
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    const Node node = Node::join(by_host_list(options, three_hosts), queue);
    const View first = next_view(node);
    const auto waiting = until_its_end(first);
    EXPECT_TRUE(node.rank() != 2 || commit(first, {7}).ok());
    job.mark("working");
    EXPECT_FALSE(waiting.wait().ok());
    const View second = next_view(node);
    EXPECT_LT(job.since_fault(), 12s);
    EXPECT_THAT(members_of(second), ElementsAre(0, 1));
    EXPECT_EQ(second.committed().value().number, 7U);
  });
  job.await("working", 3);
  std::this_thread::sleep_for(2s);
  keeper.kill();
  job.stop(2);
  keeper.restart();
}

TEST(ViewFaults, AKeeperThatDiesWithReportsUnreadIsSeenToEnd) {
  Scenario job({.ranks = 3, .own_networks = true});
  HostsKeeper keeper(job);
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    const Node node = Node::join(by_host_list(options, three_hosts), queue);
    const View first = next_view(node);
    const auto waiting = until_its_end(first);
    job.mark("working");
    job.await("keeper stopped");
    first.commit({1}, [](const Completion&) {});
    job.mark("reported");
    EXPECT_FALSE(waiting.wait().ok());
    EXPECT_THAT(members_of(next_view(node)), ElementsAre(0, 1));
  });
  job.await("working", 3);
  keeper.stop();
  job.mark("keeper stopped");
  job.await("reported", 3);
  std::this_thread::sleep_for(100ms);
  keeper.kill();
  job.stop(2);
  keeper.restart();
}

/// The stopped half may have gone on with the old keeper.
TEST(ViewFaults, AKeeperThatHasLostItsLogMakesNoViewWithHalfOfTheRanks) {
  Scenario job({.ranks = 2, .own_networks = true});
  HostsKeeper keeper(job);
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    const Node node = Node::join(by_host_list(options, "198.18.0.1\n198.18.0.2\n"), queue);
    const auto waiting = until_its_end(next_view(node));
    job.mark("working");
    EXPECT_FALSE(waiting.wait().ok());
    const Clock::time_point asked = Clock::now();
    const NextView refused = ask_for_view(node).next();
    EXPECT_LE(Clock::now() - asked, 10s);
    EXPECT_EQ(refused.error.code, ErrorCode::no_keeper);
    EXPECT_THAT(refused.error.message, HasSubstr("landfall retire"));
    job.mark("refused");
    job.await("retired");
    EXPECT_EQ(sum_of_ranks(next_view(node)), 0U);
  });
  job.await("working", 2);
  job.stop(1);
  keeper.stop();
  job.reset_connections(0);
  keeper.restart();
  job.await("refused");
  EXPECT_THAT([&] { retire_at_keeper(job, 1); },
              testing::ThrowsMessage<std::exception>(HasSubstr("Check their hosts")));
  retire_at_keeper(job, 1, /*is_dead=*/true);
  job.mark("retired");
}

/// For 3 s its firewall resets every connection, and refuses every call.
TEST(ViewFaults, AKeeperByItselfDoesNotTakeAFirewallForACrash) {
  Scenario job({.ranks = 3, .own_networks = true});
  const HostsKeeper keeper(job);
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    const Node node = Node::join(by_host_list(options, three_hosts), queue);
    const View view = next_view(node);
    job.mark("working");
    job.await("healed");
    EXPECT_EQ(sum_of_ranks(view), 3U);
    job.meet("checked", 3);
  });
  job.await("working", 3);
  job.run_on(1, {"/usr/sbin/nft",
                 "table inet wall { chain calls { type filter hook input priority 0; "
                 "tcp flags == syn reject with tcp reset; }; }"});
  job.reset_connections(1);
  std::this_thread::sleep_for(3s);
  job.run_on(1, {"/usr/sbin/nft", "delete table inet wall"});
  job.mark("healed");
}

/// Rank 0's link is dead from before its first report, and rank 1's dies in one direction later.
TEST(ViewFaults, ADeadLinkToTheKeeperCostsOnlyADetour) {
  Scenario job({.ranks = 4, .own_networks = true});
  start_keeper(job);
  job.start([&](Node& node) {
    job.mark("joined");
    job.await("fault");
    const auto waiting = until_its_end(next_view(node));
    job.mark("working");
    waiting.wait();
    const View view = next_view(node);
    EXPECT_LT(job.since_fault(), 3s);
    EXPECT_THAT(members_of(view), ElementsAre(0, 1, 2));
    EXPECT_THAT(commit(view, {1}), Succeeded());
    EXPECT_EQ(sum_of_ranks(view), 3U);
  });
  job.await("joined", 4);
  job.inject([&] { drop_on(job, 0, "output", "ip daddr 198.18.255.254"); });
  job.await("working", 4);
  drop_on(job, 1, "input", "ip saddr 198.18.255.254");
  job.kill(3);
  job.processes().retire({3});
}

/// Its host also drops the one byte with which a call to a relay begins.
TEST(ViewFaults, ARankWithNoRouteToTheKeeperIsRetiredInTheEnd) {
  Scenario job({.ranks = 3, .own_networks = true, .configure = [](Options& options) {
                  options.peer_timeout = 2s;
                }});
  start_keeper(job);
  job.start([&](Node& node) {
    next_view(node);
    job.mark("working");
    job.await("fault");
    NextView next;
    while ((next = ask_for_view(node).next()).error.code == ErrorCode::no_keeper)
      job.mark("refused");
    if (node.rank() == 1) return [&] { EXPECT_EQ(next.error.code, ErrorCode::replaced); }();
    ASSERT_TRUE(next.ok()) << next.error.message;
    EXPECT_THAT(members_of(next.view), ElementsAre(0, 2));
    EXPECT_GT(job.count("refused"), 0U);
  });
  job.await("working", 3);
  job.inject([&] {
    drop_on(job, 1, "output", "meta length 53 @th,256,8 0xa5");
    job.run_on(1, {"/sbin/ip", "route", "add", "blackhole", "198.18.255.254"});
  });
}

/// Its calls get through, so it is readmitted for every view.
TEST(ViewFaults, AHostThatDropsLargePacketsIsRetiredAtItsThirdFailure) {
  Scenario job({.ranks = 4, .own_networks = true, .configure = [](Options& options) {
                  options.peer_timeout = 1s;
                }});
  start_keeper(job);
  job.start([&](Node& node) {
    job.mark("joined");
    job.await("fault");
    while (job.since_fault() < 10s) {
      const NextView next = ask_for_view(node).next();
      if (node.rank() == 1 && next.error.code == ErrorCode::replaced) return;
      ASSERT_TRUE(next.ok()) << next.error.message;
      std::vector<Rank> values(1 << 20);
      const auto add_up = [&](Callback done) {
        next.view.collectives().allreduce(values, Reduce::sum, std::move(done));
      };
      if (!block_on(add_up).ok()) continue;
      EXPECT_THAT(members_of(next.view), ElementsAre(0, 2, 3));
      EXPECT_GT(job.since_fault(), 2s) << "one failure must not be enough";
      return;
    }
    ADD_FAILURE() << "every view has failed";
  });
  job.await("joined", 4);
  job.inject([&] { drop_on(job, 1, "input", "meta length > 1500"); });
}

/// The last two of five processes are spares, and one of those is needed.
TEST(Spares, TakeALostRankInOneViewAndEndWithTheJob) {
  Scenario job({.ranks = 5, .own_networks = true});
  HostsKeeper keeper(job);
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    options = by_host_list(options, three_hosts);
    options.size = 3;
    options.spare = options.rank >= 3;
    if (options.spare) options.rank = 0;
    options.peer_timeout = 2s;
    const Node node = Node::join(options, queue);
    const View view = options.spare ? next_view(node) : outlive_a_fault(job, node).view;
    ASSERT_TRUE(view);
    EXPECT_EQ(view.number(), 2U);
    EXPECT_EQ(view.generation_of(1), 1U);
    EXPECT_EQ(sum_of_ranks(view), 3U);
    job.mark("done");
  });
  job.await("working", 3);
  job.stop(1);
  job.finish();
  EXPECT_EQ(job.count("done"), 3U);
}

TEST(Spares, WaitThroughAPauseOfTheWholeJob) {
  Scenario job({.ranks = 4, .own_networks = true});
  const HostsKeeper keeper(job);
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    options = by_host_list(options, three_hosts);
    options.size = 3;
    options.spare = options.rank == 3;
    if (options.spare) options.rank = 0;
    if (options.spare) options.peer_timeout = 1s;
    const Node node = Node::join(options, queue);
    const View view = options.spare ? next_view(node) : outlive_a_fault(job, node).view;
    ASSERT_TRUE(view);
    EXPECT_EQ(sum_of_ranks(view), 3U);
  });
  job.await("working", 3);
  job.stop({0, 1, 2});
  std::this_thread::sleep_for(12s);
  for (const Rank rank : {0, 1, 2}) job.resume(rank);
  job.kill(1);
}

}  // namespace
}  // namespace landfall::test
