// `landfall run --detach`, and `landfall attach`.

#include "tests/launch/run_on_hosts.hpp"

namespace landfall::launch {
namespace {

using testing::Contains;

/// The parameter says whether the ranks are on other hosts.
class Detach : public RunOnHosts, public testing::WithParamInterface<bool> {
 protected:
  /// Runs `script` in a shell in which "$@" detaches two ranks of `rank`. Those may join by "$0".
  /// Their marks of a used name stay out of TMPDIR.
  int run_script(const std::string& script, const std::string& rank) {
    const Command line{"-n",          "2",  "--detach", "--job-dir", "run",
                       "--stage=one", "--", "sh",       "-c",        "export TMPDIR=$WORK; " + rank,
                       HELLO_PROGRAM};
    std::ofstream(file("script")) << "landfall=$1\n" << script;
    return run(GetParam() ? on_hosts(line) : line,
               std::string(R"(cd "$WORK"; set -- sh script "$@")") + '\n' + isolate);
  }
};

TEST_P(Detach, ReturnsOnceTheJobHasJoinedAndAttachGivesItsOutputAndStatus) {
  const char* rank = R"(sleep 1; touch late; "$0"; until [ -e go ]; do sleep 0.05; done
                        echo oh >&2; exit $((3 * LANDFALL_RANK)))";
  const char* script = R"("$@" && [ -e late ] || exit 9
      { sleep 1; touch go; } & $landfall attach run >first; [ $? = 3 ] || exit 8
      cp -a run copy && rm -r run && $landfall attach copy)";
  EXPECT_EQ(run_script(script, rank), 3) << errors();
  EXPECT_THAT(output(), Contains("[0] hello from rank 1"));
  EXPECT_EQ(contents_of(file("first")), contents_of(file("out")));
  EXPECT_THAT(lines_of(errors()), Contains("[1] oh").Times(2));
  expect_nothing_left();
}

TEST_P(Detach, GivesTheStatusOfAJobThatFailsBeforeItJoinsAndLeavesNoFolder) {
  EXPECT_EQ(run_script(R"("$@")", "echo no input >&2; exit 7"), 7);
  EXPECT_THAT(errors(), HasSubstr("[0] no input"));
  EXPECT_FALSE(exists(file("run")));
}

TEST_P(Detach, LeavesAJobThatAbortEndsAndWhoseFolderNoOtherGets) {
  const char* script = R"("$@" && ! "$@" && $landfall abort run --code 5 && $landfall attach run)";
  EXPECT_EQ(run_script(script, R"("$0"; echo $$ >>pids; exec sleep 300)"), 5) << errors();
  EXPECT_THAT(errors(), HasSubstr("is not empty"));
  expect_nothing_left();
}

TEST_P(Detach, DoesNotTakeALaterJobInItsFolderForItsOwn) {
  const char* script = R"("$@" && mkdir -m 700 copy && cp run/detached.json copy &&
      $landfall attach run && rm -r run && "$@" && $landfall attach run && $landfall attach copy)";
  EXPECT_EQ(run_script(script, R"("$0")"), 255) << errors();
  EXPECT_THAT(errors(), HasSubstr("now belongs to another job"));
}

/// As when its host has been restarted.
TEST_P(Detach, SaysSoIfTheJobHasVanished) {
  const char* script = R"("$@" || exit 9
      kill -s KILL -- -$(head -1 groups); $landfall attach run)";
  const char* rank =
      R"(echo $$ >>pids; launcher=$$; field() { cut -d" " -f$1 /proc/$launcher/stat; }
      until grep -q "detached[-]in" /proc/$launcher/cmdline; do launcher=$(field 4); done
      field 5 >>groups; "$0"; exec sleep 300)";
  EXPECT_EQ(run_script(script, rank), 255) << errors();
  EXPECT_THAT(errors(), HasSubstr("has left no status"));
  expect_nothing_left();
}

INSTANTIATE_TEST_SUITE_P(OnHosts, Detach, testing::Bool());

}  // namespace
}  // namespace landfall::launch
