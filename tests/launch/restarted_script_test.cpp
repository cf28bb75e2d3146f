// Under `run --restart`, a rank's script runs several programs and is started again whole.

#include "tests/launch/restarted_script.hpp"

namespace landfall::launch {
namespace {

using testing::UnorderedElementsAre;

TEST_F(RestartedScript, ThatResumesAProgramDoesNotMeetTheOthersInTheirNext) {
  run_script(R"(
      if [ $r = 0 ]; then
        LANDFALL_STAGE=solve UNTIL=solve1 "$@" solve; touch solved
        LANDFALL_STAGE=post "$@" post & await over; kill $!; exit 0
      fi
      [ $again ] || LANDFALL_STAGE=solve UNTIL=solved DIE=1 "$@" solve || exit
      LANDFALL_PEER_TIMEOUT=1s LANDFALL_STAGE=solve "$@" solve resume; touch over)");
  EXPECT_THAT(joins(), UnorderedElementsAre("solve 0.0", "solve 1.0"));
  EXPECT_THAT(errors(), HasSubstr("its job has ended"));
}

TEST_F(RestartedScript, ThatSkipsAProgramDoesNotJoinThatOnesJob) {
  EXPECT_EQ(run_script(R"(
      if [ $r = 0 ]; then LANDFALL_STAGE=one UNTIL=late "$@" one
      elif [ ! $again ]; then LANDFALL_STAGE=one UNTIL=one0 "$@" one; exit 1
      else (sleep 1; touch late) &
      fi
      LANDFALL_STAGE=two "$@" two $r)"),
            0)
      << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0", "two 0.0", "two 1.0"));
}

TEST_F(RestartedScript, ThatLoopsJoinsTheNextRoundOfACommand) {
  EXPECT_EQ(run_script(R"(
      if [ ! $again ]; then
        LANDFALL_STAGE=a "$@" forward; LANDFALL_STAGE=b "$@" adjoint; touch round$r
        [ $r = 0 ] || { await round0; exit 1; }
      fi
      LANDFALL_STAGE=c "$@" forward)"),
            0)
      << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("a 0.0", "a 1.0", "b 0.0", "b 1.0", "c 0.0", "c 1.0"));
}

/// Rank 1 reports to rank 0 and dies. The round then begins with it, while its restart is loading.
TEST_F(RestartedScript, ThatDiedInTheJoinOfALoopsNextRoundIsReplacedInIt) {
  const char* script = R"(
      [ $again ] && { touch loading; await b0; LANDFALL_STAGE=b exec "$@"; }
      LANDFALL_STAGE=a "$@"; touch round$r; await round0; await round1; await round2
      [ $r = 1 ] && { LANDFALL_STAGE=b timeout -s KILL 5 "$@"; exit 1; }
      [ $r = 2 ] && await loading
      LANDFALL_STAGE=b UNTIL=b1 "$@")";
  EXPECT_EQ(run_script(script, false, 3), 0) << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("a 0.0", "a 1.0", "a 2.0", "b 0.0", "b 1.1", "b 2.0"));
}

TEST_F(RestartedScript, ThatRepeatsAFinishedStageEntersItOnlyAsAReplacement) {
  run_script(R"(
      if [ $r = 0 ]; then LANDFALL_STAGE=one UNTIL=over exec "$@"; fi
      [ $again ] || { LANDFALL_STAGE=one UNTIL=one0 "$@"; exit 1; }
      LANDFALL_STAGE=one "$@"; touch over)");
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0", "one 1.1"));
}

TEST_F(RestartedScript, ThatRepeatsAnEarlierRoundDoesNotMeetTheOthersInTheirNext) {
  run_script(R"(
      [ $again ] && { LANDFALL_PEER_TIMEOUT=1s LANDFALL_STAGE=one "$@" one; touch over; exit; }
      LANDFALL_STAGE=one "$@" one; LANDFALL_STAGE=two "$@" two; touch round$r; await round0
      [ $r = 0 ] || exit 1
      LANDFALL_STAGE=three "$@" three & await over; kill $!; exit 0)");
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0", "two 0.0", "two 1.0"));
  EXPECT_THAT(errors(), HasSubstr("its job has ended"));
}

TEST_F(RestartedScript, OfALocalJobDoesNotJoinTheStageThatItSkips) {
  EXPECT_EQ(run_script(skipping_a_stage(""), true), 0);
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0"));
  EXPECT_THAT(errors(), HasSubstr("missing: rank"));
}

TEST_F(RestartedScript, DoesNotJoinAStageThatEndedWithoutExitHandlers) {
  EXPECT_EQ(run_script(skipping_a_stage("ABRUPTLY=1")), 0);
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0"));
  EXPECT_THAT(errors(), HasSubstr("missing: rank"));
}

TEST_F(RestartedScript, OfALocalJobDoesNotJoinAStageWhoseExitCodeItAccepted) {
  EXPECT_EQ(run_script(skipping_a_stage("CODE=3"), true), 0);
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0"));
  EXPECT_THAT(errors(), HasSubstr("missing: rank"));
}

/// The failure of the second stage is what the launcher restarts.
TEST_F(RestartedScript, OfALocalJobDoesNotJoinTheStageThatRefusedIt) {
  const char* script = R"(
      if [ $r = 0 ]; then LANDFALL_STAGE=one UNTIL=over exec "$@"; fi
      [ $again ] || { LANDFALL_STAGE=one UNTIL=one0 DIE=1 "$@";
                      LANDFALL_JOIN_TIMEOUT=3s LANDFALL_STAGE=two "$@"; exit; }
      LANDFALL_JOIN_TIMEOUT=3s LANDFALL_STAGE=two "$@"; touch over)";
  EXPECT_EQ(run_script(script, true), 0);
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0"));
  EXPECT_THAT(errors(), HasSubstr("missing: rank"));
}

TEST_F(RestartedScript, OfALocalJobDoesNotJoinAStageThatWasKilledAfterItsWork) {
  EXPECT_EQ(run_script(skipping_a_stage("DIE=1"), true), 0);
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0"));
  EXPECT_THAT(errors(), HasSubstr("missing: rank"));
}

TEST_F(RestartedScript, WaitsForAStageThatWasKilledAfterItsWorkAndStartsTheNext) {
  EXPECT_EQ(run_script(R"(
      if [ $r = 0 ]; then LANDFALL_STAGE=one UNTIL=late "$@" one
      elif [ ! $again ]; then LANDFALL_STAGE=one UNTIL=one0 DIE=1 "$@" one; exit
      else (sleep 1; touch late) &
      fi
      LANDFALL_STAGE=two "$@" two)"),
            0)
      << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0", "two 0.0", "two 1.0"));
}

/// Rank 1's program fails as `ending` says, and its restart runs `command`.
std::string failing(const std::string& ending, const std::string& command) {
  return R"(if [ $r = 0 ]; then LANDFALL_STAGE=a UNTIL=over exec "$@"; fi
      [ $again ] || { )" +
         ending + R"( LANDFALL_STAGE=a UNTIL=a0 "$@"; exit 1; }
      LANDFALL_STAGE=a )" +
         command + "; touch over";
}

auto has_a_replacement() { return UnorderedElementsAre("a 0.0", "a 1.0", "a 1.1"); }

TEST_F(RestartedScript, ResumesAProgramWithOtherArguments) {
  EXPECT_EQ(run_script(failing("DIE=1", R"("$@" resume)")), 0);
  EXPECT_THAT(joins(), has_a_replacement()) << errors();
}

TEST_F(RestartedScript, OfALocalJobResumesAProgramWithOtherArguments) {
  EXPECT_EQ(run_script(failing("DIE=1", R"("$@" resume)"), true), 0);
  EXPECT_THAT(joins(), has_a_replacement()) << errors();
}

TEST_F(RestartedScript, OfALocalJobRepeatsAProgramThatFailedInOrder) {
  EXPECT_EQ(run_script(failing("CODE=3", R"("$@")"), true), 0);
  EXPECT_THAT(joins(), has_a_replacement()) << errors();
}

/// Rank 0's first process has a job to itself, as if it had died before passing on the roster.
TEST_F(RestartedScript, GathersAgainWithRanksThatNeverGotTheRoster) {
  const char* script = R"(
      [ $r$again = 0 ] && LANDFALL_SIZE=1 LANDFALL_STAGE=lost DIE=1 exec "$@"
      await lost0; LANDFALL_PEER_TIMEOUT=20s LANDFALL_STAGE=a exec "$@")";
  EXPECT_EQ(run_script(script), 0) << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("lost 0.0", "a 0.0", "a 1.0"));
}

TEST_F(RestartedScript, ThatRepeatsARoundDoesNotMeetTheOthersInTheirNext) {
  run_script(R"(
      if [ $r = 0 ]; then
        LANDFALL_STAGE=a UNTIL=a1 "$@"; touch solved
        LANDFALL_STAGE=b "$@" & await over; kill $!; exit 0
      fi
      [ $again ] || LANDFALL_STAGE=a UNTIL=solved DIE=1 "$@" || exit
      LANDFALL_PEER_TIMEOUT=1s LANDFALL_STAGE=a "$@"; touch over)");
  EXPECT_THAT(joins(), UnorderedElementsAre("a 0.0", "a 1.0"));
  EXPECT_THAT(errors(), HasSubstr("its job has ended"));
}

TEST_F(RestartedScript, ThatSleptThroughAStageIsNotTakenIntoTheNext) {
  EXPECT_EQ(run_script(sleeping_through_a_stage, false, 3), 0) << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0"));
}

/// Rank 2 reports and is killed. The first stage then begins with it, while its restart is loading.
constexpr const char* dying_in_a_join = R"(
    if [ $r$again = 2 ]; then
      LANDFALL_STAGE=one "$@" one & await joining0; await joining2; sleep 5; kill -s KILL $!; wait; exit 1
    fi
    [ $r = 2 ] && touch loading
    [ $r = 1 ] && await loading
    )";

TEST_F(RestartedScript, ThatDiedInAJoinDoesNotMeetTheOthersInTheirNextStage) {
  run_script(dying_in_a_join + std::string(R"(
      [ $r = 2 ] || { LANDFALL_STAGE=one DIE=1 "$@" one; touch past$r; }
      await past0; await past1; export LANDFALL_JOIN_TIMEOUT=3s DIE=1
      if [ $r = 2 ]; then LANDFALL_STAGE=one "$@" one; else LANDFALL_STAGE=two "$@" two; fi; exit 0)"),
             false, 3);
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0")) << errors();
}

constexpr const char* then_skipping_its_stage = R"(
    [ $r = 2 ] || LANDFALL_STAGE=one UNTIL=over exec "$@" one
    await one0; await one1; LANDFALL_JOIN_TIMEOUT=5s LANDFALL_STAGE=two "$@" two; touch over)";

TEST_F(RestartedScript, ThatDiedInAJoinDoesNotJoinTheStageThatItSkips) {
  run_script(dying_in_a_join + std::string(then_skipping_its_stage), false, 3);
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0")) << errors();
}

TEST_F(RestartedScript, OfALocalJobThatDiedInAJoinDoesNotJoinTheStageThatItSkips) {
  run_script(dying_in_a_join + std::string(then_skipping_its_stage), true, 3);
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0")) << errors();
  EXPECT_THAT(errors(), HasSubstr("missing: rank"));
}

TEST_F(RestartedScript, ThatDiedInAJoinWhichNobodyFinishedStartsThatStage) {
  const char* script = R"(
      [ $again ] || { LANDFALL_STAGE=one "$@" one $r; touch past$r; await past0; await past1; }
      [ $r$again = 1 ] && { LANDFALL_JOIN_TIMEOUT=1s "$@" two $r; exit 1; }
      if [ $r = 1 ]; then touch back; else await back; fi
      LANDFALL_STAGE=two "$@" two $r)";
  EXPECT_EQ(run_script(script), 0) << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0", "two 0.0", "two 1.0"));
}

TEST_F(RestartedScript, ThatRanAJobOfItsOwnAndDiedInAJoinStartsThatStage) {
  const char* script = R"(
      [ $again ] || { LANDFALL_STAGE=one "$@" one; touch past$r; await past0; await past1; }
      if [ $r$again = 0 ]; then
        LANDFALL_SIZE=1 LANDFALL_STAGE=own "$@" own; LANDFALL_JOIN_TIMEOUT=1s "$@" two; exit 1
      fi
      if [ $r = 0 ]; then touch back; else await back; fi
      LANDFALL_JOIN_TIMEOUT=20s LANDFALL_STAGE=two "$@" two)";
  EXPECT_EQ(run_script(script), 0) << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0", "own 0.0", "two 0.0", "two 1.0"));
}

/// Rank 0 takes several peer timeouts between its two programs.
std::string with_a_slow_rank(const std::string& ending, const std::string& arguments) {
  return "[ $again ] || { " + ending + R"( LANDFALL_STAGE=a "$@"; touch round$r; await round0; }
      [ $r = 1 ] && { [ $again ] || exit 1; touch back; }
      [ $r = 0 ] && { await back; sleep 3; }
      LANDFALL_PEER_TIMEOUT=1s LANDFALL_STAGE=b "$@" )" +
         arguments;
}

TEST_F(RestartedScript, WaitsForARankThatIsBetweenTwoRoundsOfALoop) {
  EXPECT_EQ(run_script(with_a_slow_rank("", "")), 0) << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("a 0.0", "a 1.0", "b 0.0", "b 1.0"));
}

TEST_F(RestartedScript, WaitsForASlowRankAfterAStageThatEndedWithoutExitHandlers) {
  EXPECT_EQ(run_script(with_a_slow_rank("ABRUPTLY=1 LANDFALL_NOTES=", "two")), 0) << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("a 0.0", "a 1.0", "b 0.0", "b 1.0"));
}

TEST_F(RestartedScript, DoesNotJoinTheRoundThatItSkipsInALoopOfOneCommand) {
  const char* script = R"(
      if [ $r = 0 ]; then LANDFALL_STAGE=one UNTIL=over exec "$@"; fi
      [ $again ] || LANDFALL_STAGE=one UNTIL=one0 DIE=1 exec "$@"
      LANDFALL_JOIN_TIMEOUT=3s LANDFALL_STAGE=two "$@"; touch over)";
  EXPECT_EQ(run_script(script, true), 0);
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0"));
}

TEST_F(RestartedScript, OfAnotherLauncherThatSleptThroughAStageIsNotTakenIntoTheNext) {
  const std::string own_hosts = R"(cp "$LANDFALL_HOSTS" hosts$r; LANDFALL_HOSTS=hosts$r)";
  EXPECT_EQ(run_script(own_hosts + sleeping_through_a_stage, false, 3), 0) << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0"));
}

/// Rank 2 reports and is killed, and the others get through the stage before its second try.
TEST_F(RestartedScript, ThatTriesAStageAgainByItselfIsNotTakenIntoTheNext) {
  const char* script = R"(
      export DIE=1 LANDFALL_NOTES=
      if [ $r = 2 ]; then
        LANDFALL_STAGE=one "$@" one & await joining0; await joining2; sleep 5; kill -s KILL $!; wait; touch dead
      else
        [ $r = 0 ] || await dead
        LANDFALL_STAGE=one "$@" one; touch past$r
      fi
      await past0; await past1; export LANDFALL_JOIN_TIMEOUT=3s
      if [ $r = 2 ]; then LANDFALL_STAGE=one "$@" one; else LANDFALL_STAGE=two "$@" two; fi; exit 0)";
  EXPECT_EQ(run_script(script, false, 3), 0) << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0"));
}

TEST_F(RestartedScript, StartsAStageWithArgumentsOfItsOwnAfterOneWithoutExitHandlers) {
  const char* script = R"(
      [ $again ] || { ABRUPTLY=1 LANDFALL_NOTES= LANDFALL_STAGE=a "$@"; touch round$r; await round0; }
      if [ $r = 0 ]; then LANDFALL_STAGE=b "$@" part.0 & await over; await b0; exit 0; fi
      [ $again ] || exit 1
      LANDFALL_PEER_TIMEOUT=1s LANDFALL_STAGE=b "$@" part.1 || touch b0; touch over)";
  EXPECT_EQ(run_script(script), 0);
  EXPECT_THAT(joins(), UnorderedElementsAre("a 0.0", "a 1.0", "b 0.0", "b 1.0")) << errors();
}

}  // namespace
}  // namespace landfall::launch
