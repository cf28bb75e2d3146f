// Under `run --hosts --restart`, a rank's script runs several programs and is started again whole.

#include "tests/launch/restarted_script.hpp"

namespace landfall::launch {
namespace {

using testing::UnorderedElementsAre;

TEST_F(RestartedScript, ThatResumesAProgramDoesNotMeetTheOthersInTheirNext) {
  run_script(R"(
      if [ $r = 0 ]; then
        STAGE=solve UNTIL=solve1 "$@" solve; touch solved
        STAGE=post "$@" post & await over; kill $!; exit 0
      fi
      [ $again ] || STAGE=solve UNTIL=solved DIE=1 "$@" solve || exit
      LANDFALL_PEER_TIMEOUT=1s STAGE=resume "$@" solve resume; touch over)");
  EXPECT_THAT(joins(), UnorderedElementsAre("solve 0.0", "solve 1.0"));
  EXPECT_THAT(errors(), HasSubstr("its job has ended"));
}

TEST_F(RestartedScript, ThatSkipsAProgramDoesNotJoinThatOnesJob) {
  EXPECT_EQ(run_script(R"(
      if [ $r = 0 ]; then STAGE=one UNTIL=late "$@" one
      elif [ ! $again ]; then STAGE=one UNTIL=one0 "$@" one; exit 1
      else (sleep 1; touch late) &
      fi
      STAGE=two "$@" two $r)"),
            0)
      << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0", "two 0.0", "two 1.0"));
}

TEST_F(RestartedScript, ThatLoopsJoinsTheNextRoundOfACommand) {
  EXPECT_EQ(run_script(R"(
      if [ ! $again ]; then
        STAGE=a "$@" forward; STAGE=b "$@" adjoint; touch round$r
        [ $r = 0 ] || { await round0; exit 1; }
      fi
      STAGE=c "$@" forward)"),
            0)
      << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("a 0.0", "a 1.0", "b 0.0", "b 1.0", "c 0.0", "c 1.0"));
}

/// Rank 1 reports to rank 0 and dies. The round then begins with it, while its restart is loading.
TEST_F(RestartedScript, ThatDiedInTheJoinOfALoopsNextRoundIsReplacedInIt) {
  const char* script = R"(
      [ $again ] && { touch loading; await b0; STAGE=b exec "$@"; }
      STAGE=a "$@"; touch round$r; await round0; await round1; await round2
      [ $r = 1 ] && { STAGE=b timeout -s KILL 5 "$@"; exit 1; }
      [ $r = 2 ] && await loading
      STAGE=b UNTIL=b1 "$@")";
  EXPECT_EQ(run_script(script, false, 3), 0) << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("a 0.0", "a 1.0", "a 2.0", "b 0.0", "b 1.1", "b 2.0"));
}

TEST_F(RestartedScript, ThatRepeatsAFinishedProgramJoinsNoJob) {
  run_script(R"(
      if [ $r = 0 ]; then STAGE=one UNTIL=over exec "$@" one; fi
      [ $again ] || { STAGE=one UNTIL=one0 "$@" one; exit 1; }
      LANDFALL_JOIN_TIMEOUT=2s STAGE=repeat "$@" one; touch over)");
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0"));
  EXPECT_THAT(errors(), HasSubstr("had finished"));
}

}  // namespace
}  // namespace landfall::launch
