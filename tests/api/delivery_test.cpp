#include <algorithm>
#include <array>
#include <future>
#include <limits>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

using testing::AllOf;
using testing::Each;
using testing::HasSubstr;

using Sending = OnEveryRoute;
INSTANTIATE_TEST_SUITE_P(, Sending, every_route(), name_of_route);

TEST_P(Sending, BothCompletionsDescribeTheMessage) {
  const auto before = Clock::now();
  const auto received = receive(receiver_, from_, tag, size_ + 100);
  const auto sent = send_one();
  EXPECT_TRUE(received.holds(size_));
  EXPECT_THAT(std::span(received.buffer()).last(100), Each(std::byte{0}));
  for (const auto& [done, peer] : {std::pair(sent.wait(), to_), {received.wait(), from_}}) {
    EXPECT_THAT(done, Succeeded());
    EXPECT_EQ(std::tuple(done.peer, done.tag, done.size), std::tuple(peer, tag, size_));
    EXPECT_GE(done.ready_at, before);
    EXPECT_LE(done.ready_at, Clock::now());
  }
}

TEST_P(Sending, ASendWaitsForItsReceive) {
  const auto sent = send_one();
  let_it_arrive();
  EXPECT_TRUE(sent.stays_pending());
  const auto received = receive_one();
  EXPECT_THAT(sent.wait(), Succeeded());
  EXPECT_TRUE(is_pattern(received.buffer()));
  EXPECT_LE(received.wait().ready_at, sent.wait().ready_at);
}

TEST_P(Sending, AllSixtyFourBitsOfATagCount) {
  const std::array<Tag, 4> tags{0, Tag{1} << 32, Tag{1} << 63, std::numeric_limits<Tag>::max()};
  std::vector<Transfer> sends;
  sends.reserve(tags.size());
  for (const Tag each : tags) sends.push_back(send_one(each, each));
  let_it_arrive();
  for (const Tag each : {tags[3], tags[1], tags[2], tags[0]}) {
    EXPECT_TRUE(receive_one(each).holds(size_, each));
  }
  for (const auto& sent : sends) EXPECT_THAT(sent.wait(), Succeeded());
}

TEST_P(Sending, AnEmptyMessageIsAMessage) {
  const auto first = send(sender_, to_, tag, {});
  const auto second = send(sender_, to_, tag, {});
  EXPECT_TRUE(receive(receiver_, from_, tag, 0).holds(0));
  EXPECT_TRUE(receive_one().holds(0));
  EXPECT_THAT(first.wait(), Succeeded());
  EXPECT_THAT(second.wait(), Succeeded());
}

TEST_P(Sending, AMessageTooLargeFailsBothEndsAndWritesNothing) {
  for (const bool early : {false, true}) {
    std::optional<Transfer> sent;
    if (early) sent = send_one();
    let_it_arrive();
    const auto received = receive(receiver_, from_, tag, size_ - 1);
    if (!early) sent = send_one();
    for (const Completion& done : {sent->wait(), received.wait()}) {
      EXPECT_THAT(done, UndeliveredWith(ErrorCode::too_large));
      EXPECT_THAT(done.error.message,
                  AllOf(HasSubstr(std::to_string(size_)), HasSubstr(std::to_string(size_ - 1))));
    }
    EXPECT_EQ(received.buffer(), Bytes(size_ - 1));
  }
}

TEST_P(Sending, AMessageTooSmallForAnExactReceiveFailsBothEndsAndWritesNothing) {
  for (const bool early : {false, true}) {
    std::optional<Transfer> sent;
    if (early) sent = send_one();
    let_it_arrive();
    const auto received = receive(receiver_, from_, tag, size_ + 1, {.exact_size = true});
    if (!early) sent = send_one();
    for (const Completion& done : {sent->wait(), received.wait()}) {
      EXPECT_THAT(done, UndeliveredWith(ErrorCode::invalid_argument));
      EXPECT_THAT(done.error.message,
                  AllOf(HasSubstr(std::to_string(size_)), HasSubstr(std::to_string(size_ + 1))));
    }
    EXPECT_EQ(received.buffer(), Bytes(size_ + 1));
  }
  const auto sent = send_one();
  EXPECT_TRUE(receive(receiver_, from_, tag, size_, {.exact_size = true}).holds(size_));
  EXPECT_THAT(sent.wait(), Succeeded());
}

TEST_P(Sending, AMessageTooLargeUsesUpOnlyItsOwnReceive) {
  const std::array sends{send_one(1), send_one(2), send_one(3)};
  const std::array receives{receive_one(), receive(receiver_, from_, tag, 1), receive_one()};
  EXPECT_TRUE(receives[0].holds(size_, 1));
  EXPECT_THAT(receives[1].wait(), FailedWith(ErrorCode::too_large));
  EXPECT_TRUE(receives[2].holds(size_, 3));
  EXPECT_THAT(sends[0].wait(), Succeeded());
  EXPECT_THAT(sends[1].wait(), FailedWith(ErrorCode::too_large));
  EXPECT_THAT(sends[2].wait(), Succeeded());
}

/// Cuts `bytes` into pieces of the given lengths in turn, and then the rest.
template <typename Buffer>
std::vector<Buffer> pieces_of(std::span<std::byte> bytes, const std::vector<std::size_t>& lengths) {
  std::vector<Buffer> pieces;
  for (const std::size_t length : lengths) {
    pieces.emplace_back(bytes.first(length));
    bytes = bytes.subspan(length);
  }
  pieces.emplace_back(bytes);
  return pieces;
}

class Pieces : public OnEveryRoute {
 protected:
  // The lists are temporaries on purpose: the library must copy them.
  Transfer gather(const std::vector<std::size_t>& lengths) {
    return {pattern(size_), [&](Bytes& bytes, Callback done) {
              return sender_.send_gather(to_, tag, pieces_of<ConstBuffer>(bytes, lengths),
                                         std::move(done));
            }};
  }
  Transfer scatter(std::size_t capacity, const std::vector<std::size_t>& lengths) {
    return {Bytes(capacity), [&](Bytes& bytes, Callback done) {
              return receiver_.receive_scatter(from_, tag, pieces_of<MutableBuffer>(bytes, lengths),
                                               std::move(done));
            }};
  }
};
INSTANTIATE_TEST_SUITE_P(, Pieces, every_route(), name_of_route);

TEST_P(Pieces, MayBeCutDifferentlyOnEachEnd) {
  const auto sent = gather({0, 16, 0, size_ / 2, 1});
  EXPECT_TRUE(scatter(size_ + 9, {7, 0, size_ / 3, 0}).holds(size_));
  EXPECT_THAT(sent.wait(), Succeeded());
}

TEST_P(Pieces, MayOutnumberWhatOneSystemCallTakes) {
  const std::vector<std::size_t> lengths(3'000, size_ / 3'000);
  const auto received = scatter(size_, lengths);
  EXPECT_THAT(gather(lengths).wait(), Succeeded());
  EXPECT_TRUE(received.holds(size_));
}

TEST_P(Pieces, AreFilledInListOrder) {
  const auto sent = send_one();
  const Transfer received(Bytes(size_), [&](std::span<std::byte> bytes, Callback done) {
    const std::array<MutableBuffer, 2> swapped{bytes.last(10), bytes.first(size_ - 10)};
    return receiver_.receive_scatter(from_, tag, swapped, std::move(done));
  });
  ASSERT_THAT(received.wait(), Succeeded());
  Bytes& bytes = received.buffer();
  std::rotate(bytes.begin(), bytes.end() - 10, bytes.end());
  EXPECT_TRUE(received.holds(size_));
}

TEST_P(Pieces, ThatAddUpToTooLittleStayUntouched) {
  const auto received = scatter(size_ - 1, {5, 5});
  EXPECT_THAT(gather({3}).wait(), UndeliveredWith(ErrorCode::too_large));
  EXPECT_THAT(received.wait(), FailedWith(ErrorCode::too_large));
  EXPECT_EQ(received.buffer(), Bytes(size_ - 1));
}

TEST_P(Pieces, NoneAtAllMakeAnEmptyMessage) {
  const Completions done;
  sender_.send_gather(to_, tag, {}, done);
  receiver_.receive_scatter(from_, tag, {}, done);
  EXPECT_THAT(done.next(), Succeeded());
  EXPECT_THAT(done.next(), Succeeded());
}

TEST(Confirmation, DoesNotWaitForTheReceiversWorkers) {
  Nodes nodes(2);
  std::promise<void> release;
  nodes.pool(1).submit([held = release.get_future()] { held.wait(); });
  for (const std::size_t size : {eager_size, pulled_size}) {
    const auto received = receive(nodes[1], 0, tag, size);
    EXPECT_THAT(send(nodes[0], 1, tag, pattern(size)).wait(), Succeeded());
    EXPECT_TRUE(is_pattern(received.buffer()));
  }
}

TEST(Sizes, AroundEveryPowerOfTwoArriveWhole) {
  for (const std::uint32_t eager_bytes : {0U, Options{}.eager_bytes, 64U << 10}) {
    Nodes nodes(2, [&](Options& options) { options.eager_bytes = eager_bytes; });
    for (std::size_t power = 1; power <= 8 * mib; power *= 2) {
      for (const std::size_t size : {power - 1, power, power + 1}) {
        const auto sent = send(nodes[0], 1, tag, pattern(size, size));
        ASSERT_TRUE(receive(nodes[1], 0, tag, size).holds(size, size));
        ASSERT_THAT(sent.wait(), Succeeded());
      }
    }
  }
}

/// What the receiver holds of early messages shows whether they came with their payloads.
TEST(MidSizedMessages, GoAtOnceUntilTheyOutrunTheirShare) {
  constexpr std::size_t size = 100 * kib;
  constexpr Tag last = 1'000;
  Nodes nodes(2);
  const auto held_after_sending = [&](Tag count) {
    std::vector<Transfer> sends;
    for (Tag i = 0; i < count; ++i) sends.push_back(send(nodes[0], 1, i, pattern(size, i)));
    sends.push_back(send(nodes[0], 1, last, pattern(1)));
    EXPECT_TRUE(receive(nodes[1], 0, last, 1).holds(1));
    const std::uint64_t held = inspect(nodes[1]).early_bytes / size;
    for (Tag i = 0; i < count; ++i) EXPECT_TRUE(receive(nodes[1], 0, i, size).holds(size, i));
    for (const Transfer& sent : sends) EXPECT_THAT(sent.wait(), Succeeded());
    return held;
  };
  EXPECT_EQ(held_after_sending(1), 1U);
  // An invited sender has 1 MiB, and the first 8 KiB of each message are free.
  EXPECT_EQ(held_after_sending(40), mib / (size - 8 * kib));
  EXPECT_EQ(held_after_sending(1), 1U);
}

TEST(Identity, ANodeAndItsChannelsKnowTheirPlace) {
  Nodes nodes(3);
  const Channel channel = nodes[2].channel(5);
  EXPECT_EQ(std::tuple(nodes[2].rank(), nodes[2].size(), nodes[2].id()), std::tuple(2U, 3U, 0U));
  EXPECT_EQ(std::tuple(channel.rank(), channel.size(), channel.id()), std::tuple(2U, 3U, 5U));
  EXPECT_EQ(nodes[2].generation(), 0U);
  EXPECT_EQ(&channel.ready_queue(), &nodes.pool(2));
}

TEST(Identity, DefaultOptionsMakeAJobOfOne) {
  ThreadPool pool(1, WorkerClass::normal);
  Node joined = Node::join({}, pool);
  const auto sent = send(joined, 0, tag, pattern(10));
  const Node moved = std::move(joined);
  EXPECT_TRUE(receive(moved, Sources::any(), tag, 10).holds(10));
  EXPECT_THAT(sent.wait(), Succeeded());
  EXPECT_THAT(barrier(moved), Succeeded());
}

}  // namespace
}  // namespace landfall::test
