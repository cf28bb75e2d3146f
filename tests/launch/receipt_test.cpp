// `landfall replay` deletes its checkpoints only once the launcher has written its report.

#include "tests/launch/run_on_hosts.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;

/// The parameter says whether the ranks are on other hosts.
class Receipt : public RunOnHosts, public testing::WithParamInterface<bool> {
 protected:
  Receipt() {
    std::ofstream graph(file("graph.csv"));
    graph << "task,rank,work_us,bytes,inputs\n0,0,0,8,\n";
    for (int task = 1; task < 200; ++task)
      graph << task << ',' << task << ",5000,8," << task - 1 << '\n';
  }

  void start_replay(const std::string& redirection) {
    const Command replay{LANDFALL_COMMAND,     "replay", file("graph.csv"),  "--json",
                         "--checkpoint-every", "0.05",   "--checkpoint-dir", file("run")};
    const Command line = wrapped({"-n", "2", "--"}, replay);
    start(GetParam() ? on_hosts(line) : line, redirection + '\n' + isolate);
  }
};

TEST_P(Receipt, AReportThatIsWrittenLeavesNothingElse) {
  start_replay("");
  EXPECT_EQ(finish(), 0) << errors();
  EXPECT_THAT(output(), testing::ElementsAre(HasSubstr("digest")));
  EXPECT_TRUE(fs::is_empty(file("run")));
}

TEST_P(Receipt, AFullDiskUnderBothStreamsKeepsTheCheckpoint) {
  start_replay("exec >/dev/full 2>&1");
  EXPECT_EQ(finish(), 1);
  ASSERT_FALSE(fs::is_empty(file("run")));
  EXPECT_THAT(fs::directory_iterator(file("run"))->path().string(), HasSubstr("checkpoint-"));
}

TEST_P(Receipt, AReportThatNobodyReadsIsLeftInTheFolder) {
  start_replay(R"(mkfifo "$WORK/unread"; exec 1<>"$WORK/unread"; 
      dd if=/dev/zero of="$WORK/unread" oflag=nonblock bs=4096 2>/dev/null)");
  EXPECT_TRUE(eventually([&] {
    return contents_of(file("run/replay-report")).find("digest") != std::string::npos;
  })) << errors();
}

INSTANTIATE_TEST_SUITE_P(OnHosts, Receipt, testing::Bool());

}  // namespace
}  // namespace landfall::launch
