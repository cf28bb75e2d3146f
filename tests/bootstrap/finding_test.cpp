// A replacement finds its job, wherever the survivors are and whatever happens meanwhile.

#include <csignal>
#include <thread>

#include "bootstrap/directory/directory.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"
#include "landfall/status.hpp"
#include "membership/storage.hpp"
#include "tests/bootstrap/host.hpp"
#include "tests/bootstrap/hosts_job.hpp"
#include "tests/support/by_hosts.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using namespace bootstrap;

constexpr const char* three_hosts = "198.18.0.1\n198.18.0.2\n198.18.0.3\n";

TEST(Finding, RanksThatStillGatherAfterTheRootDiedWithTheRoster) {
  if (!isolate()) return;
  const JobFiles files;
  ThreadPool pool(1, WorkerClass::normal);
  auto gatherer =
      std::async(std::launch::async, [&] { return Node::join(files.by_folder(1, 2), pool); });
  const wire::Secret secret = open_directory(files.by_folder(1, 2), Role::member)->secret();
  Roster roster{{.life = 1, .endpoint = {loopback_address, 1}},
                ask(await_card(files.by_folder(1, 2)), secret, {.target_rank = 1, .job_size = 2})
                    .message.greeting.sender};
  for (wire::Member& member : roster) member.run = {1};
  membership::storage_in_folder(files.path("job"))
      ->offer(0, {membership::Entry::Kind::found, roster, secret.stage});
  EXPECT_EQ(Node::join(replacing(files.by_folder(0, 2)), pool).generation(), 1);
  EXPECT_EQ(gatherer.get().generation(), 0);
}

TEST(Finding, AJobAcrossACutThatOutlastsACall) {
  Scenario job({.ranks = 2, .own_networks = true});
  job.start([&](Node& node) {
    job.mark(fmt::format("generation {}", node.generation()));
    job.await("generation 1");
  });
  job.await("generation 0", 2);
  job.kill(1);
  job.cut_both_ways({0}, {1});
  job.restart(1);
  std::this_thread::sleep_for(4500ms);
  job.processes().heal();
}

TEST(Finding, ASurvivorThatHasMoved) {
  Scenario job({.ranks = 2, .own_networks = true});
  const HostsKeeper keeper(job);
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    const bool moves = options.rank == 1 && job.count("fault") > 0;
    const Node node = Node::join(
        by_host_list(options, moves ? "198.18.0.1\n198.18.0.2:7000" : "198.18.0.1\n198.18.0.2"),
        queue);
    job.mark("joined");
    job.await("joined", 4);
    EXPECT_EQ(node.generation(), 1);
  });
  job.await("joined", 2);
  job.kill(1);
  job.restart(1);
  job.await("joined", 3);
  job.kill(0);
  job.restart(0);
}

/// Rank 2 is dead and the log does not say so, which holds up a replacement that rank 0 has heard.
class WaitingReplacement : public testing::Test {
 protected:
  void replace_rank_1(const char* cause = "given to a newer process") {
    job_.start_unjoined([&](const Options& options, ReadyQueue& queue) {
      try {
        const Node node = Node::join(options, queue);
        node.on_peer_event([&](const PeerEvent& event) {
          if (event.kind == PeerEvent::Kind::replaced) job_.mark("old one told");
        });
        job_.mark(fmt::format("rank {} generation {}", node.rank(), node.generation()));
        job_.mark("joined");
        job_.await("over");
      } catch (const Exception& error) {
        EXPECT_THAT(error.what(), Says(cause));
        job_.mark("gave way");
      }
    });
    job_.await("joined", 3);
    job_.kill(2);
    job_.processes().set_aside(1);
    job_.restart(1);
    job_.await("old one told");
    std::this_thread::sleep_for(200ms);  // For rank 0's answer to leave.
  }

  Scenario job_{{.ranks = 3}};
};

TEST_F(WaitingReplacement, GivesUpWithTheNextOnesWhenNoOtherRankIsLeft) {
  replace_rank_1("its job has ended");
  job_.kill(0);
  job_.restart(0);
  job_.restart(2);
  job_.await("gave way", 3);
  EXPECT_EQ(job_.count("joined"), 3);
  job_.mark("over");
}

TEST_F(WaitingReplacement, DoesNotHideItsSuccessorAfterAPause) {
  replace_rank_1();
  job_.stop(1);
  const launch::Process& sleeper = job_.processes().set_aside(1);
  job_.processes().retire({2});
  job_.restart(1);
  job_.await("rank 1 generation 2");
  sleeper.signal(SIGCONT);
  job_.await("gave way");
  EXPECT_THAT(ask_status({.job_dir = job_.processes().job_dir()}, patience).at(1).report,
              Says(R"("generation":2,)"));
  job_.mark("over");
}

TEST(Finding, ASurvivorThatHasMovedByARankThatHadClosed) {
  if (!isolate()) return;
  HostsJob job(2);
  job.nodes[1].reset();
  Options moved = job.files.by_hosts(1, 2);
  moved.hosts_file = job.files.write("moved", "localhost:24600\nlocalhost:25000\n");
  const Node survivor = job.start(moved).get();
  const Completions readmitted;
  job.nodes[0]->readmit(1, readmitted);
  ASSERT_THAT(readmitted.next(), Succeeded());
  job.nodes[0].reset();
  Options options = job.files.by_hosts(0, 2);
  options.join_timeout = 8s;
  EXPECT_NO_THROW(job.start(options).get());
}

TEST(Finding, SurvivorsWhosePortsTheReplacementsOwnLineHasShifted) {
  if (!isolate()) return;
  for (const Rank size : {2, 4}) {
    HostsJob job(size);
    job.nodes[0].reset();
    Options moved = job.files.by_hosts(0, size);
    moved.hosts_file =
        job.files.write("moved", fmt::format("127.0.0.9\nlocalhost slots={}\n", size - 1));
    moved.join_timeout = 20s;
    EXPECT_EQ(job.start(moved).get().generation(), 1);
  }
}

TEST(Finding, ASurvivorWhosePredecessorHeldItsPort) {
  if (!isolate()) return;
  HostsJob job(2);
  const Node survivor = job.start(job.files.by_hosts(1, 2)).get();
  for (auto& node : job.nodes) node.reset();
  Options options = job.files.by_hosts(0, 2);
  EXPECT_EQ(ask_status(options, patience).at(1).state, RankStatus::State::running);
  options.restarted = true;
  options.join_timeout = 30s;
  EXPECT_EQ(job.start(options).get().generation(), 1);
}

TEST(Finding, AnyOneSurvivorOfALargeJob) {
  if (!isolate()) return;
  constexpr Rank size = 140;
  constexpr Rank last = 13;
  const JobFiles files;
  std::vector<wire::Member> roster(size);
  const auto directory = open_directory(files.by_folder(0, size), Role::member);
  for (Rank rank = 0; rank < size; ++rank) {
    roster[rank] = {.life = rank + 1, .rank = rank, .endpoint = {loopback_address, 7000}};
    roster[rank].endpoint.port += rank;
    directory->publish(rank, {roster[rank].endpoint});
  }
  membership::Log log(membership::storage_in_folder(files.path("job")));
  membership::storage_in_folder(files.path("job"))
      ->offer(0, {membership::Entry::Kind::found, roster, directory->secret().stage});
  for (Rank rank = 0; rank < size; ++rank) {
    if (rank != last) log.end_ranks(membership::Entry::Kind::finish, {&rank, 1});
  }
  const auto listener = try_listen(roster[last].endpoint);
  RpcLoop survivor(directory->secret());
  const auto answer = [&](const wire::Greeting& greeting) {
    Letter letter{{.sender = roster[last], .job_size = size}};
    letter.enclose(std::vector<wire::Standing>{{wire::vacancy_behind(greeting.sender)}});
    return letter;
  };
  survivor.serve(listener, answer, [](Outcome&) {});
  Joining joining = start_joining(replacing(files.by_folder(0, size)));
  while (joining.wait_for(0s) != std::future_status::ready) survivor.wait_for(1ms);
  EXPECT_EQ(joining.get().roster[0].generation, 1);
}

TEST(Finding, ASurvivorThatTheParentCannotReach) {
  Scenario job({.ranks = 3, .own_networks = true});
  const HostsKeeper keeper(job);
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    const Node node = Node::join(by_host_list(options, three_hosts), queue);
    job.meet("joined", 5);
  });
  job.await("joined", 3);
  job.kill({0, 1});
  job.cut_both_ways({0}, {2});
  job.restart(0);
  job.restart(1);
  job.await("joined", 4);
  job.processes().heal();
}

/// Rank 0 has closed, or it has died and is retired only after a while.
void expect_readmission_to_wait(bool does_parent_close) {
  Scenario job({.ranks = 3, .own_networks = true});
  const HostsKeeper keeper(job);
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    Node node = Node::join(by_host_list(options, three_hosts), queue);
    if (node.generation() > 0) return job.await("readmitted");
    job.meet("joined", 3);
    if (node.rank() == 0 && does_parent_close) {
      node.close();
      return job.mark("ready");
    }
    if (node.rank() != 2) job.linger("ready");
    const auto pending = receive(node, 1, 1, 8);
    job.mark("ready");
    EXPECT_THAT(pending.wait(), FailedWith(ErrorCode::peer_lost));
    const Completions done;
    node.readmit(1, done);
    job.mark("readmitting");
    const Completion readmitted = done.next();
    EXPECT_TRUE(readmitted.ok()) << readmitted;
    job.mark("readmitted");
  });
  job.await("ready", 3);
  does_parent_close ? job.kill(1) : job.kill({0, 1});
  job.await("readmitting");
  job.restart(1);
  if (does_parent_close) return;
  std::this_thread::sleep_for(4s);
  retire_at_keeper(job, 0);
}

TEST(Rejoin, AReadmissionWaitsForAReplacementThatIsStillJoining) {
  expect_readmission_to_wait(true);
}

TEST(Rejoin, AReadmissionWaitsForAReplacementThatWaitsForADeadRank) {
  expect_readmission_to_wait(false);
}

TEST(Rejoin, NamesTheRanksThatCannotCallItAndJoinsOnceTheyCan) {
  Scenario job({.ranks = 3, .own_networks = true});
  job.start_unjoined([&](const Options& options, ReadyQueue& queue) {
    if (job.count("fault") > 0) {
      Options hasty = options;
      hasty.join_timeout = 2s;
      EXPECT_THAT([&] { Node::join(hasty, queue); }, FailsSaying("rank 2 cannot reach it"));
      job.mark("refused");
    }
    const Node node = Node::join(options, queue);
    job.meet("joined", 4);
  });
  job.await("joined", 3);
  job.kill(1);
  job.run_on(1, {"/usr/sbin/nft",
                 "table ip wall { chain in { type filter hook input priority 0; "
                 "ip saddr 198.18.0.3 tcp flags syn / syn,ack drop; }; }"});
  job.restart(1);
  job.await("refused");
  std::this_thread::sleep_for(1s);
  job.run_on(1, {"/usr/sbin/nft", "delete table ip wall"});
}

TEST(Rejoin, IsCalledBackOnASlowPath) {
  Scenario job({.ranks = 2, .own_networks = true, .paths = {.delay_us = 700'000}, .patience = 90s});
  job.start([&](Node& node) { job.linger(node.generation() == 0 ? "joined" : "replaced"); });
  job.await("joined", 2);
  job.kill(1);
  job.restart(1);
  job.await("replaced");
  job.kill({0, 1});
}

TEST(Rejoin, IsNotHeldUpByAnotherRankThatKeepsRestarting) {
  Scenario job({.ranks = 4});
  job.start([&](Node& node) {
    job.mark(fmt::format("rank {} generation {}", node.rank(), node.generation()));
    job.meet("joined", 4);
    job.await("over");
  });
  job.await("joined", 4);
  job.kill({1, 2, 3});
  job.processes().retire({3});
  job.restart(1);
  for (int restarts = 0; restarts < 12 && job.count("rank 1 generation 1") == 0; ++restarts) {
    job.restart(2);
    std::this_thread::sleep_for(2s);
    job.kill(2);
  }
  EXPECT_EQ(job.count("rank 1 generation 1"), 1);
  job.mark("over");
}

}  // namespace
}  // namespace landfall::test
