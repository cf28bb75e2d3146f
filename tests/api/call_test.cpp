#include "landfall/call.hpp"

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

class Call : public OnEveryRoute {
 protected:
  Call() { receiver_.subscribe(tag, {}, requests_); }

  Inbox<Message> requests_;
};
INSTANTIATE_TEST_SUITE_P(, Call, every_route(), name_of_route);

TEST_P(Call, GetsItsOwnReplyInAnyOrder) {
  const Bytes request = pattern(size_);
  std::array<Bytes, 2> answers{Bytes(100), Bytes(100)};
  const std::array<Completions, 2> done;
  call(sender_, to_, tag, request, answers[0], done[0]);
  const Message first = requests_.next();
  call(sender_, to_, tag, request, answers[1], done[1]);
  const Message second = requests_.next();
  EXPECT_TRUE(is_pattern(second.bytes(), 0));

  const Bytes later = pattern(100, 2);
  ASSERT_EQ(reply(receiver_, second, later), ErrorCode::ok);
  EXPECT_THAT(done[1].next(), Succeeded());
  EXPECT_EQ(answers[1], later);
  EXPECT_TRUE(done[0].stays_empty());
  const Bytes earlier = pattern(60, 1);
  ASSERT_EQ(reply(receiver_, first, earlier), ErrorCode::ok);
  EXPECT_EQ(done[0].next().size, 60U);
  EXPECT_TRUE(is_pattern(std::span(answers[0]).first(60), 1));
}

TEST_P(Call, FailsWithItsRequest) {
  receiver_.on_offer({tag + 1, tag + 1}, [](Offer offer) { offer.reject(); });
  const Bytes request = pattern(size_);
  Bytes answer(100);
  const Completions done;
  call(sender_, to_, tag + 1, request, answer, done);
  EXPECT_EQ(done.next().error.code, ErrorCode::rejected);
  EXPECT_TRUE(done.stays_empty());
}

TEST_P(Call, FailsWithAReplyThatIsTooLarge) {
  Bytes answer(10);
  const Completions done;
  call(sender_, to_, tag, {}, answer, done);
  const Bytes large = pattern(11);
  ASSERT_EQ(reply(receiver_, requests_.next(), large), ErrorCode::ok);
  EXPECT_EQ(done.next().error.code, ErrorCode::too_large);
}

}  // namespace
}  // namespace landfall::test
