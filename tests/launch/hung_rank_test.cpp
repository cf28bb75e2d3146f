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
  node.receive(1, 0, std::span<std::byte>{}, {});
  EXPECT_EQ(replaced.get_future().wait_for(patience), std::future_status::ready);
}

TEST_F(RunCommand, ReplacesAStoppedRankThatTheJobHasLost) {
  if (current_environment().contains("LANDFALL_RANK")) return be_a_rank();
  // The launcher's own child is a shell, which does not stop.
  EXPECT_EQ(run({"-n", "2", "--restart", "--", "sh", "-c", R"("$@"; exit)", "sh", this_program(),
                 "--gtest_filter=RunCommand.ReplacesAStoppedRankThatTheJobHasLost"}),
            0);
  EXPECT_THAT(errors(), HasSubstr("rank 1 does not answer, and the job has lost it"));
  EXPECT_THAT(errors(), Not(HasSubstr("landfall: rank 0")));
}

}  // namespace
}  // namespace landfall::launch
