// A launcher knows which of its processes are restarts.

#include <functional>

#include "landfall/landfall.hpp"
#include "tests/launch/run_on_hosts.hpp"

namespace landfall::launch {
namespace {

using testing::UnorderedElementsAre;

class NextRun : public RunOnHosts {
 protected:
  /// Runs this test again.
  static Command this_test() {
    const std::string name = testing::UnitTest::GetInstance()->current_test_info()->name();
    return {this_program(), "--gtest_filter=NextRun." + name};
  }

  static bool is_rank() { return current_environment().contains("LANDFALL_RANK"); }

  static std::filesystem::path shared(const std::string& name) {
    return std::filesystem::path(current_environment().at("WORK")) / name;
  }

  /// Rank 0 stays until the script says so. Rank 1 exits with the code that it is given.
  [[noreturn]] static void play(const std::function<int(const Node&)>& exit_code) {
    ThreadPool pool(1, WorkerClass::normal);
    Options options = Options::from_environment();
    if (!create_directory(shared("started-" + std::to_string(options.rank))))
      options.join_timeout = 3s;
    int code = 0;
    try {
      const Node node = Node::join(options, pool);
      std::ofstream(shared("joins"), std::ios::app)
          << node.rank() << '.' << node.generation() << '\n';
      eventually([] { return lines_of(contents_of(shared("joins"))).size() >= 2; });
      if (node.rank() == 0) eventually([] { return exists(shared("over")); });
      if (node.rank() == 1) code = exit_code(node);
    } catch (const Exception& error) {
      std::fputs(error.what(), stderr);
      code = 2;
    }
    std::exit(code);  // NOLINT(concurrency-mt-unsafe): no other thread exits
  }

  [[nodiscard]] std::vector<std::string> joins() const {
    return lines_of(contents_of(file("joins")));
  }
};

TEST_F(NextRun, InARanksScriptDoesNotJoinTheOneBeforeAlthoughARestartDoes) {
  if (is_rank()) play([](const Node& node) { return node.generation() == 0 ? 1 : 0; });
  const char* script = R"([ $LANDFALL_RANK = 0 ] && exec "$@"; "$@" || exit
      LANDFALL_STAGE=next "$@"; touch "$WORK/over")";
  EXPECT_EQ(run(wrapped({"-n", "2", "--stage=first", "--restart", "--", "sh", "-c", script, "sh"},
                        this_test())),
            0)
      << errors();
  EXPECT_THAT(joins(), UnorderedElementsAre("0.0", "1.0", "1.1"));
  EXPECT_THAT(errors(), HasSubstr("missing: rank 0"));
}

/// The second launcher's restarts find the first job, whose rank 1 has finished.
TEST_F(NextRun, OfASecondLauncherWithTheSameIdAndSecretDoesNotJoinTheOneBefore) {
  if (is_rank()) play([](const Node&) { return 0; });
  std::ofstream(file("secret")) << "the secret of all my jobs";
  std::filesystem::permissions(file("secret"), std::filesystem::perms::owner_read);
  const std::string twice = R"(export LANDFALL_JOB_ID=mine LANDFALL_SECRET_FILE="$WORK/secret"
      set -- sh -c '"$@" & until [ -e "$WORK/done" ]; do sleep 0.05; done
                    LANDFALL_LOG_LEVEL=error "$@"; touch "$WORK/over"; wait' sh "$@"
      )";
  // The second launcher's rank 0 would be refused, and use up the restarts.
  const char* script = R"([ $LANDFALL_RANK$LANDFALL_LOG_LEVEL = 0error ] && exit
      "$@" && touch "$WORK/done")";
  run(on_hosts(wrapped({"-n", "2", "--restart", "--max-restarts=1", "--stage=only", "--", "sh",
                        "-c", script, "sh"},
                       this_test())),
      twice + isolate);
  EXPECT_THAT(joins(), UnorderedElementsAre("0.0", "1.0")) << errors();
  EXPECT_THAT(errors(), HasSubstr("another secret or job id"));
}

}  // namespace
}  // namespace landfall::launch
