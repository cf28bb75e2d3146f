#include <thread>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

using Drain = OnEveryRoute;
INSTANTIATE_TEST_SUITE_P(, Drain, every_route(), name_of_route);

TEST_P(Drain, WaitsForEarlierSendsAndReceivesOnly) {
  sender_.subscribe(tag + 9, {}, Inbox<Message>());
  EXPECT_THAT(drain(sender_), Succeeded());
  const auto sent = send_one();
  const auto received = receive(sender_.channel(1), to_, tag, 0);
  const Completions drained;
  sender_.drain(drained);
  const auto later = send_one(0, tag + 1);
  EXPECT_TRUE(receive_one().holds(size_));
  EXPECT_TRUE(drained.stays_empty());
  const auto answer = send(receiver_.channel(1), from_, tag, {});
  EXPECT_THAT(drained.next(), Succeeded());
  EXPECT_FALSE(sent.stays_pending({}) || received.stays_pending({}));
}

TEST_P(Drain, CarriesTheFirstErrorThatNoCallbackHeard) {
  const auto heard = send_one(0, tag + 1);
  sender_.cancel(heard.id());
  EXPECT_THAT(drain(sender_), Succeeded());

  const Bytes record = pattern(size_);
  ASSERT_EQ(sender_.send_copy(to_, tag, record), ErrorCode::ok);
  const auto received = receive(receiver_, from_, tag, 1);
  EXPECT_THAT(drain(sender_), FailedWith(ErrorCode::too_large));
  EXPECT_THAT(drain(sender_), Succeeded());

  sender_.send(99, tag, {}, {});
  sender_.cancel(sender_.receive(to_, tag + 2, {}, {}));
  EXPECT_THAT(drain(sender_), FailedWith(ErrorCode::invalid_argument));
}

using Close = OnEveryRoute;
INSTANTIATE_TEST_SUITE_P(, Close, every_route(), name_of_route);

TEST_P(Close, ReturnsWithEveryCompletionQueued) {
  const auto sent = send_one();
  const auto received = receive(sender_, to_, tag + 1, size_);
  const Completions drained;
  sender_.drain(drained);
  sender_.close();
  const Inbox<bool> behind_them;
  nodes_.pool(from_).submit([behind_them] { behind_them(true); });
  behind_them.next();
  EXPECT_FALSE(sent.stays_pending({}) || received.stays_pending({}) || drained.stays_empty({}));
  EXPECT_THAT(sent.wait(), FailedWith(ErrorCode::closed));
  EXPECT_THAT(received.wait(), FailedWith(ErrorCode::closed));
}

TEST_P(Close, ASendThatItFailedAsUndeliveredNeverArrives) {
  const auto sent = send_one();
  let_it_arrive();
  sender_.close();
  const auto received = receive_one();
  EXPECT_FALSE(sent.wait().ok());
  EXPECT_FALSE(received.wait().ok() && sent.wait().delivery != Delivery::unknown);
}

TEST_P(Close, StillDeliversTheLastConfirmation) {
  const auto sent = send_one();
  EXPECT_TRUE(receive_one().holds(size_));
  receiver_.close();
  EXPECT_THAT(sent.wait(), Succeeded());
}

TEST_P(Close, MayBeCalledFromACallback) {
  const Inbox<bool> closed;
  const auto pending = receive_one(tag + 1);
  receiver_.receive(from_, tag, {}, [&](const Completion&) {
    receiver_.close();
    closed(true);
  });
  const auto sent = send(sender_, to_, tag, {});
  EXPECT_TRUE(closed.next());
  EXPECT_THAT(pending.wait(), FailedWith(ErrorCode::closed));
}

TEST_P(Close, RacingWithPostsCompletesEachOnceAndTruthfully) {
  std::vector<std::pair<Transfer, Transfer>> pairs;
  {
    std::vector<std::jthread> closers;
    for (std::size_t i = 0; i < 60; ++i) {
      pairs.emplace_back(send_one(i), receive_one());
      if (i == 30 || i == 31) closers.emplace_back([this] { sender_.close(); });
    }
  }
  for (std::size_t i = 0; i < pairs.size(); ++i) {
    const auto& [sent, received] = pairs[i];
    if (sent.wait().ok() || received.wait().ok()) {
      EXPECT_TRUE(received.holds(size_, i));
      EXPECT_NE(sent.wait().delivery, Delivery::not_delivered) << i;
    }
  }
}

TEST_P(Close, DestroyingANodeClosesItAndItsChannelsStayUsable) {
  const Channel survivor = sender_.channel(3);
  const auto sent = send_one();
  const auto received = receive(survivor, to_, tag, size_);
  nodes_.destroy(from_);
  EXPECT_THAT(sent.wait(), FailedWith(ErrorCode::closed));
  EXPECT_THAT(received.wait(), FailedWith(ErrorCode::closed));
  EXPECT_THAT(send(survivor, to_, tag, {}).wait(), UndeliveredWith(ErrorCode::closed));
}

using Revoke = OnEveryRoute;
INSTANTIATE_TEST_SUITE_P(, Revoke, every_route(), name_of_route);

TEST_P(Revoke, ChannelsAreSeparateTagSpaces) {
  const std::array<ChannelId, 3> ids{0, 1, 0xffff'fffe};
  std::vector<Transfer> sends;
  sends.reserve(ids.size());
  for (const ChannelId id : ids) {
    sends.push_back(send(sender_.channel(id), to_, tag, pattern(size_, id)));
  }
  for (const ChannelId id : {ids[2], ids[0], ids[1]}) {
    EXPECT_TRUE(receive(receiver_.channel(id), from_, tag, size_).holds(size_, id));
  }
}

TEST_P(Revoke, FailsPresentAndFutureOperationsOfItsChannelAlone) {
  const Channel sending = sender_.channel(1);
  const Channel receiving = receiver_.channel(1);
  std::vector doomed{send(sending, to_, tag, pattern(size_)),
                     receive(receiving, from_, tag + 1, size_),
                     receive(receiving, Sources::any(), tag + 2, size_)};
  const auto spared = send_one();
  let_it_arrive();
  sending.revoke("rolling {back} to %s");
  doomed[1].wait();
  doomed.push_back(receive(receiving, from_, tag, size_));
  doomed.push_back(send(sending, to_, tag, pattern(size_)));
  for (const auto& each : doomed) {
    EXPECT_THAT(each.wait(), FailedWith(ErrorCode::revoked));
    EXPECT_THAT(each.wait().error.message, HasSubstr("rolling {back} to %s"));
  }
  EXPECT_TRUE(receive_one().holds(size_));
  EXPECT_EQ(inspect(receiver_).early_bytes, 0U);
}

TEST_P(Revoke, RacingWithTransfersReportsNoFalseOutcome) {
  for (ChannelId id = 1; id <= 20; ++id) {
    std::vector<std::pair<Transfer, Transfer>> pairs;
    for (std::size_t i = 0; i < 6; ++i) {
      pairs.emplace_back(send(sender_.channel(id), to_, tag, pattern(size_, i)),
                         receive(receiver_.channel(id), from_, tag, size_));
      if (i == id % 6) (id % 2 == 0 ? sender_ : receiver_).channel(id).revoke("racing");
    }
    for (std::size_t i = 0; i < pairs.size(); ++i) {
      const auto& [sent, received] = pairs[i];
      if (!sent.wait().ok() && !received.wait().ok()) continue;
      ASSERT_TRUE(received.holds(size_, i));
      ASSERT_NE(sent.wait().delivery, Delivery::not_delivered);
    }
  }
}

TEST(RevokeInALargerJob, ReachesRanksNeverContactedWithItsReasonCutShort) {
  constexpr Rank ranks = 24;
  Nodes nodes(ranks);
  std::vector<Transfer> receives;
  for (Rank rank = 0; rank < ranks; ++rank) {
    receives.push_back(receive(nodes[rank].channel(1), rank, tag, 0));
  }
  nodes[5].channel(1).revoke(std::string(256, 'x') + std::string(100'000, 'y'));
  for (const auto& received : receives) {
    EXPECT_THAT(received.wait(), FailedWith(ErrorCode::revoked));
    EXPECT_THAT(received.wait().error.message,
                AllOf(HasSubstr(std::string(256, 'x')), Not(HasSubstr("xy"))));
  }
}

TEST(Barrier, WaitsForTheLastRankEachTime) {
  for (const Rank ranks : {2U, 5U, 13U}) {
    Nodes nodes(ranks);
    const Completions passed;
    for (const Rank last : {Rank{0}, ranks - 1}) {
      for (Rank rank = 0; rank < ranks; ++rank) {
        if (rank != last) nodes[rank].barrier(passed);
      }
      EXPECT_TRUE(passed.stays_empty());
      nodes[last].barrier(passed);
      for (Rank rank = 0; rank < ranks; ++rank) EXPECT_THAT(passed.next(), Succeeded());
    }
  }
}

TEST(Barrier, FailsEverywhereWhenARankLeavesInstead) {
  Nodes nodes(5);
  const Completions passed;
  for (Rank rank = 0; rank < 4; ++rank) nodes[rank].barrier(passed);
  nodes[4].close();
  for (Rank rank = 0; rank < 4; ++rank) EXPECT_FALSE(passed.next().ok());
}

/// Posts a tile whose callback overwrites it at once, as a program that reuses its memory would.
Transfer reused_at_once(const Channel& channel, Rank peer, bool sends, std::size_t size) {
  return {pattern(size, sends ? 1 : 0), [&](Bytes& bytes, Callback callback) {
            Callback reuse = [&bytes, sends,
                              callback = std::move(callback)](Completion done) mutable {
              EXPECT_TRUE(sends || !done.ok() || is_pattern(bytes, 1));
              fill_pattern(bytes, 2);
              callback(std::move(done));
            };
            return sends ? channel.send(peer, tag, bytes, std::move(reuse))
                         : channel.receive(peer, tag, bytes, std::move(reuse));
          }};
}

TEST(InterruptedTile, IsNeverTouchedAfterItsCompletion) {
  constexpr std::size_t size = 16 * mib;
  for (int round = 0; round < 12; ++round) {
    Nodes nodes(2);
    const auto sent = reused_at_once(nodes[0], 1, true, size);
    const auto received = reused_at_once(nodes[1], 0, false, size);
    std::this_thread::sleep_for(std::chrono::microseconds(400 * round));
    if (round % 4 < 2) {
      nodes[round % 2].revoke("mid-tile");
    } else {
      nodes[round % 2].close();
    }
    EXPECT_TRUE(received.wait().ok() || !sent.wait().ok());
    sent.wait();
    nodes[0].close();
    nodes[1].close();
    EXPECT_TRUE(is_pattern(received.buffer(), 2));
  }
}

}  // namespace
}  // namespace landfall::test
