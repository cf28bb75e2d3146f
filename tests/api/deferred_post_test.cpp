#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

constexpr Tag tag = 3;

class DeferredPost : public testing::Test {
 protected:
  Completions start_drain() {
    Completions drained;
    nodes_[0].drain(drained);
    return drained;
  }

  Nodes nodes_{2};
};

TEST_F(DeferredPost, HoldsADrainBackUntilItHasCompleted) {
  const Completions sent;
  Callback callback = nodes_[0].channel(5).defer_post(sent);
  const Completions drained = start_drain();
  EXPECT_TRUE(drained.stays_empty());
  nodes_[0].send(1, tag, {}, std::move(callback));
  EXPECT_TRUE(drained.stays_empty());
  receive(nodes_[1], 0, tag, 0).wait();
  EXPECT_THAT(drained.next(), Succeeded());
  EXPECT_EQ(sent.size(), 1);
}

TEST_F(DeferredPost, HoldsBackOnlyLaterDrains) {
  Callback first = nodes_[0].defer_post({});
  const Completions after_first = start_drain();
  Callback second = nodes_[0].defer_post({});
  const Completions after_second = start_drain();
  const Callback third = nodes_[0].defer_post({});
  const auto never_matched = receive(nodes_[0], 1, tag, 0);

  second = {};
  EXPECT_TRUE(after_second.stays_empty());
  EXPECT_EQ(after_first.size(), 0);
  first = {};
  EXPECT_THAT(after_first.next(), Succeeded());
  EXPECT_THAT(after_second.next(), Succeeded());
}

TEST_F(DeferredPost, ADrainStillWaitsForPlainPostsAndCarriesTheirError) {
  Callback deferred = nodes_[0].defer_post({});
  const OperationId plain = nodes_[0].receive(1, tag, {}, {});
  const Completions drained = start_drain();
  deferred = {};
  EXPECT_TRUE(drained.stays_empty());
  nodes_[0].cancel(plain);
  EXPECT_THAT(drained.next(), FailedWith(ErrorCode::cancelled));
}

TEST_F(DeferredPost, BelongsToTheSessionInWhichItWasAccepted) {
  const Inbox<PeerEvent> events;
  nodes_[0].on_peer_event(events);
  const Completions stale;
  Callback old_receive = nodes_[0].defer_post(stale);
  Callback old_send = nodes_[0].defer_post(stale);
  const auto replaced = nodes_.replace(1);
  await_event(events, PeerEvent::Kind::ready, 1);
  block_on_success([&](Callback done) { nodes_[0].readmit(1, std::move(done)); });

  const Completions fresh;
  const Transfer sent = send(nodes_[1], 0, tag, {});
  nodes_[0].receive(Sources::any(), tag, {}, std::move(old_receive));
  nodes_[0].send(1, tag, {}, std::move(old_send));
  nodes_[0].receive(1, tag, {}, nodes_[0].defer_post(fresh));
  for (int i = 0; i < 2; ++i) {
    const Completion done = stale.next();
    EXPECT_THAT(done, UndeliveredWith(ErrorCode::peer_lost));
    EXPECT_EQ(done.peer, 1U);
  }
  EXPECT_THAT(fresh.next(), Succeeded());
}

Callback wrap(Callback inner) {
  return [shared = std::make_shared<Callback>(std::move(inner))](Completion done) {
    (*shared)(std::move(done));
  };
}

TEST_F(DeferredPost, WhoseCallbackIsWrappedNeverSucceeds) {
  const Completions sent;
  nodes_[0].send(1, tag, {}, wrap(nodes_[0].defer_post(sent)));
  nodes_[0].send(1, tag, {}, wrap(nodes_[0].defer_post({})));
  for (int i = 0; i < 2; ++i) receive(nodes_[1], 0, tag, 0).wait();
  const Completion done = sent.next();
  EXPECT_THAT(done, FailedWith(ErrorCode::invalid_argument));
  EXPECT_THAT(done.error.message, testing::HasSubstr("wrap a callback before deferring it"));
  EXPECT_EQ(done.delivery, Delivery::unknown);
  EXPECT_THAT(drain(nodes_[0]), FailedWith(ErrorCode::invalid_argument));

  nodes_[0].cancel(nodes_[0].receive(1, tag, {}, wrap(nodes_[0].defer_post(sent))));
  EXPECT_THAT(sent.next(), FailedWith(ErrorCode::cancelled));
}

/// It looks just like a wrapper until it runs, so no rule for wrappers may fail it.
TEST_F(DeferredPost, MayBeCarriedByTheCallbackOfAPostInALaterSession) {
  const Inbox<PeerEvent> events;
  nodes_[0].on_peer_event(events);
  const Completions forwarded;
  Callback deferred = nodes_[0].defer_post(forwarded);
  const auto replaced = nodes_.replace(1);
  await_event(events, PeerEvent::Kind::ready, 1);
  block_on_success([&](Callback done) { nodes_[0].readmit(1, std::move(done)); });

  const Completions carrier;
  nodes_[0].receive(1, tag, {}, [&, inner = std::move(deferred)](const Completion& done) mutable {
    nodes_[0].send(0, tag, {}, std::move(inner));
    carrier(done);
  });
  const std::array others{send(nodes_[1], 0, tag, {}), receive(nodes_[0], 0, tag, 0)};
  EXPECT_THAT(carrier.next(), Succeeded());
  EXPECT_THAT(forwarded.next(), Succeeded());
}

TEST_F(DeferredPost, SucceedsWhereverItsCallbackIsPassedAsItIs) {
  const Completions done;
  const auto deferred = [&] { return nodes_[0].defer_post(wrap(done)); };
  const Inbox<Offer> offers;
  nodes_[0].on_offer({tag, tag}, offers);
  ASSERT_EQ(nodes_[0].send_copy(0, tag, {}, deferred()), ErrorCode::ok);
  offers.next().accept({}, deferred());
  nodes_[0].barrier(deferred());
  nodes_[1].barrier(nodes_[0].defer_post(deferred()));
  deferred()({});
  for (int i = 0; i < 5; ++i) EXPECT_THAT(done.next(), Succeeded());
}

TEST_F(DeferredPost, IsTakenAlongByACancelOnItsTag) {
  for (const bool is_send : {false, true}) {
    const auto post = [&](Tag on, Callback callback) {
      return is_send ? nodes_[0].send(1, on, {}, std::move(callback))
                     : nodes_[0].receive(1, on, {}, std::move(callback));
    };
    const Completions taken;
    const Completions spared;
    const OperationId first = post(tag, taken);
    EXPECT_TRUE(taken.stays_empty());  // A send is written, and its receiver decides the cancel.
    Callback posted_at_once = nodes_[0].defer_post(taken);
    Callback posted_later = nodes_[0].defer_post(taken);
    Callback on_another_tag = nodes_[0].defer_post(spared);
    nodes_[0].cancel(first);
    Callback accepted_afterwards = nodes_[0].defer_post(spared);
    post(tag, std::move(posted_at_once));
    for (int i = 0; i < 2; ++i) EXPECT_THAT(taken.next(), UndeliveredWith(ErrorCode::cancelled));
    post(tag, std::move(posted_later));
    EXPECT_THAT(taken.next(), UndeliveredWith(ErrorCode::cancelled));

    post(tag, std::move(accepted_afterwards));
    post(tag + 1, std::move(on_another_tag));
    for (const Tag on : {tag, tag + 1}) {
      const Transfer other = is_send ? receive(nodes_[1], 0, on, 0) : send(nodes_[1], 0, on, {});
      EXPECT_THAT(other.wait(), Succeeded());
      EXPECT_THAT(spared.next(), Succeeded());
    }
  }
}

}  // namespace
}  // namespace landfall::test
