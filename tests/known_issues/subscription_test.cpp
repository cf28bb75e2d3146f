// Senders that wait in line at a subscription.

#include "tests/known_issues/known_issue.hpp"
#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

TEST(LargeMessageAtASubscription, HoldsUpNoSmallOneOfAnotherSender) {
  Nodes nodes(3);
  const Inbox<Message> messages;
  nodes[0].subscribe(1, {.bytes = 4 * kib}, messages);
  EXPECT_THAT(send(nodes[1], 0, 1, pattern(100)).wait(), Succeeded());
  std::optional<Message> held = messages.next();
  const Transfer large = send(nodes[1], 0, 1, pattern(4 * kib));
  // It is waiting for room once a later message of its sender has arrived.
  const Transfer later = send(nodes[1], 0, 2, pattern(1));
  EXPECT_THAT(receive(nodes[0], 1, 2, 1).wait(), Succeeded());
  const Transfer small = send(nodes[2], 0, 1, pattern(100));
  {
    const KnownIssue issue("waits although it fits");
    EXPECT_FALSE(small.stays_pending(2s)) << "the small message waits although it fits";
  }
  held.reset();
  messages.next();
  messages.next();
  for (const auto& sent : {large, later, small}) EXPECT_THAT(sent.wait(), Succeeded());
}

}  // namespace
}  // namespace landfall::test
