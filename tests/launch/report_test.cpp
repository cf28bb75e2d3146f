// `landfall replay` deletes its checkpoints only once the launcher has written its report.

#include "tests/launch/run_on_hosts.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;

/// The parameter says whether the ranks are on other hosts.
class Report : public RunOnHosts, public testing::WithParamInterface<bool> {
 protected:
  Report() {
    std::ofstream graph(file("graph.csv"));
    graph << "task,rank,work_us,bytes,inputs\n0,0,0,8,\n";
    for (int task = 1; task < 200; ++task)
      graph << task << ',' << task << ",5000,8," << task - 1 << '\n';
  }

  /// Each rank runs the replay as "$@" of the `script`.
  void start_replay(const std::string& redirection, const std::string& script = R"(exec "$@")") {
    const Command replay{LANDFALL_COMMAND,     "replay", file("graph.csv"),  "--json",
                         "--checkpoint-every", "0.05",   "--checkpoint-dir", file("run")};
    const Command line =
        wrapped({"-n", "2", "--stage", "replay", "--", "sh", "-c", script, "sh"}, replay);
    start(GetParam() ? on_hosts(line) : line, redirection + '\n' + isolate);
  }

  [[nodiscard]] bool has_a_checkpoint() const {
    std::error_code is_missing;
    return std::ranges::any_of(fs::directory_iterator(file("run"), is_missing),
                               [](const auto& each) {
                                 return each.path().filename().string().starts_with("checkpoint-");
                               });
  }
};

TEST_P(Report, AReportThatIsWrittenLeavesNothingElse) {
  start_replay("");
  EXPECT_EQ(finish(), 0) << errors();
  EXPECT_THAT(output(), testing::ElementsAre(HasSubstr("digest")));
  EXPECT_TRUE(fs::is_empty(file("run")));
}

TEST_P(Report, AFullDiskUnderBothStreamsKeepsTheCheckpoint) {
  start_replay("exec >/dev/full 2>&1");
  EXPECT_EQ(finish(), 1);
  ASSERT_FALSE(fs::is_empty(file("run")));
  EXPECT_THAT(fs::directory_iterator(file("run"))->path().string(), HasSubstr("checkpoint-"));
}

TEST_P(Report, ACleanerDoesNotMakeALostReportCountAsWritten) {
  start_replay("exec >/dev/full", R"(rm -f "${LANDFALL_NOTES%.notes}.out"; exec "$@")");
  EXPECT_EQ(finish(), 1);
  EXPECT_TRUE(has_a_checkpoint());
}

TEST_P(Report, TheCheckpointStaysUntilTheReportIsRead) {
  start_replay(R"(mkfifo "$WORK/unread"; exec 1<>"$WORK/unread"
      dd if=/dev/zero of="$WORK/unread" oflag=nonblock bs=4096 2>/dev/null)");
  ASSERT_TRUE(eventually([&] { return has_a_checkpoint(); })) << errors();
  EXPECT_FALSE(launcher->wait_for(4s));
  EXPECT_TRUE(has_a_checkpoint());
  Process reader({.command = {"cat", file("unread")}, .output = file("read")});
  EXPECT_EQ(finish(), 0) << errors();
  reader.wait();
  EXPECT_THAT(contents_of(file("read")), HasSubstr("digest"));
  EXPECT_TRUE(fs::is_empty(file("run")));
}

TEST_P(Report, OneThatGoesThroughAFilterIsAlsoLeftInTheFolder) {
  start_replay("", R"("$@" | cat)");
  EXPECT_EQ(finish(), 0) << errors();
  EXPECT_THAT(contents_of(file("run/replay-report")), HasSubstr("digest"));
}

INSTANTIATE_TEST_SUITE_P(OnHosts, Report, testing::Bool());

}  // namespace
}  // namespace landfall::launch
