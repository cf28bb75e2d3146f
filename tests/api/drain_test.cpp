// A failure that no callback hears belongs to the first drain after the call that accepted it.

#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

using testing::HasSubstr;

constexpr Tag tag = 3;

class ADrain : public testing::Test {
 protected:
  Completions start_drain() {
    Completions drained;
    nodes_[0].drain(drained);
    return drained;
  }
  /// A receive with no room fails the send of `record_`.
  void fail_the_send_on(Tag on) {
    EXPECT_THAT(receive(nodes_[1], 0, on, 0).wait(), FailedWith(ErrorCode::too_large));
  }

  const Bytes record_ = pattern(8);
  Nodes nodes_{2};
};

TEST_F(ADrain, ThatCoversAFailureCarriesItAndAnEarlierOneDoesNot) {
  nodes_[0].send(1, tag, record_, {});
  const Completions first = start_drain();
  nodes_[0].send(1, tag + 1, record_, {});
  const Completions second = start_drain();
  fail_the_send_on(tag + 1);
  EXPECT_TRUE(receive(nodes_[1], 0, tag, 8).holds(8));
  EXPECT_THAT(first.next(), Succeeded());
  EXPECT_THAT(second.next(), FailedWith(ErrorCode::too_large));
  EXPECT_THAT(drain(nodes_[0]), Succeeded());
}

TEST_F(ADrain, EachOfTwoCarriesItsOwnFailure) {
  nodes_[0].send(1, tag, record_, {}, {.label = "first"});
  const Completions first = start_drain();
  nodes_[0].send(1, tag + 1, record_, {}, {.label = "second"});
  const Completions second = start_drain();
  fail_the_send_on(tag + 1);
  fail_the_send_on(tag);
  EXPECT_THAT(first.next().error.message, HasSubstr("first"));
  EXPECT_THAT(second.next().error.message, HasSubstr("second"));
}

TEST_F(ADrain, WithNoCallbackLeavesTheFailureToTheNext) {
  nodes_[0].send(1, tag, record_, {});
  nodes_[0].drain({});
  fail_the_send_on(tag);
  EXPECT_THAT(drain(nodes_[0]), FailedWith(ErrorCode::too_large));
}

TEST_F(ADrain, CarriesTheFailureOfAPostWhoseBufferComesAfterIt) {
  const Completions earlier = start_drain();
  const OperationId late = nodes_[0].send(1, tag, {}, {}, {.buffer_follows = true});
  const Completions covering = start_drain();
  nodes_[0].supply_buffer(late, std::array{ConstBuffer(record_)});
  const Completions later = start_drain();
  fail_the_send_on(tag);
  EXPECT_THAT(earlier.next(), Succeeded());
  EXPECT_THAT(covering.next(), FailedWith(ErrorCode::too_large));
  EXPECT_THAT(later.next(), Succeeded());
}

/// The limit of pending operations refuses in the same way, but takes 9 GiB to reach.
TEST_F(ADrain, CarriesTheRefusalOfAPostThatNeverBecameAnOperation) {
  const Inbox<Offer> offers;
  nodes_[0].on_offer({}, offers);
  const Transfer sent = send(nodes_[1], 0, tag, {});
  Offer offer = offers.next();
  offer.reject();
  offer.accept({}, {});
  EXPECT_THAT(drain(nodes_[0]), FailedWith(ErrorCode::invalid_argument));
  EXPECT_THAT(drain(nodes_[0]), Succeeded());
}

TEST_F(ADrain, CarriesTheRefusalOfASecondSubscriptionButNotTheEndOfTheFirst) {
  const OperationId first = nodes_[0].subscribe(tag, {}, [](Message) {});
  nodes_[0].subscribe(tag, {}, [](Message) {});
  EXPECT_THAT(drain(nodes_[0]).error.message, HasSubstr("already has a handler"));
  nodes_[0].cancel(first);
  EXPECT_THAT(drain(nodes_[0]), Succeeded());
}

}  // namespace
}  // namespace landfall::test
