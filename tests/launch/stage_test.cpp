// Only the very process that a launcher starts has a default stage.

#include "tests/launch/run_on_hosts.hpp"

namespace landfall::launch {
namespace {

using testing::Not;

enum class Launcher : std::uint8_t { local, hosts, open_mpi };

class Stage : public RunOnHosts, public testing::WithParamInterface<Launcher> {
 protected:
  void SetUp() override {
    if (GetParam() == Launcher::open_mpi && !std::filesystem::exists(mpirun))
      GTEST_SKIP() << "needs Open MPI";
    std::ofstream(file("graph.csv")) << "task,rank,work_us,bytes,inputs\n0,0,0,64,\n1,1,0,0,0\n";
  }

  /// Runs the script as two ranks. In it, "$@" is a program that joins.
  int run_script(const std::string& script, const Command& options = {}) {
    const Command ranks = wrapped(options, {"-n", "2", "sh", "-c", script, "sh", LANDFALL_COMMAND,
                                            "replay", file("graph.csv"), "--json"});
    if (GetParam() == Launcher::local) return run(ranks);
    if (GetParam() == Launcher::hosts) return run(on_hosts(ranks), isolate);
    return run(ranks, std::string(R"(shift 2; export LANDFALL_JOB_DIR="$WORK/job"; set -- )") +
                          mpirun + R"( --allow-run-as-root --oversubscribe --bind-to none "$@")");
  }

  [[nodiscard]] std::string printed() const { return contents_of(file("out")) + errors(); }

 private:
  static constexpr const char* mpirun = "/usr/bin/mpirun.openmpi";
};

TEST_P(Stage, IsNotNeededByAProgramThatAScriptBecomes) {
  EXPECT_EQ(run_script(R"(exec "$@")"), 0) << printed();
}

TEST_P(Stage, IsNeededByAScriptsChild) {
  EXPECT_NE(run_script(R"("$@"; exit)"), 0);
  EXPECT_THAT(printed(), testing::AllOf(HasSubstr("`exec`"), HasSubstr("LANDFALL_STAGE"),
                                        HasSubstr("--stage")));
}

TEST_P(Stage, IsNeededByAChildThatLeadsAProcessGroup) {
  EXPECT_NE(run_script(R"(setsid "$@"; exit)"), 0);
  EXPECT_THAT(printed(), HasSubstr("needs a stage"));
}

TEST_P(Stage, LetsAScriptRunRounds) {
  EXPECT_EQ(run_script(R"(for n in 1 2 3; do LANDFALL_STAGE=$n "$@" || exit; done)"), 0)
      << printed();
}

TEST_P(Stage, KeepsARankThatSkipsAProgramOutOfIt) {
  EXPECT_NE(run_script(R"(export LANDFALL_JOIN_TIMEOUT=2s
      mkdir "$WORK/skip" || LANDFALL_STAGE=a "$@" || exit; LANDFALL_STAGE=b "$@"; exit)"),
            0);
  EXPECT_THAT(printed(), HasSubstr("missing: rank"));
  EXPECT_THAT(printed(), Not(HasSubstr("digest")));
}

TEST_P(Stage, GivenToTheLauncherServesOneProgram) {
  const Command option = GetParam() == Launcher::open_mpi ? Command{"-x", "LANDFALL_STAGE=a 'b"}
                                                          : Command{"--stage", "a 'b"};
  EXPECT_EQ(run_script(R"("$@" && ! "$@")", option), 0) << printed();
  EXPECT_THAT(printed(), testing::ContainsRegex("a .?'b.* has been used already"));
}

TEST_P(Stage, AndAllElseClearedByAWrapperIsRefused) {
  const std::string hello = "'" HELLO_PROGRAM "'";
  for (const std::string& script :
       {"exec env -i " + hello, R"(env -i sh -c '"$0"; exit' )" + hello + "; exit"}) {
    EXPECT_NE(run_script(script), 0);
    EXPECT_THAT(printed(), HasSubstr("cleared its environment"));
  }
  EXPECT_EQ(run_script("env -i LANDFALL_SIZE=1 " + hello + "; exit"), 0) << printed();
}

INSTANTIATE_TEST_SUITE_P(Launchers, Stage,
                         testing::Values(Launcher::local, Launcher::hosts, Launcher::open_mpi));

}  // namespace
}  // namespace landfall::launch
