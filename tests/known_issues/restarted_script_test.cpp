// A restart cannot always tell which of its script's stages the other ranks are in.

#include "tests/launch/restarted_script.hpp"

#include "tests/known_issues/known_issue.hpp"

namespace landfall::launch {
namespace {

using testing::UnorderedElementsAre;

TEST_F(RestartedScript, DoesNotJoinTheRoundThatItSkipsInALoopOfOneCommand) {
  const char* script = R"(
      if [ $r = 0 ]; then STAGE=one UNTIL=over exec "$@"; fi
      [ $again ] || STAGE=one UNTIL=one0 DIE=1 exec "$@"
      STAGE=two "$@"; touch over)";
  EXPECT_EQ(run_script(script, true), 0);
  const test::KnownIssue issue("two 1.1");
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0"));
}

/// The launcher's notes are beside its own copy of the hosts file, so these ranks have none.
TEST_F(RestartedScript, OfAnotherLauncherThatSleptThroughAStageIsNotTakenIntoTheNext) {
  const std::string without_notes = R"(cp "$LANDFALL_HOSTS" hosts$r; LANDFALL_HOSTS=hosts$r)";
  EXPECT_EQ(run_script(without_notes + sleeping_through_a_stage, false, 3), 0) << errors();
  const test::KnownIssue issue("two [01].0");
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0"));
}

/// Rank 2 reports and is killed, and the others get through the stage before its second try.
TEST_F(RestartedScript, ThatTriesAStageAgainByItselfIsNotTakenIntoTheNext) {
  const char* script = R"(
      export DIE=1
      if [ $r = 2 ]; then
        STAGE=one "$@" one & await joining0; await joining2; sleep 5; kill -s KILL $!; wait; touch dead
      else
        [ $r = 0 ] || await dead
        STAGE=one "$@" one; touch past$r
      fi
      await past0; await past1; export LANDFALL_JOIN_TIMEOUT=3s
      if [ $r = 2 ]; then STAGE=late "$@" one; else STAGE=two "$@" two; fi; exit 0)";
  EXPECT_EQ(run_script(script, false, 3), 0) << errors();
  const test::KnownIssue issue("(late|two) [0-2].0");
  EXPECT_THAT(joins(), UnorderedElementsAre("one 0.0", "one 1.0"));
}

TEST_F(RestartedScript, StartsAStageWithArgumentsOfItsOwnAfterOneWithoutExitHandlers) {
  const char* script = R"(
      [ $again ] || { ABRUPTLY=1 STAGE=a "$@"; touch round$r; await round0; }
      if [ $r = 0 ]; then STAGE=b "$@" part.0 & await over; await b0; exit 0; fi
      [ $again ] || exit 1
      LANDFALL_PEER_TIMEOUT=1s STAGE=b "$@" part.1 || touch b0; touch over)";
  EXPECT_EQ(run_script(script), 0);
  const test::KnownIssue issue("its job has ended");
  EXPECT_THAT(joins(), UnorderedElementsAre("a 0.0", "a 1.0", "b 0.0", "b 1.0")) << errors();
}

}  // namespace
}  // namespace landfall::launch
