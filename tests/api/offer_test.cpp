#include <future>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

using testing::AnyOf;

class Offers : public OnEveryRoute {
 protected:
  OperationId listen(TagRange tags = {tag, tag + 1}) {
    return receiver_.on_offer(tags, offers_, ended_);
  }

  Inbox<Offer> offers_;
  Completions ended_;
};
INSTANTIATE_TEST_SUITE_P(, Offers, every_route(), name_of_route);

TEST_P(Offers, DescribeTheMessageAndMayBeAcceptedLaterFromAnyThread) {
  listen();
  const auto sent = send_one(0, tag + 1);
  Offer offer = offers_.next();
  EXPECT_EQ(std::tuple(offer.source(), offer.tag(), offer.size()),
            std::tuple(from_, tag + 1, size_));
  EXPECT_TRUE(sent.stays_pending());
  EXPECT_TRUE(std::async([&] { return accept(std::move(offer), size_); }).get().holds(size_));
  EXPECT_THAT(sent.wait(), Succeeded());
}

TEST_P(Offers, MayBeScattered) {
  listen();
  const auto sent = send_one();
  Bytes back(size_ - size_ / 3);
  Bytes front(size_ / 3);
  const Completions received;
  offers_.next().accept_scatter(std::array<MutableBuffer, 2>{front, back}, received);
  EXPECT_THAT(received.next(), Succeeded());
  front.insert(front.end(), back.begin(), back.end());
  EXPECT_TRUE(front == pattern(size_));
  EXPECT_THAT(sent.wait(), Succeeded());
}

TEST_P(Offers, IncludeMessagesThatCameBeforeTheHandlerInOrder) {
  std::vector<Transfer> sends;
  for (std::size_t i = 0; i < 30; ++i) sends.push_back(send_one(i));
  let_it_arrive();
  listen();
  for (std::size_t i = 0; i < 30; ++i) ASSERT_TRUE(accept(offers_.next(), size_).holds(size_, i));
  for (const auto& sent : sends) EXPECT_THAT(sent.wait(), Succeeded());
}

TEST_P(Offers, RejectingOrDroppingOneFailsOnlyItsSend) {
  listen();
  const std::array sends{send_one(0), send_one(1), send_one(2)};
  offers_.next().reject();
  offers_.next();
  EXPECT_TRUE(accept(offers_.next(), size_).holds(size_, 2));
  EXPECT_THAT(sends[0].wait(), UndeliveredWith(ErrorCode::rejected));
  EXPECT_THAT(sends[1].wait(), UndeliveredWith(ErrorCode::rejected));
  EXPECT_THAT(sends[2].wait(), Succeeded());
}

TEST_P(Offers, AcceptingIntoTooLittleFailsBothEnds) {
  listen();
  const auto sent = send_one();
  const auto received = accept(offers_.next(), size_ - 1);
  EXPECT_THAT(received.wait(), FailedWith(ErrorCode::too_large));
  EXPECT_EQ(received.buffer(), Bytes(size_ - 1));
  EXPECT_THAT(sent.wait(), UndeliveredWith(ErrorCode::too_large));
}

TEST_P(Offers, ComeOnlyForWhatNothingElseTakes) {
  listen();
  const Inbox<Message> messages;
  receiver_.subscribe(tag + 1, {}, messages);
  const auto received = receive_one();
  const std::array sends{send_one(0, tag - 1), send_one(1, tag + 2), send_one(2, tag + 1),
                         send_one(3, tag)};
  EXPECT_TRUE(received.holds(size_, 3));
  EXPECT_TRUE(is_pattern(messages.next().bytes(), 2));
  EXPECT_TRUE(offers_.stays_empty());
}

TEST_P(Offers, ALaterMessageCompletesAfterAnUndecidedOne) {
  listen();
  const auto first = send_one(0);
  Offer offer = offers_.next();
  const auto later = receive_one();
  const auto second = send_one(1);
  EXPECT_TRUE(later.stays_pending());
  EXPECT_TRUE(second.stays_pending({}));
  const auto accepted = accept(std::move(offer), size_);
  EXPECT_TRUE(accepted.holds(size_, 0));
  EXPECT_TRUE(later.holds(size_, 1));
  EXPECT_LE(accepted.wait().ready_at, later.wait().ready_at);
  EXPECT_LE(first.wait().ready_at, second.wait().ready_at);
}

TEST_P(Offers, AcceptingAfterTheSenderClosedFails) {
  listen();
  const auto sent = send_one();
  Offer offer = offers_.next();
  sender_.close();
  EXPECT_THAT(sent.wait(), FailedWith(ErrorCode::closed));
  EXPECT_FALSE(receive_one(tag + 5).wait().ok());
  EXPECT_THAT(accept(std::move(offer), size_).wait(),
              AnyOf(FailedWith(ErrorCode::peer_left), FailedWith(ErrorCode::closed)));
}

TEST_P(Offers, BothEndsAgreeWhenAnOfferedSendIsCancelled) {
  listen();
  const auto sent = send_one();
  Offer offer = offers_.next();
  sender_.cancel(sent.id());
  let_it_arrive();
  const auto accepted = accept(std::move(offer), size_);
  EXPECT_EQ(accepted.wait().ok(), sent.wait().ok()) << accepted.wait() << sent.wait();
}

TEST_P(Offers, CancellingTheHandlerLeavesOpenOffersValid) {
  const OperationId id = listen();
  const auto first = send_one(0);
  Offer offer = offers_.next();
  receiver_.cancel(id);
  EXPECT_THAT(ended_.next(), FailedWith(ErrorCode::cancelled));
  const auto second = send_one(1);
  EXPECT_TRUE(accept(std::move(offer), size_).holds(size_, 0));
  EXPECT_TRUE(offers_.stays_empty());
  EXPECT_TRUE(receive_one().holds(size_, 1));
}

TEST_P(Offers, RevokeFailsAnOpenOffer) {
  listen();
  const auto sent = send_one();
  Offer offer = offers_.next();
  receiver_.revoke("enough");
  EXPECT_THAT(ended_.next(), FailedWith(ErrorCode::revoked));
  EXPECT_THAT(accept(std::move(offer), size_).wait(), FailedWith(ErrorCode::revoked));
  EXPECT_THAT(sent.wait(), FailedWith(ErrorCode::revoked));
}

TEST_P(Offers, CountAsFailuresOnlyIfTheirReceivesFail) {
  listen();
  const std::array sends{send_one(0), send_one(1)};
  Offer accepted = offers_.next();
  const Offer undecided = offers_.next();
  receiver_.revoke("enough");
  EXPECT_THAT(accept(std::move(accepted), size_).wait(), FailedWith(ErrorCode::revoked));
  for (const Transfer& sent : sends) sent.wait();
  const std::uint64_t own_sends = from_ == to_ ? sends.size() : 0;
  EXPECT_EQ(inspect(nodes_[to_]).peers.at(from_).counters.failures, 1 + own_sends);
}

TEST_P(Offers, OneOutlivesItsNode) {
  listen();
  const auto sent = send_one();
  Offer offer = offers_.next();
  nodes_.destroy(to_);
  EXPECT_THAT(ended_.next(), FailedWith(ErrorCode::closed));
  EXPECT_FALSE(sent.wait().ok());
  EXPECT_THAT(accept(std::move(offer), size_).wait(), FailedWith(ErrorCode::closed));
}

TEST(OpenOffers, StayWithinTheEarlyBudget) {
  constexpr std::size_t budget_bytes = 16 * kib;
  constexpr std::size_t messages = 5'000;
  Nodes nodes(2, early_budget(budget_bytes));
  const Inbox<Offer> offers;
  nodes[1].on_offer({}, offers);
  std::vector<Transfer> sends;
  for (Tag i = 0; i < messages; ++i) sends.push_back(send(nodes[0], 1, i, pattern(8, i)));
  EXPECT_TRUE(sends.back().stays_pending());
  EXPECT_LT(offers.size(), budget_bytes / 16);
  for (std::size_t n = 0; n < messages; ++n) {
    Offer offer = offers.next();
    const Tag seed = offer.tag();
    ASSERT_TRUE(accept(std::move(offer), 8).holds(8, seed));
  }
  for (const auto& sent : sends) ASSERT_THAT(sent.wait(), Succeeded());
  EXPECT_LE(inspect(nodes[1]).early_bytes_peak, budget_bytes);
}

TEST(OpenOffers, AssigningOverOneRejectsIt) {
  Nodes nodes(2);
  const Inbox<Offer> offers;
  nodes[1].on_offer({}, offers);
  const std::array sends{send(nodes[0], 1, 1, {}), send(nodes[0], 1, 1, {})};
  Offer offer = offers.next();
  offer = offers.next();
  EXPECT_THAT(sends[0].wait(), FailedWith(ErrorCode::rejected));
  EXPECT_TRUE(accept(std::move(offer), 0).holds(0));
}

TEST(OpenOffers, DecidingTwiceIsRefused) {
  Nodes nodes(2);
  const Inbox<Offer> offers;
  nodes[1].on_offer({}, offers);
  const auto sent = send(nodes[0], 1, tag, {});
  Offer offer = offers.next();
  const Completions first;
  const Completions second;
  offer.accept({}, first);
  offer.reject();
  offer.accept({}, second);
  EXPECT_THAT(first.next(), Succeeded());
  EXPECT_FALSE(second.next().ok());
  EXPECT_THAT(sent.wait(), Succeeded());
}

TEST_P(Offers, ACancelThatLosesToOneHoldsUpNoLaterSend) {
  listen();
  const auto first = send_one(0);
  Offer open = offers_.next();
  sender_.cancel(first.id());
  const auto second = send_one(1);
  Offer later = offers_.next();
  EXPECT_TRUE(accept(std::move(open), size_).holds(size_, 0));
  EXPECT_TRUE(accept(std::move(later), size_).holds(size_, 1));
  EXPECT_THAT(first.wait(), Succeeded());
  EXPECT_THAT(second.wait(), Succeeded());
}

TEST_P(Offers, HoldUpNoCancelledReceive) {
  listen();
  const auto sent = send_one();
  Offer open = offers_.next();
  const auto withdrawn = receive_one();
  receiver_.cancel(withdrawn.id());
  EXPECT_THAT(withdrawn.wait(), UndeliveredWith(ErrorCode::cancelled));
  EXPECT_TRUE(accept(std::move(open), size_).holds(size_));
}

/// A search of the matched receives for each cancel would stop the receiver until it was lost.
TEST(OpenOffer, WithADeepQueueOfLostCancelsBehindItLosesNobody) {
  constexpr std::size_t depth = 150'000;
  Nodes nodes(2);
  const Inbox<Offer> offers;
  nodes[0].on_offer({}, offers);
  nodes[1].send(0, tag, {}, {});
  Offer open = offers.next();
  for (std::size_t i = 0; i < depth; ++i) nodes[0].receive(1, tag, {}, {});
  inspect(nodes[0]);
  std::vector<OperationId> ids(depth);
  for (OperationId& id : ids) id = nodes[1].send(0, tag, {}, {});
  const Transfer last = send(nodes[1], 0, tag, {});
  Offer last_offer = offers.next();
  const std::chrono::nanoseconds before = inspect(nodes[0]).progress.running;
  for (const OperationId id : ids) nodes[1].cancel(id);
  const Transfer after = send(nodes[1], 0, tag, {});
  offers.next().accept({}, {});
  EXPECT_LT(inspect(nodes[0]).progress.running - before, 10 * before) << "as against matching them";
  open.accept({}, {});
  last_offer.accept({}, {});
  EXPECT_THAT(drain(nodes[1]), Succeeded());
  EXPECT_THAT(after.wait(), Succeeded());
}

TEST(OpenOffer, HoldsUpNoOthersUnderALongTimeoutAndAFullBudget) {
  constexpr Tag count = 200;
  Nodes nodes(2, [](Options& options) {
    options.peer_timeout = std::chrono::hours(1);
    options.early_budget_bytes = 0;
  });
  const Inbox<Offer> offers;
  nodes[0].on_offer({0, count}, offers);
  for (Tag each = 0; each <= count; ++each) nodes[1].send(0, each, {}, {});
  const Offer kept = offers.next();
  for (Tag each = 0; each < count; ++each)
    ASSERT_THAT(accept(offers.next(), 0).wait(), Succeeded());
}

}  // namespace
}  // namespace landfall::test
