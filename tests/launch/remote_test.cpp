#include <csignal>

#include "landfall/landfall.hpp"
#include "tests/launch/run_on_hosts.hpp"

namespace landfall::launch {
namespace {

using testing::ElementsAre;
using testing::Not;
using testing::UnorderedElementsAre;

TEST_F(RunOnHosts, StartsARankInEachSlotWithOurOptionsAndFolder) {
  const std::string script = R"(echo $HOST $LANDFALL_RANK/$LANDFALL_SIZE $LANDFALL_PORTS
                                cmp "$LANDFALL_HOSTS" hosts)";
  EXPECT_EQ(
      run(on_hosts({"--", "sh", "-c", script}), R"(cd "$WORK"; export LANDFALL_PORTS=7000-7009)"),
      0)
      << errors();
  EXPECT_THAT(output(),
              UnorderedElementsAre("[0] 127.0.0.2 0/3 7000-7009", "[1] 127.0.0.2 1/3 7000-7009",
                                   "[2] 127.0.0.3 2/3 7000-7009"));
  expect_nothing_left();
}

TEST_F(RunOnHosts, ArgumentsStayText) {
  EXPECT_EQ(
      run(on_hosts({"-n", "1", "--", "printf", "<%s>", "it's", "", "$HOME `id`; * \\", "a\nb"})),
      0);
  EXPECT_THAT(output(), ElementsAre("[0] <it's><><$HOME `id`; * \\><a", "[0] b>"));
}

TEST_F(RunOnHosts, RanksShareASecretThatNoCommandLineShows) {
  const std::string script = R"(stat -c %a "$LANDFALL_SECRET_FILE"
                                cp "$LANDFALL_SECRET_FILE" "$WORK/secret$LANDFALL_RANK")";
  EXPECT_EQ(run(on_hosts({"-n", "2", "--", "sh", "-c", script})), 0);
  EXPECT_THAT(output(), UnorderedElementsAre("[0] 600", "[1] 600"));
  const std::string secret = contents_of(file("secret0"));
  EXPECT_EQ(secret.size(), 64U);
  EXPECT_EQ(contents_of(file("secret1")), secret);
  const std::string encoded = run_command({"base64", file("secret0")}).substr(0, 32);
  EXPECT_THAT(contents_of(file("calls")),
              Not(testing::AnyOf(HasSubstr(secret), HasSubstr(encoded))));
}

/// The hosts file is longer than a line that a terminal takes.
TEST_F(RunOnHosts, ATerminalOnTheWayShowsNoSecretAndCutsNoFile) {
  std::ofstream(file("hosts"), std::ios::app) << "# " << std::string(5000, 'x') << '\n';
  std::ofstream(file("remote"))
      << R"(exec python3 -c 'import pty, sys; pty.spawn(["sh", "-c", sys.argv[1]])' "$2")";
  const char* rank = R"(cmp "$LANDFALL_HOSTS" "$WORK/hosts" && echo whole)";
  EXPECT_EQ(run(on_hosts({"-n", "1", "--", "sh", "-c", rank})), 0) << errors();
  EXPECT_THAT(output(), ElementsAre("[0] whole"));
}

TEST_F(RunOnHosts, ASpareHostIsKeptFreeWithAllItsLines) {
  std::ofstream(file("hosts")) << "a\nb\nc\na\nb\nc\n";
  EXPECT_EQ(run(on_hosts({"--spare-hosts=1", "--", "sh", "-c", "echo $HOST"})), 0) << errors();
  EXPECT_THAT(output(), UnorderedElementsAre("[0] a", "[1] b", "[2] a", "[3] b"));
}

TEST_F(RunOnHosts, RanksFindEachOtherAlthoughASpareHostsLinesLayBetweenThem) {
  std::ofstream(file("hosts")) << "127.0.0.2\n127.0.0.4\n127.0.0.3\n127.0.0.4\n";
  std::ofstream(file("graph.csv")) << "task,rank,work_us,bytes,inputs\n0,0,0,64,\n1,1,0,0,0\n";
  EXPECT_EQ(
      run(on_hosts({"--spare-hosts=1", "--", "sh", "-c", R"(LANDFALL_INTERFACE=$HOST exec "$@")",
                    "sh", LANDFALL_COMMAND, "replay", file("graph.csv")}),
          isolate),
      0)
      << errors();
}

TEST_F(RunOnHosts, ACrashOnASpareHostLeavesItsOtherSlots) {
  std::ofstream(file("hosts")) << "127.0.0.2\n127.0.0.3\n127.0.0.4 slots=2\n";
  std::ofstream(file("graph.csv")) << "task,rank,work_us,bytes,inputs\n0,0,0,64,\n1,1,0,0,0\n";
  const char* script = R"([ "$LANDFALL_RESTARTED" ] || LANDFALL_STAGE=a "$@" >/dev/null || exit
      [ $LANDFALL_RANK = 0 ] || { echo $HOST; ! mkdir "$WORK/$HOST"; })";
  EXPECT_EQ(run(on_hosts({"--spare-hosts=1", "--", "sh", "-c", script, "sh", LANDFALL_COMMAND,
                          "replay", file("graph.csv"), "--checkpoint-every=0"}),
                isolate),
            0)
      << errors();
  EXPECT_THAT(output(), ElementsAre("[1] 127.0.0.3", "[1] 127.0.0.4", "[1] 127.0.0.4"));
}

TEST_F(RunOnHosts, DeclinesCtrlZ) {
  start(on_hosts({"-n", "1", "--", "sh", "-c",
                  R"(echo up; until grep -q Ctrl-Z "$WORK/err"; do sleep 0.05; done)"}));
  ASSERT_TRUE(await_lines(1));
  launcher->signal(SIGTSTP);
  EXPECT_EQ(finish(), 0);
}

TEST_F(RunOnHosts, UsesTheCallersSecretFile) {
  std::ofstream(file("mine")) << "a secret of my own choosing\n";
  std::filesystem::permissions(file("mine"), std::filesystem::perms::owner_read);
  EXPECT_EQ(run(on_hosts({"-n", "1", "--", "sh", "-c", R"(cat "$LANDFALL_SECRET_FILE")"}),
                R"(export LANDFALL_SECRET_FILE="$WORK/mine")"),
            0);
  EXPECT_THAT(output(), ElementsAre("[0] a secret of my own choosing"));
}

TEST_F(RunOnHosts, RefusesASecretFileThatAllCanRead) {
  std::ofstream(file("mine")) << "a secret of my own choosing\n";
  std::filesystem::permissions(file("mine"), std::filesystem::perms::all);
  EXPECT_EQ(run(on_hosts({"--", "true"}), R"(export LANDFALL_SECRET_FILE="$WORK/mine")"), 1);
  EXPECT_THAT(errors(), HasSubstr("chmod 600"));
}

TEST_F(RunOnHosts, TakesTheHostsFromAPipe) {
  EXPECT_EQ(run({"--hosts", "/dev/stdin", "--remote-start", "sh " + file("remote").string(), "--",
                 "sh", "-c", R"(cat "$LANDFALL_HOSTS")"},
                R"(echo 127.0.0.2 | "$@"; exit)"),
            0);
  EXPECT_THAT(output(), ElementsAre("[0] 127.0.0.2"));
}

TEST_F(RunOnHosts, TellsSshToNoticeAHostThatHasDied) {
  std::ofstream(file("ssh")) << "#!/bin/sh\necho $1 $2 $3 $4 $5 $6 $7 $8 $9\n";
  std::filesystem::permissions(file("ssh"), std::filesystem::perms::owner_all);
  EXPECT_EQ(run({"--hosts", file("hosts"), "-n", "1", "--", "true"},
                R"(export PATH="$WORK:$PATH" LANDFALL_PEER_TIMEOUT=1min)"),
            255);
  EXPECT_THAT(lines_of(errors()),
              testing::Contains("[0] -o BatchMode=yes -o ServerAliveInterval=60 -o "
                                "ServerAliveCountMax=25 -o ConnectTimeout=300 127.0.0.2"));
}

TEST_F(RunOnHosts, PassesArgumentsInALineThatCshTakesToo) {
  std::string text = "a!b \\!'\n\n$1 \\c\\0101 \\\n";
  // The whole line is one argument, of which the kernel takes 128 KiB.
  while (text.size() < 44'000) text += "print('one', 'more')\n";
  const char* rank = R"(printf %s "$0" >"$WORK/text")";
  EXPECT_EQ(run(on_hosts({"-n", "1", "--", "sh", "-c", rank, text})), 0) << errors();
  EXPECT_EQ(contents_of(file("text")), text);
  EXPECT_THAT(lines_of(contents_of(file("calls"))),
              ElementsAre(Not(testing::ContainsRegex(R"([^\]!)"))));
}

TEST_F(RunOnHosts, ASignalThatComesWhileConnectingEndsTheRanks) {
  std::ofstream(file("hosts")) << "127.0.0.2 slots=16\n";
  const std::string connect = contents_of(file("remote"));
  std::ofstream(file("remote"))
      << R"(echo connecting; until [ -e "$WORK/connected" ]; do sleep 0.05; done;)" << connect;
  start(on_hosts({"--", "sleep", "300"}));
  ASSERT_TRUE(eventually([&] { return lines_of(errors()).size() == 16; }));
  launcher->signal(SIGINT);
  std::this_thread::sleep_for(300ms);  // The test passes either way, but shows more if it waits.
  std::ofstream(file("connected")) << "";
  EXPECT_EQ(finish(), 128 + SIGINT);
  EXPECT_THAT(errors(), Not(HasSubstr("ending")));
  expect_nothing_left();
}

TEST_F(RunOnHosts, ALargeHostsFileArrivesWholeAndHoldsUpNoOtherRank) {
  std::ofstream(file("hosts")) << "127.0.0.2\n127.0.0.3\n# " << std::string(2 << 20, 'x') << '\n';
  const std::string connect = contents_of(file("remote"));
  std::ofstream(file("remote"))
      << R"(until [ $1 = 127.0.0.3 ] || [ -e "$WORK/done" ]; do sleep 0.05; done;)" << connect;
  EXPECT_EQ(run(on_hosts(
                {"--", "sh", "-c", R"(touch "$WORK/done"; cmp "$LANDFALL_HOSTS" "$WORK/hosts")"})),
            0);
}

TEST_F(RunOnHosts, ARestartIsToldThatItIsOne) {
  const Command twice = on_hosts({"-n", "1", "--restart", "--max-restarts", "1", "--", "sh", "-c",
                                  R"(echo "<$LANDFALL_RESTARTED>"; kill -9 $$)"});
  EXPECT_EQ(run(twice), 128 + SIGKILL);
  EXPECT_THAT(output(), ElementsAre("[0] <>", "[0] <1>"));
}

TEST_F(RunOnHosts, RanksThatAllFailBeforeJoiningStillStartTheJob) {
  std::ofstream(file("graph.csv")) << "task,rank,work_us,bytes,inputs\n0,0,0,4096,\n1,1,0,0,0\n";
  // Rank 0 fails as ssh does, and rank 1 as a program does.
  const std::string script = R"(mkdir "$WORK/tried$LANDFALL_RANK" 2>/dev/null || exec "$@"
                                exit $((LANDFALL_RANK == 0 ? 255 : 1)))";
  EXPECT_EQ(run(on_hosts({"-n", "2", "--restart", "--max-restarts", "2", "--", "sh", "-c", script,
                          "sh", LANDFALL_COMMAND, "replay", file("graph.csv")}),
                isolate),
            0)
      << errors();
}

TEST_F(RunOnHosts, RanksShareAJobIdThatTheNextJobLacks) {
  const auto id_of_a_job = [this] {
    const std::string script = R"(echo $LANDFALL_JOB_ID >"$WORK/id$LANDFALL_RANK")";
    EXPECT_EQ(run(on_hosts({"--", "sh", "-c", script})), 0);
    EXPECT_EQ(contents_of(file("id0")), contents_of(file("id2")));
    return contents_of(file("id0"));
  };
  EXPECT_NE(id_of_a_job(), id_of_a_job());
}

TEST_F(RunOnHosts, PassesOnSignalsAndExitCodes) {
  start(
      on_hosts({"--", "sh", "-c", R"(trap 'exit 9' INT; echo up; while :; do sleep 0.05; done)"}));
  ASSERT_TRUE(await_lines(3));
  launcher->signal(SIGINT);
  EXPECT_EQ(finish(), 9);
  expect_nothing_left();
}

TEST_F(RunOnHosts, LeavesNothingBehindWhenKilled) {
  start(on_hosts({"--", "sh", "-c", lingering_rank}));
  ASSERT_TRUE(await_lines(3));
  launcher->signal(SIGKILL);
  expect_nothing_left();
}

TEST_F(RunOnHosts, RestartsARankOnItsHost) {
  const std::string script = R"(echo $HOST; [ $LANDFALL_RANK != 2 ] || ! mkdir "$WORK/died")";
  EXPECT_EQ(run(on_hosts({"--restart", "--", "sh", "-c", script})), 0);
  EXPECT_THAT(output(), UnorderedElementsAre("[0] 127.0.0.2", "[1] 127.0.0.2", "[2] 127.0.0.3",
                                             "[2] 127.0.0.3"));
}

TEST_F(RunOnHosts, RanksJoinAndRunAGraph) {
  std::ofstream(file("graph.csv"))
      << "task,rank,work_us,bytes,inputs\n0,0,0,4096,\n1,1,0,1000000,\n2,2,0,0,0 1\n";
  EXPECT_EQ(run(on_hosts({"--", LANDFALL_COMMAND, "replay", file("graph.csv"), "--json"}), isolate),
            0)
      << errors();
  EXPECT_THAT(contents_of(file("out")), testing::ContainsRegex("\"transfers\": ?2\\b"));
}

TEST_F(RunOnHosts, RefusesMoreRanksThanSlots) {
  EXPECT_EQ(run(on_hosts({"-n", "4", "--", "true"})), 1);
  EXPECT_THAT(errors(), HasSubstr("has room for 3 ranks, not 4"));
}

TEST_F(RunOnHosts, RefusesLocalhostBesideAnotherHost) {
  std::ofstream(file("hosts")) << "localhost\n192.0.2.77\n";
  EXPECT_EQ(run(on_hosts({"--", "true"})), 1);
  EXPECT_THAT(errors(), HasSubstr("lists localhost beside 192.0.2.77"));
}

TEST_F(RunOnHosts, ShowsWhyAHostCannotBeReached) {
  std::ofstream(file("remote")) << "echo no route to $1 >&2; exit 255";
  EXPECT_EQ(run(on_hosts({"--", "true"})), 255);
  EXPECT_THAT(errors(), HasSubstr("[2] no route to 127.0.0.3"));
}

}  // namespace
}  // namespace landfall::launch
