#include "tests/launch/run_on_hosts.hpp"

namespace landfall::launch {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

/// Its stand-in for ssh logs which host calls which, after a `rule` that may change `line` or exit.
class HostAgents : public RunOnHosts {
 protected:
  HostAgents() { set_rule(""); }

  void set_rule(const std::string& rule) {
    std::ofstream(file("remote")) << "line=$2\n"
                                  << rule << R"(
        echo "${HOST:-here}>$1" >>"$WORK/calls"; cd /
        exec env -i PATH="$PATH" WORK="$WORK" TMPDIR="$TMPDIR" HOST="$1" AGENT=$$ sh -c "$line")";
  }
  [[nodiscard]] std::vector<std::string> calls() const {
    return lines_of(contents_of(file("calls")));
  }
};

TEST_F(HostAgents, CarryAllRanksOfAHostOnOneConnection) {
  std::ofstream(file("hosts")) << "a slots=3\nb\n";
  set_rule("[ $1 = a ] && printf 'Welcome!'");
  const char* rank = R"(echo "$HOST $0"; echo oh >&2; [ $LANDFALL_RANK = 1 ] || exit 0
      until [ $(wc -l <"$WORK/out") = 4 ]; do sleep 0.1; done; exit 3)";
  EXPECT_EQ(run(on_hosts({"--agents=yes", "--", "sh", "-c", rank, "it's $text"})), 3) << errors();
  EXPECT_THAT(calls(), UnorderedElementsAre("here>a", "here>b"));
  EXPECT_EQ(output().size(), 4U);
  EXPECT_THAT(output(), Contains("[2] a it's $text"));
  EXPECT_THAT(errors(),
              testing::AllOf(HasSubstr("[0] oh"), HasSubstr("rank 1 exited with code 3")));
  expect_nothing_left();
}

using HeavyHostAgents = HostAgents;

/// Rank 7 fails at once, which leaves the others 10 s to start. So it needs the cores to itself.
TEST_F(HeavyHostAgents, CarryFortyRanksOfAHostOnOneConnection) {
  std::ofstream(file("hosts")) << "a slots=40\nb\n";
  set_rule("[ $1 = a ] && printf 'Welcome!'");
  const char* rank = R"(echo "$HOST $0"; echo oh >&2; exit $((LANDFALL_RANK == 7 ? 3 : 0)))";
  EXPECT_EQ(run(on_hosts({"--agents=yes", "--", "sh", "-c", rank, "it's $text"})), 3) << errors();
  EXPECT_THAT(calls(), UnorderedElementsAre("here>a", "here>b"));
  EXPECT_EQ(output().size(), 41U);
  EXPECT_THAT(output(), Contains("[39] a it's $text"));
  EXPECT_THAT(errors(),
              testing::AllOf(HasSubstr("[12] oh"), HasSubstr("rank 7 exited with code 3")));
  expect_nothing_left();
}

TEST_F(HostAgents, StartEachOtherInATreeAndComeFromHereIfAParentCannotReachThem) {
  std::ofstream(file("hosts")) << "a\nb\nc\nd\ne\nf\ng slots=2\n";
  set_rule(R"([ "$HOST" = b ] && [ $1 = f ] && exit 255)");
  EXPECT_EQ(run(on_hosts({"--fan-out=2", "--", "sh", "-c", "echo $HOST"}), isolate), 0) << errors();
  EXPECT_THAT(calls(),
              UnorderedElementsAre("here>a", "here>b", "a>c", "a>d", "b>e", "here>f", "c>g"));
  EXPECT_THAT(output(), UnorderedElementsAre("[0] a", "[1] b", "[2] c", "[3] d", "[4] e", "[5] f",
                                             "[6] g", "[7] g"));
}

/// The ranks below the first host would be restarted if they had gone with it.
TEST_F(HostAgents, OutliveTheirParentInATree) {
  std::ofstream(file("hosts")) << "a\nb\nc\nd\n";
  const char* rank = R"(echo $HOST $LANDFALL_RESTARTED
      [ "$LANDFALL_RESTARTED" ] && exec touch "$WORK/over"
      [ $HOST = a ] && { until [ $(wc -l <"$WORK/out") = 4 ]; do sleep 0.1; done; kill -9 $PPID; }
      until [ -e "$WORK/over" ]; do sleep 0.1; done)";
  EXPECT_EQ(run(on_hosts({"--fan-out=2", "--restart", "--", "sh", "-c", rank}), isolate), 0)
      << errors();
  // The last two are for the last work of the commands that the lost agent ran.
  EXPECT_THAT(calls(),
              UnorderedElementsAre("here>a", "here>b", "a>c", "a>d", "here>a", "here>c", "here>d"));
  EXPECT_THAT(output(), UnorderedElementsAre("[0] a", "[1] b", "[2] c", "[3] d", "[0] a 1"));
  expect_nothing_left();
}

/// The host takes no login for 2 s. Each rank may be restarted once, and the second is slow to end.
TEST_F(HostAgents, AreStartedAgainOnceTheirHostHasRebooted) {
  std::ofstream(file("hosts")) << "a slots=2\n";
  set_rule(R"(find "$WORK" -name down -newermt '-2 seconds' | grep -q . && exit 255)");
  const char* rank = R"([ "$LANDFALL_RESTARTED" ] && exec echo again
      if [ $LANDFALL_RANK = 1 ]; then trap 'sleep 0.3; exit 9' TERM; touch "$WORK/up"
      else until [ -e "$WORK/up" ]; do sleep 0.05; done; touch "$WORK/down"; kill $PPID; fi
      while :; do sleep 0.05; done)";
  EXPECT_EQ(
      run(on_hosts({"--agents=yes", "--restart", "--max-restarts=2", "--", "sh", "-c", rank})), 0)
      << errors();
  EXPECT_THAT(errors(), HasSubstr("rank 1 exited with code 9"));
  EXPECT_THAT(output(), UnorderedElementsAre("[0] again", "[1] again"));
}

TEST_F(HostAgents, ThatCannotCallTheLauncherAreStartedFromThere) {
  std::ofstream(file("hosts")) << "a\nb\nc\n";
  set_rule(R"([ $1 = c ] && [ "$HOST" ] && export line &&
      exec unshare --map-root-user --net sh -c '/sbin/ip link set lo up && exec sh -c "$line"')");
  EXPECT_EQ(run(on_hosts({"--fan-out=2", "--", "sh", "-c", "echo $HOST"}), isolate), 0) << errors();
  EXPECT_THAT(output(), UnorderedElementsAre("[0] a", "[1] b", "[2] c"));
}

TEST_F(HostAgents, SayThatAHostLacksTheCommand) {
  set_rule(R"(line=$(echo "$line" | sed 's/landfall;/no-such-command;/; s/[^ ]*$/none/'))");
  EXPECT_EQ(run(on_hosts({"-n", "1", "--", "true"})), 127);
  EXPECT_THAT(errors(), HasSubstr("[0] landfall: this host lacks the landfall command"));
}

TEST_F(HostAgents, ShowWhyAHostCannotBeReached) {
  set_rule("echo no route >&2; exit 255");
  EXPECT_EQ(run(on_hosts({"--agents=yes", "-n", "2", "--", "true"})), 255);
  EXPECT_THAT(lines_of(errors()), Contains("[0] no route").Times(1));
}

/// As a jump host does when too many logins come at once.
TEST_F(HostAgents, AreStartedAgainIfALoginIsDropped) {
  std::ofstream(file("hosts")) << "a\nb\nc\n";
  set_rule(R"([ $1 != a ] && mkdir "$WORK/$1" 2>/dev/null && exit 255
              [ $1 = c ] && mkdir "$WORK/again" 2>/dev/null && exit 255)");
  EXPECT_EQ(run(on_hosts({"--", "sh", "-c", "echo $HOST $LANDFALL_RESTARTED"})), 0) << errors();
  EXPECT_THAT(output(), UnorderedElementsAre("[0] a", "[1] b", "[2] c"));
}

TEST_F(HostAgents, PassOnSignalsAndLeaveNothingBehindALauncherThatIsKilled) {
  for (const int signal : {SIGTERM, SIGKILL}) {
    std::filesystem::remove(file("pids"));  // Their numbers may be given out again.
    start(on_hosts({"--fan-out=2", "--", "sh", "-c", lingering_rank}), isolate);
    ASSERT_TRUE(await_lines(3)) << errors();
    launcher->signal(signal);
    EXPECT_EQ(finish(), 128 + signal);
    expect_nothing_left();
  }
}

TEST_F(HostAgents, RestartARankAndAreStartedAgainThemselves) {
  const char* rank = R"(mkdir "$WORK/first" && exit 1
      [ "$LANDFALL_RESTARTED" ] && mkdir "$WORK/second" && kill -9 $AGENT && sleep 300
      [ "$LANDFALL_RESTARTED" ] || sleep 300)";
  EXPECT_EQ(run(on_hosts({"--agents=yes", "--restart", "-n", "2", "--", "sh", "-c", rank})), 0)
      << errors();
  EXPECT_THAT(calls(), ElementsAre("here>127.0.0.2", "here>127.0.0.2"));
  expect_nothing_left();
}

/// Nobody reads the launcher's output until rank 1 has been heard, by when rank 0 waits to print.
TEST_F(HostAgents, LetNoRanksOutputHoldUpAnotherAndLoseNone) {
  const char* reader = R"(mkfifo "$WORK/pipe"
      { until grep -q heard "$WORK/err"; do sleep 0.05; done; wc -l; } <"$WORK/pipe" &
      exec >"$WORK/pipe"; "$@"; code=$?; exec >&-; wait; exit $code)";
  const char* rank = "if [ $LANDFALL_RANK = 0 ]; then seq 500000; else sleep 1; echo heard >&2; fi";
  EXPECT_EQ(run(on_hosts({"--agents=yes", "-n", "2", "--", "sh", "-c", rank}), reader), 0)
      << errors();
  EXPECT_THAT(output(), ElementsAre("500000"));
}

}  // namespace
}  // namespace landfall::launch
