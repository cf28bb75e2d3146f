// Remote ranks that end while their ssh does not.

#include "tests/launch/run_on_hosts.hpp"

namespace landfall::launch {
namespace {

using testing::ElementsAre;
using testing::Not;

class RemoteEnd : public RunOnHosts {
 protected:
  /// A prelude that reads nothing of the launcher's output until `resume_reader`.
  static constexpr const char* paused_reader = R"({ "$@" 2>&1; echo $? >"$WORK/code"; } |
      { until [ -e "$WORK/read" ]; do sleep 0.05; done; cat; }; exit $(cat "$WORK/code"))";

  void resume_reader() const { std::ofstream(file("read")).close(); }

  [[nodiscard]] bool appears(const std::string& name) const {
    return eventually([&] { return exists(file(name)); });
  }
};

/// The rank fills every pipe on the way to the reader, and is killed.
TEST_F(RemoteEnd, IsSeenWhileNobodyReadsTheOutput) {
  const char* rank = R"(mkdir "$WORK/first" 2>/dev/null || exec touch "$WORK/replaced"
                        (sleep 1; kill -s KILL $$) & exec yes >&2)";
  start(on_hosts({"-n", "1", "--restart", "--", "sh", "-c", rank}), paused_reader);
  EXPECT_TRUE(appears("replaced"));
  resume_reader();
  EXPECT_EQ(finish(), 0);
  expect_nothing_left();
}

/// More waits than the launcher has room for, so the rest is in the rank's pipe when that ends.
TEST_F(RemoteEnd, LosesNoneOfTheOutputThatWaits) {
  const char* rank = R"(mkdir "$WORK/first" 2>/dev/null && { seq 50000; printf half; exit 3; }
                        echo again; touch "$WORK/replaced")";
  start(on_hosts({"-n", "1", "--restart", "--", "sh", "-c", rank}), paused_reader);
  EXPECT_TRUE(appears("replaced"));
  resume_reader();
  EXPECT_EQ(finish(), 0);
  std::vector<std::string> lines = output();
  const std::string notice = "landfall: rank 0 exited with code 3; restarting it (9 restarts left)";
  EXPECT_EQ(std::erase(lines, notice), 1);
  std::vector<std::string> expected;
  for (int number = 1; number <= 50'000; ++number)
    expected.push_back("[0] " + std::to_string(number));
  expected.insert(expected.end(), {"[0] half", "[0] again"});
  EXPECT_EQ(lines, expected);
}

TEST_F(RemoteEnd, IsNotAssumedOfARankThatWaitsToPrint) {
  const char* rank = R"(seq 200000; touch "$WORK/printed")";
  start(on_hosts({"-n", "1", "--", "sh", "-c", rank}), paused_reader);
  std::this_thread::sleep_for(4s);
  EXPECT_FALSE(exists(file("printed")));
  resume_reader();
  EXPECT_EQ(finish(), 0);
  EXPECT_EQ(output().size(), 200'000);
}

/// As an ssh does that carries other ranks' connections, or whose output a daemon keeps open.
TEST_F(RemoteEnd, IsSeenAlthoughSshLingers) {
  std::ofstream(file("remote")) << R"(echo $$ >>"$WORK/pids"; sh -c "$2"; code=$?
      until [ -e "$WORK/over" ]; do sleep 0.05; done; exit $code)";
  // The first process kills its whole group. The second needs the first one's ssh alive.
  const char* rank = R"(mkdir "$WORK/first" 2>/dev/null && kill -s KILL 0
                        sleep 2.5; kill -s 0 $(head -1 "$WORK/pids") && echo alive
                        touch "$WORK/over"; exit 7)";
  EXPECT_EQ(run(on_hosts({"-n", "1", "--restart", "--max-restarts", "1", "--", "sh", "-c", rank})),
            7)
      << errors();
  EXPECT_THAT(output(), ElementsAre("[0] alive"));
  EXPECT_THAT(errors(), HasSubstr("rank 0 was ended by SIGKILL; restarting"));
  EXPECT_THAT(errors(), Not(HasSubstr("landfall-agent")));
  expect_nothing_left();
}

/// The stand-in carries both streams, and is killed with them.
TEST_F(RemoteEnd, IsNotThatOfItsSsh) {
  std::ofstream(file("remote")) << R"(echo $$ >"$WORK/proxy"; setsid --wait sh -c "$2" | cat)";
  const char* rank = R"(echo before; kill -s KILL -- -$(cat "$WORK/proxy"); sleep 5; echo after)";
  EXPECT_EQ(run(on_hosts({"-n", "1", "--", "sh", "-c", rank}), isolate), 0) << errors();
  EXPECT_THAT(output(), ElementsAre("[0] before", "[0] after"));
  expect_nothing_left();
}

TEST_F(RemoteEnd, LeavesTheCommandTimeForWorkOfItsOwnAndHeedsItsCode) {
  std::ofstream(file("remote")) << R"(sh -c "$2"; sleep 6; echo fetched; exit 4)";
  EXPECT_EQ(run(on_hosts({"-n", "1", "--", "true"})), 4);
  EXPECT_THAT(output(), ElementsAre("[0] fetched"));
}

/// The stand-in's input stops until the agent has turned to TCP, which brings the rank's line.
TEST_F(RemoteEnd, LeavesTheCommandTimeForItsWorkAfterALullToo) {
  std::ofstream(file("remote")) << R"({ sed -u 2q; until [ -s "$WORK/out" ]; do sleep 0.1; done; } |
      sh -c "$2"; sleep 11; touch "$WORK/fetched")";
  EXPECT_EQ(run(on_hosts({"-n", "1", "--", "echo", "hello"}), isolate), 0) << errors();
  EXPECT_TRUE(exists(file("fetched")));
}

TEST_F(RemoteEnd, FailsIfTheCommandIsKilledDuringItsOwnWork) {
  std::ofstream(file("remote")) << R"(sh -c "$2"; kill -s KILL $$)";
  EXPECT_EQ(run(on_hosts({"-n", "1", "--", "true"})), 128 + SIGKILL) << errors();
}

TEST_F(RemoteEnd, FailsIfTheCommandLosesAConnectionOfItsOwnWork) {
  std::ofstream(file("remote")) << R"(sh -c "$2"; exit 255)";
  EXPECT_EQ(run(on_hosts({"-n", "1", "--", "true"})), no_connection) << errors();
}

/// The first run is killed while its rank works, and so never gets to its own work.
TEST_F(RemoteEnd, RunsACommandAgainThatWasCutOff) {
  std::ofstream(file("remote")) << R"(echo $$ >"$WORK/proxy"; setsid --wait sh -c "$2" | cat
                                      echo fetched; exit 4)";
  const char* rank = R"(kill -s KILL -- -$(cat "$WORK/proxy"))";
  EXPECT_EQ(run(on_hosts({"-n", "1", "--", "sh", "-c", rank}), isolate), 4) << errors();
  EXPECT_THAT(output(), ElementsAre("[0] fetched"));
}

TEST_F(RemoteEnd, HeedsACommandThatAnotherAgentRuns) {
  std::ofstream(file("hosts")) << "a\nb\nc\n";
  std::ofstream(file("remote")) << R"(echo >>"$WORK/calls"; sh -c "$2"; [ $1 = c ] || exit 0
                                      sleep 11; echo cannot fetch >&2; exit 4)";
  EXPECT_EQ(run(on_hosts({"--fan-out", "2", "--", "true"}), isolate), 4) << errors();
  EXPECT_THAT(errors(), HasSubstr("[2] cannot fetch"));
  EXPECT_EQ(lines_of(contents_of(file("calls"))).size(), 3);
}

TEST_F(RemoteEnd, LeavesNoLineBehindATerminal) {
  std::ofstream(file("remote")) << R"(sh -c "$2" 2>&1 | sed -u 's/$/\r/')";
  EXPECT_EQ(run(on_hosts({"-n", "1", "--", "echo", "hello"})), 0);
  EXPECT_THAT(output(), ElementsAre("[0] hello"));
}

TEST_F(RemoteEnd, TakesAlongEveryGroupOfItsSession) {
  const char* rank = R"(set -m; sleep 300 & echo $! >>"$WORK/pids")";
  EXPECT_EQ(run(on_hosts({"-n", "1", "--", "bash", "-c", rank})), 0) << errors();
  expect_nothing_left();
}

TEST_F(RemoteEnd, ComesWithThatOfItsAgentAndItsGuardian) {
  const char* rank = R"(echo $$ >>"$WORK/pids"; guardian=$(pgrep -P $PPID -f 'landfall[-]guardian')
      kill -9 $guardian $PPID; exec sleep 300)";
  EXPECT_EQ(run(on_hosts({"-n", "1", "--", "sh", "-c", rank})), 255) << errors();
  EXPECT_TRUE(eventually([&] { return is_gone(std::stoi(contents_of(file("pids")))); }));
}

TEST_F(RemoteEnd, ComesWithThatOfItsAgent) {
  const char* rank =
      R"(set -m; sleep 300 & printf '%s\n' $! $$ >>"$WORK/pids"; kill -9 $PPID; wait)";
  EXPECT_EQ(run(on_hosts({"-n", "1", "--", "bash", "-c", rank})), 255) << errors();
  EXPECT_THAT(errors(), HasSubstr("lacks its agent on 127.0.0.2"));
  expect_nothing_left();
}

}  // namespace
}  // namespace landfall::launch
