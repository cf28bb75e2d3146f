// A detached job whose supervisors are killed. All its hosts are addresses of this one.

#include "tests/launch/run_on_hosts.hpp"

namespace landfall::launch {
namespace {

using testing::Contains;

class Takeover : public RunOnHosts {
 protected:
  /// As with ssh, an agent outlives the command that has started it.
  Takeover() {
    std::ofstream(file("hosts")) << "127.0.0.2\n127.0.0.3\n127.0.0.4\n";
    std::ofstream(file("remote")) << R"(exec setsid --wait sh -c "$2")";
  }

  /// Runs `script` once three ranks have joined. Each then runs `rank`, and so does its restart.
  int run_script(const std::string& script, const std::string& rank) {
    const std::string start = R"(export TMPDIR=$WORK; [ "$LANDFALL_RESTARTED" ] || "$0"
        echo $$ >>pids; echo $PPID >>agents; await() { until [ -e $1 ]; do sleep 0.05; done; }; )";
    std::ofstream(file("script")) << R"sh(landfall=$1; "$@" || exit 9
        until [ "$(sort -u agents 2>/dev/null | wc -l)" = 3 ]; do sleep 0.05; done
        takeovers() { cat run/errors* | grep -c 'has taken over'; }
        kill_supervisor() {
          before=$(takeovers); pkill -KILL -P "$(paste -sd, agents)" -f 'link supervisor'
          while [ "$(takeovers)" = "$before" ]; do sleep 0.05; done
        }
        )sh" << script;
    return run(on_hosts({"--agents=yes", "--detach", "--job-dir", "run", "--stage=one", "--restart",
                         "--max-restarts=1", "--", "sh", "-c", start + rank, HELLO_PROGRAM}),
               std::string(R"(cd "$WORK"; set -- sh script "$@")") + '\n' + isolate);
  }
};

TEST_F(Takeover, KeepsTheEndingsAndTheRestartsThatAreSpent) {
  const char* rank = R"(case $LANDFALL_RANK$LANDFALL_RESTARTED in
      1) exit 5 ;; 11) touch restarted; await again; exit 6 ;; *) await again; echo last words ;; esac)";
  const char* script = R"(until [ -e restarted ]; do sleep 0.05; done
      kill_supervisor; kill_supervisor; touch again; $landfall attach run)";
  EXPECT_EQ(run_script(script, rank), 6) << errors();
  EXPECT_THAT(lines_of(errors()), Contains(HasSubstr("restarting it")).Times(1));
  EXPECT_THAT(output(), Contains("[0] last words").Times(1));
  EXPECT_THAT(output(), Contains("[2] last words").Times(1));
}

TEST_F(Takeover, LeavesAJobThatAbortEnds) {
  const char* script = R"(kill_supervisor; $landfall abort run --code 7 && $landfall attach run)";
  EXPECT_EQ(run_script(script, "exec sleep 300"), 7) << errors();
}

}  // namespace
}  // namespace landfall::launch
