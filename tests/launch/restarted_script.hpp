#pragma once

#include <csignal>

#include "landfall/landfall.hpp"
#include "tests/launch/run_on_hosts.hpp"

namespace landfall::launch {

/// The scripts run "$@". That program joins, records its stage, rank and generation, and stays
/// until the file $UNTIL exists. Then it closes its node and exits with $CODE, or dies if $DIE is
/// set. With $ABRUPTLY it runs no exit handlers. A script that passes over such an end on purpose
/// empties $LANDFALL_NOTES.
class RestartedScript : public RunOnHosts {
 protected:
  int run_script(const std::string& script, bool is_local = false, int ranks = 2) {
    if (current_environment().contains("LANDFALL_RANK")) play();
    const std::string name = testing::UnitTest::GetInstance()->current_test_info()->name();
    constexpr const char* prelude = R"(cd "$WORK"; r=$LANDFALL_RANK; mkdir ran$r || again=1
        await() { until [ -e $1 ]; do sleep 0.05; done; }
        )";
    const Command rest{"-n",
                       std::to_string(ranks),
                       "--restart",
                       "--max-restarts=1",
                       "--",
                       "sh",
                       "-c",
                       prelude + script,
                       "sh",
                       this_program(),
                       "--gtest_filter=RestartedScript." + name};
    return run(is_local ? rest : on_hosts(rest), isolate);
  }

  /// Rank 1's restart skips the first stage, in which rank 0 still is. `ending` is for that stage.
  static std::string skipping_a_stage(const std::string& ending) {
    return R"(if [ $r = 0 ]; then LANDFALL_STAGE=one UNTIL=over exec "$@" one; fi
        [ $again ] || { )" +
           ending + R"( LANDFALL_STAGE=one UNTIL=one0 "$@" one; exit 1; }
        LANDFALL_JOIN_TIMEOUT=5s LANDFALL_STAGE=two "$@" two; touch over)";
  }

  /// Rank 2 has reported, and is stopped until the two others have been through their first stage.
  static constexpr const char* sleeping_through_a_stage = R"(
      export LANDFALL_NOTES=
      if [ $r = 2 ]; then
        LANDFALL_STAGE=one "$@" one & await joining0; await joining2; sleep 5; kill -s STOP $!; touch stopped
        await past0; await past1; kill -s CONT $!; await over0; await over1; kill $!; exit 0
      fi
      [ $r = 0 ] || await stopped
      LANDFALL_STAGE=one DIE=1 "$@" one; touch past$r; await past0; await past1
      LANDFALL_JOIN_TIMEOUT=3s LANDFALL_STAGE=two DIE=1 "$@" two; touch over$r)";

  [[nodiscard]] std::vector<std::string> joins() const {
    return lines_of(contents_of(file("joins")));
  }

 private:
  [[noreturn]] static void play() {
    Environment variables = current_environment();
    int code = 0;
    try {
      ThreadPool pool(1, WorkerClass::normal);
      std::filesystem::create_directory("joining" + variables["LANDFALL_RANK"]);
      const Node node = Node::join(Options::from_environment(), pool);
      const std::string& stage = variables["LANDFALL_STAGE"];
      std::ofstream("joins", std::ios::app)
          << stage << ' ' << node.rank() << '.' << node.generation() << '\n';
      std::filesystem::create_directory(stage + std::to_string(node.rank()));
      const std::string& until = variables["UNTIL"];
      eventually([&] { return until.empty() || std::filesystem::exists(until); });
      if (variables.contains("DIE")) std::raise(SIGKILL);
      if (variables.contains("CODE")) code = std::stoi(variables["CODE"]);
    } catch (const Exception& error) {
      std::fputs(error.what(), stderr);
      code = 2;
    }
    if (variables.contains("ABRUPTLY")) std::_Exit(code);
    std::exit(code);  // NOLINT(concurrency-mt-unsafe): the other threads have ended
  }
};

}  // namespace landfall::launch
