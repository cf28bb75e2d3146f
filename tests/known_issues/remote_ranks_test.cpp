// `landfall run --hosts`, through a stand-in for ssh.

#include <unistd.h>

#include <csignal>

#include "tests/bootstrap/host.hpp"
#include "tests/known_issues/steps.hpp"
#include "tests/launch/fixture.hpp"

namespace landfall::launch {
namespace {

using test::KnownIssue;
using test::try_join;

class RemoteRank : public RunCommand {
 protected:
  /// Gets the rank's options, and whether this is the rank's first process. Returns its exit code.
  using Body = std::function<int(const Options&, ReadyQueue&, bool)>;

  void start_on_hosts(Rank ranks, const Command& rest, const std::string& prelude = {}) {
    std::ofstream(file("hosts")) << "127.0.0.2 slots=" << ranks << '\n';
    std::ofstream(file("remote")) << "exec sh -c \"$2\"\n";
    start(wrapped({"--hosts", file("hosts"), "--remote-start", "sh " + file("remote").string()},
                  rest),
          prelude);
  }

  /// Runs the test again as each rank, which plays `body`. True where the test then goes on.
  bool run_with_restarts(Rank ranks, const Body& body) {
    if (secure_getenv("TEST_IS_REMOTE_RANK") != nullptr) {
      ThreadPool pool(1, WorkerClass::normal);
      Options options = Options::from_environment();
      options.join_timeout = 12s;
      const bool is_first = create_directory(shared("started-" + std::to_string(options.rank)));
      std::_Exit(body(options, pool, is_first));
    }
    if (!test::isolate()) return false;
    const std::string name = testing::UnitTest::GetInstance()->current_test_info()->name();
    start_on_hosts(ranks,
                   {"--restart", "--max-restarts=2", "--", this_program(),
                    "--gtest_filter=RemoteRank." + name},
                   "export TEST_IS_REMOTE_RANK=1");
    EXPECT_NE(finish(), -1) << errors();
    return true;
  }

  /// In a rank, what `file` is in the test.
  static std::filesystem::path shared(const std::string& name) {
    return std::filesystem::path(secure_getenv("WORK")) / name;
  }
};

TEST_F(RemoteRank, ThatHasStoppedIsReplaced) {
  const auto body = [](const Options& options, ReadyQueue& queue, bool is_first) {
    const Node node = Node::join(options, queue);
    if (node.rank() == 1) {
      std::ofstream(shared(is_first ? "stopped" : "replaced")) << getpid();
      return is_first ? std::raise(SIGSTOP) : 0;
    }
    test::receive(node, 1, test::never_sent, 0).wait();
    if (test::eventually([] { return exists(shared("replaced")); }, 10s)) return 0;
    return kill(std::stoi(contents_of(shared("stopped"))), SIGCONT);
  };
  if (!run_with_restarts(2, body)) return;
  ASSERT_TRUE(exists(file("stopped"))) << errors();
  const KnownIssue issue("not replaced");
  EXPECT_TRUE(exists(file("replaced"))) << "it was not replaced within 10 s of its loss";
}

TEST_F(RemoteRank, StartsNoNewJobIfAllFailJustAfterJoining) {
  const auto body = [](Options options, ReadyQueue& queue, bool is_first) {
    if (!is_first) options.join_timeout = 4s;
    if (!is_first) std::this_thread::sleep_for(1s);  // Until no first process is left.
    const auto node = try_join(options, queue);
    if (!is_first && node && node->generation() == 0) std::ofstream(shared("afresh")).close();
    return is_first ? 1 : 0;
  };
  if (!run_with_restarts(2, body)) return;
  const KnownIssue issue("as generation 0");
  EXPECT_FALSE(exists(file("afresh"))) << "the restarted ranks joined as generation 0";
}

TEST_F(RemoteRank, JoinsAfterAllWereKilledBeforeTheyHadJoined) {
  const auto body = [](Options options, ReadyQueue& queue, bool is_first) {
    if (is_first) std::raise(SIGKILL);
    options.join_timeout = 8s;
    if (try_join(options, queue)) std::ofstream(shared("joined")).close();
    return 0;
  };
  if (!run_with_restarts(2, body)) return;
  ASSERT_THAT(errors(), HasSubstr("restarting"));
  const KnownIssue issue("never started");
  EXPECT_TRUE(exists(file("joined"))) << "the job never started";
}

/// Rank 0 ends at once, and the two others then fail. Their restarts have no job left to join.
TEST_F(RemoteRank, ThatFailsBesideAnotherAfterTheJobHasClosedWaitsForNoTimeout) {
  const auto body = [](const Options& options, ReadyQueue& queue, bool /*is_first*/) {
    try_join(options, queue);
    if (options.rank > 0) std::this_thread::sleep_for(1s);
    return options.rank > 0 ? 1 : 0;
  };
  const Clock::time_point began = Clock::now();
  if (!run_with_restarts(3, body)) return;
  const KnownIssue issue("seconds passed");
  EXPECT_LT((Clock::now() - began) / 1s, 12) << "seconds passed before the launcher ended";
}

/// `timeout` makes a process group of its own, unless it leads one already.
TEST_F(RemoteRank, UnderTimeoutGetsTheLaunchersSignal) {
  start_on_hosts(1, {"--", "timeout", "100", "sh", "-c", "echo $$; exec sleep 100"});
  ASSERT_TRUE(await_lines(1)) << errors();
  const pid_t rank = std::stoi(output().front().substr(std::size("[0]")));
  launcher->signal(SIGTERM);
  EXPECT_NE(finish(), -1);
  std::this_thread::sleep_for(1s);
  if (is_gone(rank)) return;
  kill(rank, SIGKILL);
  const KnownIssue issue("outlives");
  ADD_FAILURE() << "the rank outlives its launcher";
}

}  // namespace
}  // namespace landfall::launch
