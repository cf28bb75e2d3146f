#include "os/affinity.hpp"
#include "tests/known_issues/steps.hpp"

namespace landfall::test {
namespace {

TEST(ShortestPeerTimeout, IsRefusedOrLosesNobodyOnABusyCore) {
  constexpr Rank ranks = 6;
  Scenario job({.ranks = ranks});
  job.prepare([] { os::pin_this_thread(os::allowed_cores().back()); });
  job.start_unjoined([&](Options options, ReadyQueue& queue) {
    options.peer_timeout = 10ms;
    std::optional<Node> node;
    const KnownIssue issue("peer_lost|join_failed");
    try {
      node.emplace(Node::join(options, queue));
    } catch (const Exception& error) {
      EXPECT_EQ(error.code(), ErrorCode::invalid_argument) << error.what();
      return;
    }
    for (int round = 0; round < 20; ++round) {
      const auto received = receive(*node, (node->rank() + 1) % ranks, tag, 4 * mib);
      const auto sent = send(*node, (node->rank() + ranks - 1) % ranks, tag, Bytes(4 * mib));
      const auto went_well = testing::AnyOf(Succeeded(), FailedWith(ErrorCode::peer_left));
      ASSERT_THAT(received.wait(), went_well);
      ASSERT_THAT(sent.wait(), went_well);
    }
  });
}

}  // namespace
}  // namespace landfall::test
