// How jobs of real ranks end, under each way of starting them.

#include <csignal>

#include "landfall/landfall.hpp"
#include "tests/launch/run_on_hosts.hpp"

namespace landfall::launch {
namespace {

using testing::Not;

enum class Way : std::uint8_t { local, hosts, agents };

class JobEnd : public RunOnHosts, public testing::WithParamInterface<Way> {
 protected:
  using Body = std::function<int(const Node&)>;

  /// Runs the test again as three ranks, each of which joins, plays `body` and closes.
  int run_ranks(Command options, const Body& body, const std::string& prelude = {}) {
    if (current_environment().contains("LANDFALL_RANK")) std::_Exit(play(body));
    const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
    options.insert(options.end(),
                   {"-n", "3", "--", this_program(),
                    std::string("--gtest_filter=") + test.test_suite_name() + '.' + test.name()});
    return run(this_way(options), std::string(isolate) + '\n' + prelude);
  }

  [[nodiscard]] Command this_way(const Command& rest) const {
    if (GetParam() == Way::local) return rest;
    return on_hosts(wrapped({GetParam() == Way::agents ? "--agents=yes" : "--agents=no"}, rest));
  }

  static View next_view(const Node& node) {
    const auto next = block_on<NextView>([&](auto then) { node.next_view(std::move(then)); });
    if (next.error) throw Exception(next.error.code, next.error.message);
    return next.view;
  }
  static void meet(const Node& node) {
    block_on([&](Callback done) { node.barrier(std::move(done)); });
  }
  static void await_end_of(const Node& node, Rank peer) {
    block_on(
        [&](Callback done) { node.receive(peer, 7, std::span<std::byte>(), std::move(done)); });
  }
  static std::filesystem::path shared(const std::string& name) {
    return std::filesystem::path(current_environment().at("WORK")) / name;
  }
  /// Returns once all three have called it, with no help from Landfall.
  static void meet_by_files() {
    std::ofstream(shared("arrived"), std::ios::app) << '\n';
    eventually([] { return contents_of(shared("arrived")).size() >= 3; });
  }

 private:
  static int play(const Body& body) try {
    ThreadPool pool(1, WorkerClass::normal);
    return body(Node::join(Options::from_environment(), pool));
  } catch (const Exception& error) {
    std::fputs(error.what(), stderr);
    return current_environment().contains("LANDFALL_TEST_HIDES_ERRORS") ? 0 : 2;
  }
};

TEST_P(JobEnd, AFailureAfterTheFinalCommitIsNotRestartedAway) {
  const auto body = [](const Node& node) {
    const View view = next_view(node);
    block_on_success([&](Callback done) { view.commit({final_commit}, std::move(done)); });
    return node.rank() == 1 ? 3 : 0;
  };
  EXPECT_EQ(run_ranks({"--restart", "--min-ranks=2", "--stage=solve"}, body), 3) << errors();
  EXPECT_THAT(errors(), Not(HasSubstr("restarting")));
}

TEST_P(JobEnd, AJobWithoutViewsCannotGoOnWithoutARank) {
  const auto body = [](const Node& node) {
    meet_by_files();
    return node.rank() == 2 ? 3 : 0;
  };
  EXPECT_EQ(run_ranks({"--min-ranks=2"}, body), 3) << errors();
  EXPECT_THAT(errors(), HasSubstr("its work may be missing"));
}

TEST_P(JobEnd, RestartsThatExitWithZeroButNeverJoinMakeUpForNothing) {
  const auto body = [](const Node& node) {
    next_view(node);
    meet(node);
    node.close();
    meet_by_files();
    return 3;
  };
  EXPECT_EQ(run_ranks({"--restart"}, body, "export LANDFALL_TEST_HIDES_ERRORS=1"), 3) << errors();
}

TEST_P(JobEnd, ARankThatFailsBecauseOfAnotherDoesNotGiveTheStatus) {
  const auto body = [](const Node& node) {
    meet_by_files();
    if (node.rank() != 1) {
      await_end_of(node, 1);
      return 1;
    }
    node.close();
    eventually([] { return contents_of(shared("err")).find("with code 1") != std::string::npos; });
    return 3;
  };
  EXPECT_EQ(run_ranks({}, body), 3) << errors();
}

TEST_P(JobEnd, ARetiredRankHasFailedWithoutAnyOptionToo) {
  const auto body = [](const Node& node) {
    next_view(node);
    meet_by_files();
    if (node.rank() == 1) std::raise(SIGSTOP);
    await_end_of(node, 1);
    next_view(node);
    return 0;
  };
  EXPECT_EQ(run_ranks({}, body, "export LANDFALL_PEER_TIMEOUT=2s"), 1) << errors();
  EXPECT_THAT(errors(), HasSubstr("was retired"));
}

TEST_P(JobEnd, AStoppedRankThatOutlivesAllOthersHasFailed) {
  const auto body = [](const Node& node) {
    node.close();
    return node.rank() == 1 ? std::raise(SIGSTOP) : 0;
  };
  EXPECT_EQ(run_ranks({}, body, "export LANDFALL_PEER_TIMEOUT=2s"), 128 + SIGKILL) << errors();
}

TEST_P(JobEnd, AnAbortLosesNoOutputBehindASlowReader) {
  constexpr int lines = 500;  // They fit into one pipe, but those of all three ranks do not.
  const auto body = [](const Node& node) {
    const int count = GetParam() == Way::agents && node.rank() < 2 ? 5 * lines : lines;
    for (int line = 0; line < count; ++line) std::printf("line %095d\n", line);
    std::fflush(stdout);
    meet_by_files();
    if (node.rank() == 1) node.abort(3, "enough");
    std::this_thread::sleep_for(patience);
    return 0;
  };
  const char* slow_reader = R"({ "$@"; echo $? >"$WORK/code"; } | {
      until grep -q aborted "$WORK/err"; do sleep 0.1; done; sleep 3; grep -c '] line '; }
      exit $(cat "$WORK/code"))";
  EXPECT_EQ(run_ranks({}, body, slow_reader), 3) << errors();
  EXPECT_EQ(output().at(0), std::to_string((GetParam() == Way::agents ? 11 : 3) * lines));
}

/// The wrapper hides the launcher's process, as a container does. The second one also closes files,
/// and the third hides the program's failure.
TEST_P(JobEnd, RanksThatEachRunAloneBehindAWrapperFailTheJob) {
  const Command contained{"unshare", "--map-root-user", "--pid", "--fork", "--mount-proc", "env",
                          "-i",      HELLO_PROGRAM};
  const Command closing{"python3", "-c",
                        "import subprocess, sys; subprocess.run(sys.argv[1:], check=True)"};
  for (const Command& command : {contained, wrapped(closing, contained)}) {
    EXPECT_NE(run(this_way(wrapped({"-n", "2", "--"}, command))), 0);
    EXPECT_THAT(errors(), HasSubstr("cleared its environment"));
  }
  const Command hiding{"-n", "2", "--stage=solve", "--", "sh", "-c", R"("$@"; true)", "sh"};
  EXPECT_EQ(run(this_way(wrapped(hiding, contained))), 1);
  EXPECT_THAT(errors(), HasSubstr("no rank has joined"));
}

INSTANTIATE_TEST_SUITE_P(Ways, JobEnd, testing::Values(Way::local, Way::hosts, Way::agents));

class LocalJobEnd : public JobEnd {};

TEST_P(LocalJobEnd, AnAbortThatTheLogCannotTakeIsNotRestarted) {
  const auto body = [](const Node& node) {
    meet_by_files();
    if (node.rank() != 1) std::this_thread::sleep_for(patience);
    const std::string folder = Options::from_environment().job_dir;
    std::filesystem::rename(folder, folder + ".gone");
    std::ofstream(folder).close();
    node.abort(3, "enough");
    return 0;
  };
  EXPECT_EQ(run_ranks({"--restart"}, body), 3) << errors();
  EXPECT_THAT(errors(), Not(HasSubstr("restarting")));
}

INSTANTIATE_TEST_SUITE_P(Ways, LocalJobEnd, testing::Values(Way::local));

}  // namespace
}  // namespace landfall::launch
