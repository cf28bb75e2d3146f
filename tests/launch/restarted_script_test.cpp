// Under `run --hosts --restart`, a rank's script runs several programs and is started again whole.

#include <csignal>

#include "landfall/landfall.hpp"
#include "tests/launch/run_on_hosts.hpp"

namespace landfall::launch {
namespace {

using testing::UnorderedElementsAre;

/// The scripts run "$@" with arguments that only tell commands apart. Such a program joins, records
/// that as $STAGE, and stays until the file $UNTIL exists. Then it exits, or dies if $DIE is set.
class RestartedScript : public RunOnHosts {
 protected:
  int run_script(const std::string& script) {
    if (current_environment().contains("LANDFALL_RANK")) play();
    const std::string name = testing::UnitTest::GetInstance()->current_test_info()->name();
    constexpr const char* prelude = R"(cd "$WORK"; r=$LANDFALL_RANK; mkdir ran$r || again=1
        await() { until [ -e $1 ]; do sleep 0.05; done; }
        )";
    return run(
        on_hosts({"-n", "2", "--restart", "--max-restarts=1", "--", "sh", "-c", prelude + script,
                  "sh", this_program(), "--gtest_filter=RestartedScript." + name}),
        isolate);
  }

  [[nodiscard]] std::vector<std::string> joins() const {
    return lines_of(contents_of(file("joins")));
  }

 private:
  [[noreturn]] static void play() {
    Environment variables = current_environment();
    int code = 0;
    try {
      ThreadPool pool(1, WorkerClass::normal);
      const Node node = Node::join(Options::from_environment(), pool);
      const std::string& stage = variables["STAGE"];
      std::ofstream("joins", std::ios::app)
          << stage << ' ' << node.rank() << '.' << node.generation() << '\n';
      std::filesystem::create_directory(stage + std::to_string(node.rank()));
      const std::string& until = variables["UNTIL"];
      eventually([&] { return until.empty() || std::filesystem::exists(until); });
      if (variables.contains("DIE")) std::raise(SIGKILL);
    } catch (const Exception& error) {
      std::fputs(error.what(), stderr);
      code = 2;
    }
    std::exit(code);  // NOLINT(concurrency-mt-unsafe): the other threads have ended
  }
};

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
