// A post that is refused through its callback keeps its place on its tag.

#include <sys/mman.h>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

constexpr std::size_t size = 100;

class Refusal : public testing::Test {
 protected:
  using Post = std::function<void(Callback)>;

  /// The refusal is heard before the next post, and before the other end has posted anything.
  void expect_no_shift_after_send(const Post& refused) {
    const Transfer first = send(sender_, 1, tag, pattern(size, 1));
    EXPECT_THAT(block_on(refused), UndeliveredWith(ErrorCode::invalid_argument));
    const Transfer third = send(sender_, 1, tag, pattern(size, 3));
    EXPECT_TRUE(receive(receiver_, 0, tag, size).holds(size, 1));
    ASSERT_THAT(receive(receiver_, 0, tag, size).wait(), FailedWith(ErrorCode::invalid_argument));
    EXPECT_TRUE(receive(receiver_, 0, tag, size).holds(size, 3));
    EXPECT_THAT(drain(sender_), Succeeded());
  }

  void expect_no_shift_after_receive(std::size_t bytes, const Post& refused) {
    const Transfer first = receive(receiver_, 0, tag, bytes);
    EXPECT_THAT(block_on(refused), FailedWith(ErrorCode::invalid_argument));
    const Transfer third = receive(receiver_, 0, tag, bytes);
    EXPECT_THAT(send(sender_, 1, tag, pattern(bytes, 1)).wait(), Succeeded());
    ASSERT_THAT(send(sender_, 1, tag, pattern(bytes, 2)).wait(),
                UndeliveredWith(ErrorCode::invalid_argument));
    EXPECT_THAT(send(sender_, 1, tag, pattern(bytes, 3)).wait(), Succeeded());
    EXPECT_TRUE(first.holds(bytes, 1));
    EXPECT_TRUE(third.holds(bytes, 3));
    EXPECT_THAT(drain(receiver_), Succeeded());
  }

  Nodes nodes_{2};
  Node& sender_ = nodes_[0];
  Node& receiver_ = nodes_[1];
};

TEST_F(Refusal, OfASendForItsBufferFailsItsReceive) {
  const std::byte one{};
  for (const ConstBuffer bad :
       {ConstBuffer(nullptr, size), ConstBuffer(&one, max_message_bytes + 1)}) {
    expect_no_shift_after_send([&](Callback done) { sender_.send(1, tag, bad, std::move(done)); });
    expect_no_shift_after_send([&](Callback done) {
      sender_.supply_buffer(sender_.send(1, tag, {}, std::move(done), {.buffer_follows = true}),
                            {&bad, 1});
    });
  }
}

TEST_F(Refusal, OfACopyThatCannotBeReadFailsItsReceive) {
  void* const page = mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (const ConstBuffer bad : {ConstBuffer(nullptr, size), ConstBuffer(page, size)}) {
    expect_no_shift_after_send([&](Callback done) {
      EXPECT_EQ(sender_.send_copy(1, tag, bad, std::move(done)), ErrorCode::ok);
    });
  }
  munmap(page, size);
}

TEST_F(Refusal, OfAReceiveFailsItsSend) {
  const MutableBuffer null(nullptr, size);
  for (const std::size_t bytes : {std::size_t{0}, size, 40 * kib, mib}) {
    for (const Sources& sources : {Sources(0), Sources::any(), Sources::of({0, 99})}) {
      expect_no_shift_after_receive(
          bytes, [&](Callback done) { receiver_.receive(sources, tag, null, std::move(done)); });
    }
    expect_no_shift_after_receive(bytes, [&](Callback done) {
      receiver_.supply_buffer(
          receiver_.receive(0, tag, {}, std::move(done), {.buffer_follows = true}), {&null, 1});
    });
  }
}

TEST_F(Refusal, OfASendReachesNoHandler) {
  const Inbox<Message> messages;
  const Inbox<Offer> offers;
  receiver_.subscribe(tag, {.messages = 1}, messages);
  receiver_.on_offer({tag + 1, tag + 1}, offers);
  const Completions refused;
  for (const Tag each : {tag, tag + 1}) sender_.send(1, each, {nullptr, 1}, refused);
  const std::array sent{send(sender_, 1, tag, pattern(size)),
                        send(sender_, 1, tag + 1, pattern(size))};
  EXPECT_EQ(messages.next().bytes().size(), size);
  EXPECT_TRUE(accept(offers.next(), size).holds(size));
}

TEST_F(Refusal, OfASendFailsAReceiveWhoseBufferFollows) {
  const Transfer late = receive(receiver_, 0, tag, size, {.buffer_follows = true});
  sender_.send(1, tag, {nullptr, size}, Completions());
  ASSERT_TRUE(eventually([&] { return inspect(receiver_).early_bytes > 0; }));
  const MutableBuffer buffer(late.buffer());
  receiver_.supply_buffer(late.id(), {&buffer, 1});
  EXPECT_THAT(late.wait(), FailedWith(ErrorCode::invalid_argument));
}

TEST_F(Refusal, OfASuppliedBufferKeepsItsPlaceThroughACancel) {
  const MutableBuffer null(nullptr, size);
  expect_no_shift_after_receive(size, [&](Callback done) {
    const OperationId id = receiver_.receive(0, tag, {}, std::move(done), {.buffer_follows = true});
    receiver_.supply_buffer(id, {&null, 1});
    receiver_.cancel(id);
  });
}

TEST_F(Refusal, OfASuppliedBufferRevokesNothingAtTheClose) {
  const ConstBuffer null(nullptr, size);
  const Transfer sent =
      send(sender_.channel(1), 1, tag, {}, {.revoke_on_close = true, .buffer_follows = true});
  sender_.supply_buffer(sent.id(), {&null, 1});
  EXPECT_THAT(sent.wait(), FailedWith(ErrorCode::invalid_argument));
  const Transfer other = receive(receiver_.channel(1), 0, tag + 1, size);
  sender_.close();
  EXPECT_THAT(other.wait(), FailedWith(ErrorCode::peer_left));
}

}  // namespace
}  // namespace landfall::test
