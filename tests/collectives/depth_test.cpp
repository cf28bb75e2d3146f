// Collectives by the thousand.

#include "tests/collectives/gate.hpp"
#include "tests/collectives/posts.hpp"
#include "tests/support/nodes.hpp"

namespace landfall::test {
namespace {

TEST(ManyCollectives, OneThatWaitsForItsTagsFailsWithoutItsTurn) {
  Gate gate;
  Nodes nodes(2, [](Options& options) { options.log_level = LogLevel::error; }, 1, {{0, &gate}});
  gate.shut();
  // On rank 0, the first keeps its tags until a worker has run its function.
  const auto sums = on_each(2, [&](Rank rank) {
    return allreduce(nodes[rank].collectives(), std::vector{1}, std::plus<>());
  });
  ASSERT_TRUE(gate.comes_to_hold(1));
  const Completions others;
  for (int count = 1; count < 4096; ++count) nodes[0].collectives().barrier(AtOnce(others));
  const Completions waiting;
  nodes[0].collectives().barrier(AtOnce(waiting));
  nodes.destroy(1);
  EXPECT_THAT(waiting.next(), FailedOrRevokedWith(ErrorCode::peer_left));
  Gate::run(gate.open());
  wait_for(sums);
}

}  // namespace
}  // namespace landfall::test
