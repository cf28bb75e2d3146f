// Small messages that the movers carry together still succeed, wait and fail one by one.

#include "tests/cluster/bundles.hpp"

namespace landfall::test::bundles {
namespace {

TEST_F(Bundles, AMemberWithoutAReceiveHoldsUpNoOther) {
  receive_the_others();
  const Transfer sent = send_run();
  expect_the_others_to_arrive();
  EXPECT_TRUE(sent.stays_pending());
  EXPECT_TRUE(receive_on(special).holds(message_bytes, special));
  EXPECT_THAT(sent.wait(), Succeeded());
}

TEST_F(Bundles, WaitForReceivesThatComeLate) {
  const Transfer sent = send_run();
  EXPECT_TRUE(receive(nodes_[receiver], Sources::any(), special, 2 * message_bytes)
                  .holds(message_bytes, special));
  EXPECT_THAT(sent.wait(), Succeeded());
  receive_the_others();
  expect_the_others_to_arrive();
}

TEST_F(Bundles, AMemberIsCancelledAlone) {
  const Transfer sent = send_run();
  EXPECT_TRUE(sent.stays_pending());
  nodes_[sender].cancel(sent.id());
  EXPECT_THAT(sent.wait(), UndeliveredWith(ErrorCode::cancelled));
  receive_the_others();
  expect_the_others_to_arrive();
}

TEST_F(Bundles, AMemberIsTooLargeAlone) {
  receive_the_others();
  const Transfer received = receive(nodes_[receiver], sender, special, message_bytes - 1);
  EXPECT_THAT(send_run().wait(), UndeliveredWith(ErrorCode::too_large));
  expect_the_others_to_arrive();
  EXPECT_THAT(received.wait(), FailedWith(ErrorCode::too_large));
  EXPECT_EQ(received.buffer(), Bytes(message_bytes - 1));
}

/// The parameter is the rank whose special buffer is a page of its own.
class BundlesWithAPage : public Bundles, public testing::WithParamInterface<Rank> {
 protected:
  BundlesWithAPage() {
    if (GetParam() == receiver) std::ranges::fill(bytes_, std::byte{});
  }

  /// Returns the special send and receive.
  std::pair<Transfer, Transfer> post_all() {
    receive_the_others();
    if (GetParam() == sender) {
      const Transfer received = receive_on(special);
      return {send_run([this] { return send_page(); }), received};
    }
    const Transfer received({}, [this](Bytes&, Callback callback) {
      return nodes_[receiver].receive(sender, special, bytes_, std::move(callback));
    });
    return {send_run(), received};
  }
};

TEST_P(BundlesWithAPage, ThatIsBadFailOnlyItsMessage) {
  ASSERT_EQ(mprotect(bytes_.data(), page_bytes, PROT_NONE), 0);
  const auto [sent, received] = post_all();
  expect_the_others_to_arrive();
  EXPECT_THAT(sent.wait(), UndeliveredWith(ErrorCode::invalid_argument));
  EXPECT_THAT(received.wait(), FailedWith(ErrorCode::invalid_argument));
}

TEST_P(BundlesWithAPage, ThatIsSlowHoldUpOnlyItsMessage) {
  if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused";
  const SlowPage page(bytes_.data());
  const auto [sent, received] = post_all();
  page.await_touch();
  expect_the_others_to_arrive();
  EXPECT_TRUE(sent.stays_pending());
  page.page_in();
  EXPECT_THAT(sent.wait(), Succeeded());
  EXPECT_THAT(received.wait(), Succeeded());
  EXPECT_TRUE(std::ranges::equal(GetParam() == receiver ? bytes_ : std::span(received.buffer()),
                                 pattern(message_bytes, special)));
}

INSTANTIATE_TEST_SUITE_P(At, BundlesWithAPage, testing::Values(sender, receiver));

/// The page goes wrong after the bundle has been announced, and before it is pulled.
class AnnouncedBundles : public Bundles {
 protected:
  AnnouncedBundles() {
    EXPECT_TRUE(receive_on(run_length - 1).holds(message_bytes, run_length - 1));
  }

  Transfer receive_the_rest() {
    std::vector<Transfer> received;
    in_a_turn(nodes_[receiver], [&](protocol::Engine&) {
      received.push_back(receive_on(special));
      receive_the_others(run_length - 1);
    });
    return received.front();
  }

  const Transfer sent_ = send_run([this] { return send_page(); });
};

TEST_F(AnnouncedBundles, FailOnlyTheMemberWhosePageGoesBad) {
  ASSERT_EQ(mprotect(bytes_.data(), page_bytes, PROT_NONE), 0);
  const Transfer received = receive_the_rest();
  expect_the_others_to_arrive();
  EXPECT_THAT(sent_.wait(), UndeliveredWith(ErrorCode::invalid_argument));
  EXPECT_THAT(received.wait(), FailedWith(ErrorCode::invalid_argument));
}

TEST_F(AnnouncedBundles, HoldUpOnlyTheMemberWhosePageIsEvicted) {
  if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused";
  const SlowPage page(bytes_.data());
  const Transfer received = receive_the_rest();
  page.await_touch();
  expect_the_others_to_arrive();
  EXPECT_TRUE(sent_.stays_pending());
  page.page_in();
  EXPECT_THAT(sent_.wait(), Succeeded());
  EXPECT_TRUE(received.holds(message_bytes, special));
}

}  // namespace
}  // namespace landfall::test::bundles
