#include <csignal>
#include <future>

#include "landfall/landfall.hpp"
#include "tests/launch/fixture.hpp"

namespace landfall::launch {
namespace {

using testing::Not;

/// Rank 1 stops itself for good. Rank 0 loses it, and waits for its replacement.
void be_a_rank() {
  ThreadPool pool(1, WorkerClass::normal);
  const Node node = Node::join(Options::from_environment(), pool);
  if (node.generation() > 0) return;
  if (node.rank() == 1) std::raise(SIGSTOP);
  static std::promise<void> replaced;
  node.on_peer_event([](const PeerEvent& event) {
    if (event.kind == PeerEvent::Kind::ready) replaced.set_value();
  });
  node.receive(1, 0, std::span<std::byte>{}, [](const Completion&) {});
  EXPECT_EQ(replaced.get_future().wait_for(patience), std::future_status::ready);
}

TEST_F(RunCommand, ReplacesAStoppedRankThatTheJobHasLost) {
  if (current_environment().contains("LANDFALL_RANK")) return be_a_rank();
  // The launcher's own child is a shell, which does not stop.
  EXPECT_EQ(
      run({"-n", "2", "--restart", "--stage=only", "--", "sh", "-c", R"("$@"; exit)", "sh",
           this_program(), "--gtest_filter=RunCommand.ReplacesAStoppedRankThatTheJobHasLost"}),
      0);
  EXPECT_THAT(errors(), HasSubstr("rank 1 does not answer, since it stays stopped"));
  EXPECT_THAT(errors(), Not(HasSubstr("landfall: rank 0")));
}

/// Nobody awaits rank 2, so nobody loses it. The restart of rank 1 must wait for it.
void be_one_of_three() {
  const std::filesystem::path work = current_environment().at("WORK");
  ThreadPool pool(1, WorkerClass::normal);
  Options options = Options::from_environment();
  options.peer_timeout = 12s;
  const Node node = Node::join(options, pool);
  const std::string life = std::to_string(node.rank()) + '.' + std::to_string(node.generation());
  create_directory(work / life);
  if (life == "2.0") std::raise(SIGSTOP);
  if (life == "1.0" && eventually([&] { return exists(work / "2.0"); })) {
    std::this_thread::sleep_for(500ms);
    std::raise(SIGKILL);
  }
  std::_Exit(eventually([&] { return exists(work / "1.1") && exists(work / "2.1"); }) ? 0 : 1);
}

TEST_F(RunCommand, ReplacesAStoppedRankForWhichARestartWaits) {
  if (current_environment().contains("LANDFALL_RANK")) return be_one_of_three();
  EXPECT_EQ(run({"-n", "3", "--restart", "--max-restarts=2", "--", this_program(),
                 "--gtest_filter=RunCommand.ReplacesAStoppedRankForWhichARestartWaits"}),
            0);
  EXPECT_THAT(errors(), HasSubstr("rank 2 does not answer"));
  EXPECT_GE(last_write_time(file("2.1")) - last_write_time(file("2.0")), 12s)
      << "it was ended within its peer_timeout";
}

/// It has no port yet, so calls to its rank are refused.
TEST_F(RunCommand, ReplacesARestartThatStopsUnderItsScriptBeforeItJoins) {
  if (current_environment().contains("LANDFALL_RANK")) {
    const std::filesystem::path work = current_environment().at("WORK");
    ThreadPool pool(1, WorkerClass::normal);
    const Options options = Options::from_environment();
    if (options.rank == 1 && exists(work / "1.0") && create_directory(work / "stopped"))
      std::raise(SIGSTOP);
    const Node node = Node::join(options, pool);
    if (node.rank() == 0) node.receive(1, 0, std::span<std::byte>{}, [](const Completion&) {});
    create_directory(work /
                     (std::to_string(node.rank()) + '.' + std::to_string(node.generation())));
    if (node.rank() == 1 && node.generation() == 0 &&
        eventually([&] { return exists(work / "0.0"); }))
      std::raise(SIGKILL);
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread exits
    std::exit(eventually([&] { return exists(work / "1.1"); }) ? 0 : 1);
  }
  EXPECT_EQ(run({"-n", "2", "--restart", "--max-restarts=2", "--stage=only", "--", "sh", "-c",
                 R"("$@"; exit)", "sh", this_program(),
                 "--gtest_filter=RunCommand.ReplacesARestartThatStopsUnderItsScriptBeforeItJoins"}),
            0);
  EXPECT_THAT(errors(), HasSubstr("rank 1 does not answer"));
}

TEST_F(RunCommand, ReplacesAStoppedRankForWhichARestartWaitsInTheFirstJoin) {
  if (current_environment().contains("LANDFALL_RANK")) {
    const std::filesystem::path work = current_environment().at("WORK");
    const Options options = Options::from_environment();
    if (create_directory(work / std::to_string(options.rank)))
      std::raise(options.rank == 0 ? SIGKILL : SIGSTOP);
    ThreadPool pool(1, WorkerClass::normal);
    Node::join(options, pool).close();
    std::_Exit(0);
  }
  EXPECT_EQ(
      run({"-n", "2", "--restart", "--max-restarts=2", "--", this_program(),
           "--gtest_filter=RunCommand.ReplacesAStoppedRankForWhichARestartWaitsInTheFirstJoin"}),
      0);
  EXPECT_THAT(errors(), HasSubstr("rank 1 does not answer"));
}

}  // namespace
}  // namespace landfall::launch
