// A keeper that runs by itself, and `landfall retire`.

#include "membership/keeper.hpp"

#include <sched.h>

#include <fstream>
#include <future>
#include <thread>

#include "os/affinity.hpp"
#include "tests/support/by_hosts.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* three_hosts = "198.18.0.1\n198.18.0.2\n198.18.0.3\n";

/// Each answer then hands the core straight to the caller, whose next call is always waiting.
/// This keeper gives way to every other test's threads too, so the test runs alone.
TEST(SerialKeeper, TakesOffersFromACallerThatAlwaysWinsItsCore) {
  const TemporaryFolder folder;
  Options launch{.secret_file = folder.path() / "key", .job_id = "id", .interface = "lo"};
  std::ofstream(launch.secret_file) << "a secret that is long enough";
  std::filesystem::permissions(launch.secret_file, std::filesystem::perms::owner_read);
  membership::Keeper keeper(launch, membership::storage_for_keeper(launch));
  launch.keeper = keeper.address();
  const unsigned core = os::allowed_cores().front();
  const std::jthread server([&](const std::stop_token& stop) {
    const sched_param no_priority{};
    os::pin_this_thread(core);
    sched_setscheduler(0, SCHED_IDLE, &no_priority);
    while (!stop.stop_requested()) keeper.take_turn();
  });
  std::async(std::launch::async, [&] {
    os::pin_this_thread(core);
    const auto storage = membership::storage_of(launch);
    storage->read(0);
    storage->offer(0, {});
    EXPECT_EQ(storage->read(0).size(), 1U);
  }).get();
}

TEST(Retire, EndsALiveRankEverywhereAndLetsAReplacementIn) {
  Scenario job({.ranks = 3, .own_networks = true});
  const HostsKeeper keeper(job);
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    const Node node = Node::join(by_host_list(options, three_hosts), queue);
    if (node.generation() > 0) return job.meet("checked", 3);
    const Inbox<PeerEvent> events;
    node.on_peer_event(events);
    const auto pending = receive(node, node.rank() == 1 ? 0 : 1, 1, 8);
    job.mark("posted");
    if (node.rank() == 1) {
      EXPECT_TRUE(job.fails_in_time(pending.wait(), ErrorCode::replaced));
      job.linger("told");
    }
    EXPECT_TRUE(job.fails_in_time(pending));
    job.mark("told");
    EXPECT_EQ(await_event(events, PeerEvent::Kind::ready, 1).generation, 1U);
    job.meet("checked", 3);
  });
  job.await("posted", 3);
  job.inject([&] { retire_at_keeper(job, 1); });
  job.await("told", 3);
  job.restart(1);
}

/// Each rank marks "replaced" when it is told so.
void start_ranks_without_views(Scenario& job) {
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    const Node node = Node::join(by_host_list(options, three_hosts), queue);
    node.on_peer_event([&](const PeerEvent& event) {
      if (event.kind == PeerEvent::Kind::replaced) job.mark("replaced");
    });
    job.linger("joined");
  });
  job.await("joined", 3);
}

TEST(Retire, IsHeardOnceTheKeeperReachesTheRanksAgain) {
  Scenario job({.ranks = 3, .own_networks = true});
  const HostsKeeper keeper(job);
  start_ranks_without_views(job);
  for (const Rank rank : {0, 1, 2}) cut_from_keeper(job, rank);
  EXPECT_THAT([&] { retire_at_keeper(job, 2); },
              ThrowsMessage<std::exception>(HasSubstr("only a majority goes on")));
  EXPECT_THAT([&] { retire_at_keeper(job, 2, /*is_dead=*/true); },
              ThrowsMessage<std::exception>(HasSubstr("none of the other ranks")));
  launch::run_command(job.processes().on_switch({"ip", "route", "flush", "type", "blackhole"}));
  job.await("replaced");
  job.kill({0, 1, 2});
}

TEST(Retire, OfAllRanksIsHeardByThem) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    const Inbox<PeerEvent> events;
    node.on_peer_event(events);
    job.mark("joined");
    await_event(events, PeerEvent::Kind::replaced, node.rank());
  });
  job.await("joined", 2);
  launch::run_command({landfall_command(), "retire", job.processes().job_dir(), "--ranks=0-1"});
}

TEST(Replacement, IsReportedReadyOnlyOnceItsJoinCanReturn) {
  Scenario job({.ranks = 4});
  job.start([&](Node& node) {
    node.on_peer_event([&](const PeerEvent& event) {
      if (event.kind == PeerEvent::Kind::lost && event.peer == 1) job.mark("lost");
      if (event.kind == PeerEvent::Kind::ready) job.mark("ready");
    });
    job.linger("joined");
  });
  job.await("joined", 4);
  job.stop({1, 2});
  job.processes().set_aside(1);
  job.restart(1);
  job.await("lost");
  EXPECT_FALSE(eventually([&] { return job.count("ready") > 0; }, 1s));
  job.resume(2);
  job.await("ready", 3);
  job.kill({0, 1, 2, 3});
}

TEST(Replacement, StartsWithARetiredRankLost) {
  Scenario job({.ranks = 3});
  job.start([&](Node& node) {
    if (node.generation() == 0) job.linger("joined");
    for (const Sources& sources : {Sources(2), Sources::any()})
      EXPECT_THAT(receive(node, sources, 1, 8).wait().error.message, HasSubstr("the job's log"));
    job.linger("checked");
  });
  job.await("joined", 3);
  job.kill({1, 2});
  job.processes().retire({2});
  job.restart(1);
  job.await("checked");
  job.kill({0, 1});
}

/// Rank 1's old process is hidden behind a cut, and has not heard that process 2 replaced it. It is
/// all that rank 0's restart, on host 3, can find once the keeper has lost its log. The ranks give
/// that back, so the restart waits for process 2.
TEST(RestartedKeeper, LetsNobodyJoinAReplacedProcess) {
  Scenario job({.ranks = 4, .own_networks = true});
  HostsKeeper keeper(job);
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    constexpr std::array hosts{"198.18.0.1\n198.18.0.2", "198.18.0.1\n198.18.0.2",
                               "198.18.0.1\n198.18.0.3", "198.18.0.4\n198.18.0.2"};
    const Rank process = options.rank;
    options = by_host_list(options, hosts.at(process));
    options.rank = process == 1 || process == 2 ? 1 : 0;
    options.size = 2;
    options.restarted = process >= 2;
    if (process >= 2) job.await("fault", process - 1);
    if (process == 3) {
      options.join_timeout = 8s;
      EXPECT_THAT([&] { Node::join(options, queue); },
                  ThrowsMessage<Exception>(HasSubstr("waited 8 s for rank 1")));
      job.linger("refused");
    }
    const Node node = Node::join(options, queue);
    job.linger("joined");
  });
  job.await("joined", 2);
  job.run_on(1, {"/sbin/ip", "route", "add", "blackhole", "198.18.255.254"});
  job.cut_both_ways({0, 2}, {1, 3});
  job.await("joined", 3);
  job.inject([&] { keeper.restart(); });
  job.await("refused");
  job.kill({0, 1, 2, 3});
}

}  // namespace
}  // namespace landfall::test
