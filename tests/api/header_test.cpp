#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

constexpr std::uint32_t header = 0xfedc'ba98;

class Header : public OnEveryRoute {
 protected:
  Transfer send_with(std::uint32_t value) {
    return send(sender_, to_, tag, pattern(size_), {.header = value});
  }
};
INSTANTIATE_TEST_SUITE_P(, Header, every_route(), name_of_route);

TEST_P(Header, ReachesAReceiveThatIsEarlyOrLate) {
  const auto early = receive_one();
  const std::array sends{send_with(header), send_with(1), send_one()};
  EXPECT_EQ(early.wait().header, header);
  let_it_arrive();
  EXPECT_EQ(receive_one().wait().header, 1U);
  EXPECT_EQ(receive(receiver_, from_, tag, size_, {.header = 5}).wait().header, 0U);
  for (const auto& sent : sends) EXPECT_THAT(sent.wait(), Succeeded());
}

TEST_P(Header, IsOnTheOfferAndOnItsCompletion) {
  const Inbox<Offer> offers;
  receiver_.on_offer({}, offers);
  const auto sent = send_with(header);
  Offer offer = offers.next();
  EXPECT_EQ(offer.header(), header);
  EXPECT_EQ(accept(std::move(offer), size_).wait().header, header);
  EXPECT_THAT(sent.wait(), Succeeded());
}

TEST_P(Header, IsOnASubscriptionsMessage) {
  const Inbox<Message> messages;
  receiver_.subscribe(tag, {}, messages);
  const Completions sent;
  const Bytes record = pattern(size_);
  ASSERT_EQ(sender_.send_copy(to_, tag, record, sent, {.header = header}), ErrorCode::ok);
  EXPECT_EQ(messages.next().header(), header);
  EXPECT_THAT(sent.next(), Succeeded());
}

}  // namespace
}  // namespace landfall::test
