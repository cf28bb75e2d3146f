// A page that is taken away between the engine's touch and the mover's read.

#include "tests/cluster/bundles.hpp"
#include "tests/known_issues/known_issue.hpp"

namespace landfall::test::bundles {
namespace {

using EvictedPage = Bundles;

/// The next member's page holds the engine just after it has touched the special one.
TEST_F(EvictedPage, HoldsUpNoOtherMessageOfItsBundle) {
  if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused";
  const std::shared_ptr<void> next_page = map_a_page();
  const std::span next_bytes(static_cast<std::byte*>(next_page.get()), message_bytes);
  const auto receive_into = [this](Tag tag, std::span<std::byte> bytes) {
    return Transfer({}, [&](Bytes&, Callback callback) {
      return nodes_[receiver].receive(sender, tag, bytes, std::move(callback));
    });
  };
  const SlowPage next(next_bytes.data());
  receive_the_others(special);
  const std::array paged{receive_into(special, bytes_), receive_into(special + 1, next_bytes)};
  send_run();
  next.await_touch();
  const SlowPage evicted(bytes_.data());
  next.page_in();
  if (paged[0].stays_pending()) {
    std::this_thread::sleep_for(std::chrono::seconds(1));
    const KnownIssue issue("it waits");
    EXPECT_FALSE(receives_.at(special - 1).stays_pending()) << "it waits for another's page";
  }
  evicted.page_in();
  expect_the_others_to_arrive();
  for (const Transfer& each : paged) EXPECT_THAT(each.wait(), Succeeded());
}

}  // namespace
}  // namespace landfall::test::bundles
