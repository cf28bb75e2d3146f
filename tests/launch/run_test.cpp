#include <sys/stat.h>

#include <csignal>
#include <set>

#include "launch/process/cores.hpp"
#include "os/affinity.hpp"
#include "tests/launch/fixture.hpp"

namespace landfall::launch {
namespace {

using testing::AnyOf;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using testing::UnorderedElementsAre;

Command ranks_of(int count, const std::string& script, const Command& options = {}) {
  return wrapped(options, {"-n", std::to_string(count), "--", "sh", "-c", script});
}

TEST_F(RunCommand, TellsEachRankItsPlaceAndLabelsItsOutput) {
  EXPECT_EQ(run(ranks_of(2, R"(mode=$(stat -c %a "$LANDFALL_JOB_DIR")
                               echo $LANDFALL_RANK/$LANDFALL_SIZE $LANDFALL_INTERFACE $mode
                               printf unfinished >/dev/stderr)")),
            0);
  EXPECT_THAT(output(), UnorderedElementsAre("[0] 0/2 lo 700", "[1] 1/2 lo 700"));
  EXPECT_THAT(lines_of(errors()), UnorderedElementsAre("[0] unfinished", "[1] unfinished"));
  expect_nothing_left();
}

TEST_F(RunCommand, LocalRanksIgnoreTheHostsFileOfAnotherJob) {
  EXPECT_EQ(run(ranks_of(1, R"(echo "<$LANDFALL_HOSTS>")"), "export LANDFALL_HOSTS=hosts"), 0);
  EXPECT_THAT(output(), ElementsAre("[0] <>"));
}

TEST_F(RunCommand, ArgumentsStayText) {
  EXPECT_EQ(run({"-n", "1", "--", "printf", "<%s>", "[a,b]", "", "$HOME `id`", "-n", "--", "run"}),
            0);
  EXPECT_THAT(output(), ElementsAre("[0] <[a,b]><><$HOME `id`><-n><--><run>"));
}

TEST_F(RunCommand, LongLinesOfManyRanksStayWhole) {
  EXPECT_EQ(run(ranks_of(2, R"(for i in 1 2 3 4 5; do
                                 head -c 200000 /dev/zero | tr '\0' $LANDFALL_RANK; echo
                               done)")),
            0);
  EXPECT_THAT(output(), SizeIs(10));
  EXPECT_THAT(output(),
              Each(AnyOf("[0] " + std::string(200'000, '0'), "[1] " + std::string(200'000, '1'))));
}

// A pipe holds 16 pages, which is 1 MiB on some machines. Here the rank asks for that.
TEST_F(RunCommand, PrintsAllThatALargePipeHoldsWhenTheJobEnds) {
  const Command rank{"-n", "1", "--", "python3", "-c", R"(if True:
      import fcntl, os
      fcntl.fcntl(1, fcntl.F_SETPIPE_SZ, 1 << 20)
      os.write(1, b'line\n' * 200000))"};
  const std::string slow_reader = R"("$@" | { sleep 2; cat; }; exit)";
  EXPECT_EQ(run(rank, slow_reader), 0) << errors();
  EXPECT_EQ(output().size(), 200'000);
}

TEST_F(RunCommand, WaitsForTheReaderOfANonBlockingPipe) {
  const std::string slow_reader = R"(
      python3 -c 'import os, sys; os.set_blocking(1, False); os.execvp(sys.argv[1], sys.argv[1:])' \
          "$@" 2>&1 | { sleep 1; cat; }; exit)";
  EXPECT_EQ(run(ranks_of(1, "seq 50000; seq 50000 >&2"), slow_reader), 0);
  EXPECT_EQ(output().size(), 100'000);
}

TEST_F(RunCommand, HandlesAFailureWhileNobodyReadsItsOutput) {
  const Command ranks = ranks_of(2, R"([ $LANDFALL_RANK = 0 ] && exec yes
                                       [ -e "$WORK/failed" ] && exec touch "$WORK/replaced"
                                       sleep 1; touch "$WORK/failed"; echo broken >&2; exit 3)",
                                 {"--restart"});
  for (const std::string errors_too : {"", "2>&1"}) {
    std::filesystem::remove(file("failed"));
    std::filesystem::remove(file("replaced"));
    start(ranks, "\"$@\" " + errors_too + " | sleep 300; exit");
    EXPECT_TRUE(eventually([&] { return exists(file("replaced")); })) << errors_too;
    for (const char* words : {"[1] broken", "rank 1 exited with code 3"}) {
      EXPECT_TRUE(!errors_too.empty() || eventually([&] {
        return errors().find(words) != std::string::npos;
      })) << words;
    }
  }
}

TEST_F(RunCommand, StartsAThousandRanksUnderALowDescriptorLimit) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer takes equal numbers in separate descriptor tables for one file";
#endif
  EXPECT_EQ(run(ranks_of(1000, "echo $LANDFALL_RANK"), "ulimit -n 64"), 0) << errors();
  const auto lines = output();
  EXPECT_THAT(std::set(lines.begin(), lines.end()), SizeIs(1000));
  EXPECT_THAT(lines, testing::Contains("[999] 999"));
}

TEST_F(RunCommand, ReturnsTheFirstFailureAndLetsTheOthersReport) {
  EXPECT_EQ(run(ranks_of(2, R"([ $LANDFALL_RANK = 1 ] && exit 7
                               until grep -q 'rank 1' "$WORK/err"; do sleep 0.05; done
                               sleep 1; echo noticed; exit 1)")),
            7);
  EXPECT_THAT(output(), ElementsAre("[0] noticed"));
  EXPECT_THAT(errors(), HasSubstr("rank 1 exited with code 7"));
}

TEST_F(RunCommand, EndsARankThatIgnoresAFailureAndSigterm) {
  const auto started = Clock::now();
  EXPECT_EQ(
      run(ranks_of(2, std::string(R"([ $LANDFALL_RANK = 1 ] && kill -s KILL $$; trap '' TERM;)") +
                          lingering_rank)),
      128 + SIGKILL);
  EXPECT_GE(Clock::now() - started, 10s);
  EXPECT_THAT(errors(), HasSubstr("rank 1 was ended by SIGKILL"));
  expect_nothing_left();
}

TEST_F(RunCommand, DoesNotWaitForAStoppedRankOnceTheOthersHaveFailed) {
  EXPECT_EQ(run(ranks_of(2, R"([ $LANDFALL_RANK = 0 ] && exit 3; kill -s STOP $$; sleep 300)")), 3);
  EXPECT_THAT(errors(), HasSubstr("ending rank 1"));
}

TEST_F(RunCommand, KeepsExitCodesWhenItsParentIgnoresSigchld) {
  EXPECT_EQ(run(ranks_of(2, "exit 5"), R"(set -- env --ignore-signal=CHLD "$@")"), 5);
}

TEST_F(RunCommand, FailsIfOutputIsLost) {
  for (const char* prelude : {"exec >/dev/full", "exec >&-"}) {
    EXPECT_EQ(run(ranks_of(1, "echo result"), prelude), 1);
    EXPECT_THAT(errors(), HasSubstr("not all of the output could be written"));
  }
}

TEST_F(RunCommand, FailsIfErrorsOrItsHelpAreLost) {
  EXPECT_EQ(run(ranks_of(1, "echo warning >&2"), "exec 2>/dev/full"), 1);
  EXPECT_EQ(run({"--help"}, "exec >/dev/full"), 1);
}

TEST_F(RunCommand, PassesOnSignals) {
  start(ranks_of(2, R"(trap 'echo usr1' USR1; trap 'echo int; exit 9' INT
                       echo up; while :; do sleep 0.05; done)"));
  ASSERT_TRUE(await_lines(2));
  launcher->signal(SIGUSR1);
  ASSERT_TRUE(await_lines(4));
  launcher->signal(SIGINT);
  EXPECT_EQ(finish(), 9);
  EXPECT_THAT(output(), UnorderedElementsAre("[0] up", "[0] usr1", "[0] int", "[1] up", "[1] usr1",
                                             "[1] int"));
}

TEST_F(RunCommand, TellsStarPuToKeepToARanksCores) {
  const Command show = ranks_of(1, "echo $STARPU_WORKERS_GETBIND", {"--cores", "1"});
  EXPECT_EQ(run(show), 0);
  EXPECT_THAT(output(), UnorderedElementsAre("[0] 1"));
  EXPECT_EQ(run(show, "export STARPU_WORKERS_GETBIND=0"), 0);
  EXPECT_THAT(output(), UnorderedElementsAre("[0] 0"));
}

TEST_F(RunCommand, EndsWhatARankLeavesRunning) {
  EXPECT_EQ(run(ranks_of(2, R"(sleep 300 & echo $! >>"$WORK/pids")")), 0);
  expect_nothing_left();
}

TEST_F(RunCommand, LeavesNothingBehindWhenKilled) {
  start(ranks_of(3, lingering_rank, {"--link", "1gbit", "--job-dir", file("job")}));
  ASSERT_TRUE(await_lines(3)) << errors();
  const pid_t network = std::stoi(std::filesystem::canonical(file("job/network")).filename());
  launcher->signal(SIGKILL);
  expect_nothing_left();
  EXPECT_TRUE(eventually([&] { return !exists(file("job")) && is_gone(network); }));
}

TEST_F(RunCommand, LeavesNothingBehindWhenKilledWhileStartingRanks) {
  start(ranks_of(200, lingering_rank));
  ASSERT_TRUE(await_lines(1));
  launcher->signal(SIGKILL);
  expect_nothing_left();
}

TEST_F(RunCommand, PassesOnASignalThatComesWhileRanksAreStarting) {
#ifdef __SANITIZE_THREAD__
  constexpr int ranks = 100;
#else
  constexpr int ranks = 600;  // So that some of the launcher's threads have their own descriptors.
#endif
  EXPECT_EQ(run(ranks_of(ranks, R"([ $LANDFALL_RANK = 0 ] || exec sleep 300
                                 trap 'echo warned; exit 0' TERM
                                 kill -s TERM $PPID; while :; do sleep 0.05; done)")),
            128 + SIGTERM);
  EXPECT_THAT(output(), ElementsAre("[0] warned"));
  expect_nothing_left();
}

TEST_F(RunCommand, AProcessDoesNotWaitForAPipeWhoseReaderHasDied) {
  ASSERT_EQ(::mkfifo(file("pipe").c_str(), S_IRWXU), 0);
  EXPECT_THROW(Process({.command = {"true"}, .output = file("pipe")}), std::system_error);
}

TEST_F(RunCommand, ARestartThatCannotStartLetsTheOthersReport) {
  std::ofstream(file("program")) << R"(#!/bin/sh
      if [ $LANDFALL_RANK = 1 ]; then
        until [ -e "$WORK/up" ]; do sleep 0.05; done
        rm "$0"; exit 7
      fi
      touch "$WORK/up"
      until grep -q 'cannot start' "$WORK/err"; do sleep 0.05; done; echo noticed)";
  std::filesystem::permissions(file("program"), std::filesystem::perms::owner_all);
  EXPECT_EQ(run({"-n", "2", "--restart", "--", file("program")}), 7);
  EXPECT_THAT(output(), ElementsAre("[0] noticed"));
}

TEST_F(RunCommand, RestartsAFailedRankOnly) {
  EXPECT_EQ(run(ranks_of(2, R"(echo life; [ $LANDFALL_RANK = 0 ] || ! mkdir "$WORK/died")",
                         {"--restart"})),
            0);
  EXPECT_THAT(output(), UnorderedElementsAre("[0] life", "[1] life", "[1] life"));
}

TEST_F(RunCommand, ARestartBeginsANewLineEvenWhileTheReaderIsBehind) {
  // The first process fills the launcher's own output, and leaves the rest in its pipe.
  const Command rank =
      ranks_of(1, R"(mkdir "$WORK/died" || { echo second; exec touch "$WORK/done"; }
                                      yes 1234567 | head -n 7000; printf cut; exit 3)",
               {"--restart"});
  const std::string slow_reader =
      R"("$@" | { until [ -e "$WORK/done" ]; do sleep 0.05; done; cat; }; exit)";
  EXPECT_EQ(run(rank, slow_reader), 0);
  const auto lines = output();
  ASSERT_THAT(lines, SizeIs(7002));
  EXPECT_THAT(std::vector(lines.end() - 2, lines.end()), ElementsAre("[0] cut", "[0] second"));
}

TEST_F(RunCommand, RestartsAreBounded) {
  EXPECT_EQ(run(ranks_of(1, "echo life; exit 4", {"--restart", "--max-restarts", "3"})), 4);
  EXPECT_THAT(output(), SizeIs(4));
}

TEST_F(RunCommand, DealsOutTheCallersCores) {
  const Cores cores = os::allowed_cores();
  if (cores.size() < 2) GTEST_SKIP() << "needs two cores";
  const std::string first = std::to_string(cores.front());
  const std::string last = std::to_string(cores.back());
  const std::string confine = "set -- taskset -c " + first + ',' + last + " \"$@\"";
  const std::string show = "sed -n 's/^Cpus_allowed_list:\t//p' /proc/self/status";
  EXPECT_EQ(run(ranks_of(2, show, {"--cores", "1"}), confine), 0);
  EXPECT_THAT(output(), UnorderedElementsAre("[0] " + first, "[1] " + last));
  EXPECT_EQ(run(ranks_of(3, show, {"--cores", "1"}), confine), 1);
  EXPECT_THAT(errors(), HasSubstr("need 3 cores, but only 2 are available"));
}

TEST_F(RunCommand, NeverRemovesAJobFolderThatItDidNotMake) {
  create_directory(file("job"));
  const Command write =
      ranks_of(1, R"(echo kept >"$LANDFALL_JOB_DIR/result")", {"--job-dir", file("job")});
  EXPECT_EQ(run(write), 0);
  EXPECT_EQ(run(write), 1);
  EXPECT_THAT(errors(), HasSubstr("is not empty"));
  EXPECT_EQ(contents_of(file("job/result")), "kept\n");
  expect_nothing_left();
}

TEST_F(RunCommand, LeavesCheckpointsInItsJobFolderForTheNextJob) {
  const auto in_the_folder = [&](const std::string& script) {
    return run(ranks_of(1, R"(cd "$LANDFALL_JOB_DIR" && (umask 77; touch rank-0) && )" + script,
                        {"--job-dir", file("job")}));
  };
  EXPECT_EQ(in_the_folder("mkdir -p saves/checkpoint-1 && touch saves/checkpoint-1/seal"), 0);
  EXPECT_EQ(in_the_folder("rm saves/checkpoint-1/seal && rmdir saves/checkpoint-1"), 0) << errors();
  EXPECT_FALSE(exists(file("job")));
}

TEST_F(RunCommand, RefusesTheStillEmptyFolderOfAnotherJob) {
  start(ranks_of(1, lingering_rank, {"--job-dir", file("job")}));
  ASSERT_TRUE(await_lines(1));
  const Command second{LANDFALL_COMMAND, "run", "-n", "1", "--job-dir", file("job"), "--", "true"};
  EXPECT_THAT([&] { run_command(second); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("in use by another job")));
  EXPECT_TRUE(exists(file("job")));
}

TEST_F(RunCommand, GivesEachJobItsOwnIdUnlessTheUserHas) {
  const auto id_of_a_job = [this](const std::string& prelude) {
    EXPECT_EQ(run(ranks_of(2, R"(echo $LANDFALL_JOB_ID >"$WORK/id$LANDFALL_RANK")"), prelude), 0);
    EXPECT_EQ(contents_of(file("id0")), contents_of(file("id1")));
    return contents_of(file("id0"));
  };
  EXPECT_NE(id_of_a_job(""), id_of_a_job(""));
  EXPECT_EQ(id_of_a_job("export LANDFALL_JOB_ID=mine"), "mine\n");
}

TEST_F(RunCommand, NamesTheJobFolderAsItsRanksWillReadIt) {
  EXPECT_EQ(run(ranks_of(1, R"(echo "<$LANDFALL_JOB_DIR>")", {"--job-dir", file("job \r")})), 0);
  EXPECT_THAT(output(), ElementsAre("[0] <" + file("job").string() + ">"));
}

TEST_F(RunCommand, StatusReachesRanksOnTheirOwnLinks) {
  std::ofstream(file("graph.csv"))
      << "task,rank,work_us,bytes,inputs\n0,0,60000000,8,\n1,1,0,0,0\n";
  start({"-n", "2", "--link", "1gbit", "--job-dir", file("job"), "--", LANDFALL_COMMAND, "replay",
         file("graph.csv")});
  const ProcessSpec status{.command = {LANDFALL_COMMAND, "status", file("job"), "--json"},
                           .output = file("status"),
                           .errors = file("status")};
  const auto none_silent = testing::Matches(testing::ContainsRegex(R"("silent_ranks": ?\[\])"));
  EXPECT_TRUE(eventually([&] {
    return Process(status).wait().ok() && none_silent(contents_of(file("status")));
  })) << errors();
}

TEST_F(RunCommand, GivesLinksTheSmallestMtu) {
  EXPECT_EQ(run(ranks_of(1, "/sbin/ip link show star0", {"--mtu", "576"})), 0) << errors();
  EXPECT_THAT(contents_of(file("out")), HasSubstr("mtu 576"));
}

TEST_F(RunCommand, ExplainsAHostThatForbidsNamespaces) {
  // The limit is that of a user namespace made for this test.
  const std::string forbid = R"(set -- unshare --map-root-user sh -c \
      'echo 0 >/proc/sys/user/max_user_namespaces && exec "$@"' sh "$@")";
  EXPECT_EQ(run(ranks_of(2, "echo started", {"--link", "10gbit"}), forbid), 1);
  EXPECT_THAT(errors(), HasSubstr("does not let you make user and network namespaces"));
  EXPECT_THAT(output(), IsEmpty());
}

TEST_F(RunCommand, NamesWhatIsWrongWithItsArguments) {
  const std::vector<std::pair<Command, std::string>> cases{
      {{"--", "true"}, "-n is required"},
      {{"-n", "0", "--", "true"}, "1 to 65536"},
      {{"-n", "-1", "--", "true"}, "1 to 65536"},
      {{"-n", "2"}, "program is required"},
      {{"-n", "2", "--", "no-such-program"}, "cannot start no-such-program: No such file"},
      {{"-n", "2", "--link", "10", "--", "true"}, "\"10\" is not a link rate"},
      {{"-n", "2", "--link", "", "--", "true"}, "\"\" is not a link rate"},
      {{"-n", "2000", "--link", "1gbit", "--", "true"}, "at most 1023 ranks"},
      {{"-n", "2", "--job-dir", file("no/parent"), "--", "true"}, "cannot make the job folder"},
  };
  for (const auto& [arguments, message] : cases) {
    EXPECT_GT(run(arguments), 0);
    EXPECT_THAT(errors(), HasSubstr(message));
  }
  expect_nothing_left();
}

}  // namespace
}  // namespace landfall::launch
