// What `landfall run` does with the job's log.

#include <csignal>

#include "landfall/landfall.hpp"
#include "tests/launch/run_on_hosts.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::launch {
namespace {

using testing::Not;

class Launcher : public RunOnHosts {
 protected:
  static bool is_rank() { return current_environment().contains("LANDFALL_RANK"); }

  static Command with_this_test(const Command& arguments) {
    const std::string name = testing::UnitTest::GetInstance()->current_test_info()->name();
    return wrapped(arguments, {"--", this_program(), "--gtest_filter=Launcher." + name});
  }

  /// The last rank crashes. The others print the error of a receive from it.
  static void outlive_a_crash() {
    ThreadPool pool(1, WorkerClass::normal);
    const Node node = Node::join(Options::from_environment(), pool);
    const Rank victim = node.size() - 1;
    if (node.rank() == victim) {
      for (Rank rank = 0; rank < victim; ++rank) test::receive(node, rank, 1, 0).wait();
      std::raise(SIGKILL);
    }
    const auto pending = test::receive(node, victim, 1, 0);
    test::send(node, victim, 1, {}).wait();
    std::ofstream(current_environment().at("WORK") + "/causes", std::ios::app)
        << pending.wait().error.message + '\n';
  }

  /// Rank 2 exits with 0 and no farewell, so only the launcher can excuse it. Then rank 1 crashes.
  static void replace_beside_a_finished_rank() {
    const std::filesystem::path work = current_environment().at("WORK");
    if (current_environment().contains("LANDFALL_RESTARTED")) create_directory(work / "restarted");
    ThreadPool pool(1, WorkerClass::normal);
    const Node node = Node::join(Options::from_environment(), pool);
    if (node.generation() > 0) return void(create_directory(work / "replaced"));
    block_on([&](Callback done) { node.barrier(std::move(done)); });
    if (node.rank() == 2) {
      create_directory(work / "finished");
      std::_Exit(0);
    }
    ASSERT_TRUE(
        eventually([&] { return exists(work / (node.rank() == 1 ? "finished" : "replaced")); }));
    if (node.rank() == 1) std::raise(SIGKILL);
  }

  /// A rank's own evidence would be named otherwise, and would take over 5 s.
  void expect_announced() const {
    EXPECT_THAT(lines_of(contents_of(file("causes"))),
                testing::AllOf(testing::SizeIs(2), testing::Each(HasSubstr("the job's log"))))
        << errors();
  }
};

TEST_F(Launcher, AnnouncesACrashToRanksWithNetworksOfTheirOwn) {
  if (is_rank()) return outlive_a_crash();
  EXPECT_EQ(run(with_this_test({"-n", "3", "--link", "10gbit"})), 128 + SIGKILL);
  expect_announced();
}

TEST_F(Launcher, AnnouncesACrashToOtherHosts) {
  if (is_rank()) return outlive_a_crash();
  EXPECT_EQ(run(on_hosts(with_this_test({})), isolate), 128 + SIGKILL);
  expect_announced();
}

TEST_F(Launcher, ThatRanksCannotCallRunsAJobOnlyIfItNeedsNoRestarts) {
  if (is_rank()) {
    ThreadPool pool(1, WorkerClass::normal);
    Node::join(Options::from_environment(), pool);
    return;
  }
  const std::string walled_in = R"(set -- sh -c '/usr/sbin/nft "table inet wall { chain in {
      type filter hook input priority 0; tcp dport 7100 reject with tcp reset; }; }" && exec "$@"' sh "$@"
      )" + std::string(isolate);
  EXPECT_EQ(run(on_hosts(with_this_test({"--keeper-port=7100"})), walled_in), 0) << errors();
  EXPECT_EQ(run(on_hosts(with_this_test({"--keeper-port=7100", "--restart", "--max-restarts=3"})),
                "export LANDFALL_JOIN_TIMEOUT=2s; " + walled_in),
            1);
  EXPECT_THAT(contents_of(file("out")), HasSubstr("the job's keeper does not answer"));
}

TEST_F(Launcher, SparesARestartTheWaitForARankThatHasFinished) {
  if (is_rank()) return replace_beside_a_finished_rank();
  EXPECT_EQ(run(on_hosts(with_this_test({"--restart", "--max-restarts=1"})), isolate), 0)
      << errors();
}

TEST_F(Launcher, SparesARestartTheWaitForARankThatFinishesLater) {
  if (is_rank()) return replace_beside_a_finished_rank();
  const char* script = R"(LANDFALL_NOTES= "$@" || exit; [ $LANDFALL_RANK = 2 ] || exit 0
      until [ -e "$WORK/restarted" ]; do sleep 0.05; done; sleep 0.5; [ ! -e "$WORK/replaced" ])";
  Command arguments = with_this_test({"--restart", "--max-restarts=1", "--stage=only"});
  arguments.insert(arguments.end() - 2, {"sh", "-c", script, "sh"});
  EXPECT_EQ(run(on_hosts(arguments), isolate), 0) << errors();
}

TEST_F(Launcher, DoesNotRestartARankThatHasLostAMessageUnheard) {
  const std::string script = "exit " + std::to_string(LANDFALL_EXIT_UNHEARD_FAILURE);
  EXPECT_EQ(run({"-n", "1", "--restart", "--", "sh", "-c", script}), LANDFALL_EXIT_UNHEARD_FAILURE);
  EXPECT_THAT(errors(), Not(HasSubstr("restarting")));
}

}  // namespace
}  // namespace landfall::launch
