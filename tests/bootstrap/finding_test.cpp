// A replacement finds its job, wherever the survivors are and whatever happens meanwhile.

#include <csignal>
#include <fstream>
#include <thread>

#include "bootstrap/directory/directory.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"
#include "landfall/status.hpp"
#include "launch/system.hpp"
#include "tests/bootstrap/host.hpp"
#include "tests/bootstrap/hosts_job.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using namespace bootstrap;

/// For a scenario whose ranks have networks of their own.
Options by_host_list(Options options, const std::string& hosts) {
  options.secret_file = options.job_dir + "/key";
  options.job_dir.clear();
  options.host_list = hosts;
  return options;
}

void write_key(Scenario& job) {
  job.prepare([&] {
    const auto key = job.processes().job_dir() / "key";
    std::ofstream(key) << "the secret of a test job";
    std::filesystem::permissions(key, std::filesystem::perms::owner_read);
  });
}

constexpr const char* three_hosts = "198.18.0.1\n198.18.0.2\n198.18.0.3\n";

TEST(Finding, RanksThatStillGatherAfterTheRootDiedWithTheRoster) {
  const JobFiles files;
  std::vector<Joining> joinings(2);
  joinings[1] = start_joining(files.by_folder(1, 2));
  await_card(files.by_folder(1, 2));
  files.write("job/started", "");
  joinings[0] = start_joining(replacing(files.by_folder(0, 2)));
  expect_one_job(joinings);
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
  write_key(job);
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    if (job.count("joined") == 3) options.join_timeout = 16s;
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

/// Rank 2 has a claimant that does not answer, which holds up a replacement once it is accepted.
class WaitingReplacement : public testing::Test {
 protected:
  void replace_rank_1() {
    job_.start_unjoined([&](Options options, ReadyQueue& queue) {
      options.evict = true;
      const Node node = Node::join(options, queue);
      node.on_peer_event([&](const PeerEvent& event) {
        if (event.kind == PeerEvent::Kind::ready) job_.mark("accepted");
      });
      job_.mark(fmt::format("rank {} generation {}", node.rank(), node.generation()));
      job_.mark("joined");
      job_.await("over");
    });
    job_.await("joined", 3);
    job_.kill({1, 2});
    claim_rank_2();
    const std::string before = card();
    job_.restart(1);
    job_.await("accepted");
    eventually([&] { return card() != before; }, 2s);
  }

  void claim_rank_2() {
    const Options options{.size = 3, .job_dir = job_.processes().job_dir()};
    const wire::Endpoint rank_0 = await_card(options);
    const wire::Secret secret = open_directory(options, Role::member)->secret();
    wire::Greeting claim{.job_size = 3, .purpose = wire::Purpose::join};
    claim.sender = ask(rank_0, secret, claim).message.enclosed<wire::Member>().at(2);
    ++claim.sender.life;
    claim.sender.endpoint = local_endpoint(claimant_);
    claim.purpose = wire::Purpose::fence;
    EXPECT_TRUE(ask(rank_0, secret, claim).is(wire::Verdict::accepted));
  }

  std::string card() { return launch::contents_of(job_.processes().job_dir() / "rank-1"); }

  const os::Descriptor claimant_ = try_listen({loopback_address, 0});
  Scenario job_{{.ranks = 3}};
};

TEST_F(WaitingReplacement, IsFoundByTheNextOneWhenNoOtherRankIsLeft) {
  replace_rank_1();
  job_.kill(0);
  job_.restart(0);
  job_.await("rank 0 generation 1");
  job_.mark("over");
}

TEST_F(WaitingReplacement, DoesNotHideItsSuccessorAfterAPause) {
  replace_rank_1();
  job_.stop(1);
  const launch::Process& sleeper = job_.processes().set_aside(1);
  job_.restart(1);
  job_.await("rank 1 generation 2");
  const std::string successors = card();
  sleeper.signal(SIGCONT);
  // It may also be told in time, and then give up or claim the rank again.
  if (eventually([&] { return job_.count("rank 1 generation 1") > 0; }, 5s)) {
    EXPECT_EQ(card(), successors);
  }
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
  const Node survivor = job.start(evicting(job.files.by_hosts(1, 2))).get();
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
  directory->mark_founded();
  const auto listener = try_listen(roster[last].endpoint);
  RpcLoop survivor(directory->secret());
  const auto answer = [&](const wire::Greeting& greeting) {
    Letter letter{{.sender = roster[last], .job_size = size}};
    if (greeting.purpose != wire::Purpose::join) return letter;
    letter.greeting.verdict = wire::Verdict::running;
    letter.enclose(roster);
    return letter;
  };
  survivor.serve(listener, answer, [](Outcome&) {});
  Joining joining = start_joining(replacing(files.by_folder(0, size)));
  while (joining.wait_for(0s) != std::future_status::ready) survivor.wait_for(1ms);
  EXPECT_EQ(joining.get().roster[0].generation, 1);
}

TEST(Finding, ASurvivorThatTheParentCannotReach) {
  Scenario job({.ranks = 3, .own_networks = true});
  write_key(job);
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

/// Rank 1's parent has closed or died, so its replacement listens for a second before it finds the
/// job.
void expect_readmission_to_wait(bool does_parent_close) {
  Scenario job({.ranks = 3, .own_networks = true});
  write_key(job);
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    // Beside a dead rank the `join` takes 7 s, which leaves the default under a second to spare.
    if (!does_parent_close) options.peer_timeout = 9s;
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
    if (job.count("fault") > 0) {
      EXPECT_EQ(node.generation(), 1) << "the first attempt took a generation";
    }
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
