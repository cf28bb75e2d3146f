// Posts at the limit on pending operations.

#include "protocol/base/operation.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

using protocol::Operation;

constexpr Tag tag = 7;
constexpr std::size_t size = 100;

/// Takes all but `spared` of the process's operations, as pending posts would.
class FullProcess {
 public:
  explicit FullProcess(std::size_t spared = 0) {
    while (Operation* const operation = Operation::allocate(Operation::Kind::send))
      taken_.push_back(operation);
    for (; spared > 0; --spared, taken_.pop_back()) taken_.back()->recycle();
  }
  FullProcess(const FullProcess&) = delete;
  ~FullProcess() { std::ranges::for_each(taken_, &Operation::recycle); }

 private:
  std::vector<Operation*> taken_;
};

class AtTheLimit : public testing::Test {
 protected:
  void SetUp() override {
#ifdef __SANITIZE_THREAD__
    GTEST_SKIP() << "the sanitizer would need several GiB";
#endif
  }

  Nodes nodes_{2};
  Node& sender_ = nodes_[0];
  Node& receiver_ = nodes_[1];
};

TEST_F(AtTheLimit, ARefusedSendNamesItsPeerAndNoOtherTakesItsPlace) {
  const Transfer first_receive = receive(receiver_, 0, tag, size);
  {
    const FullProcess full;
    const Completion refused = send(sender_, 1, tag, pattern(1)).wait();
    EXPECT_THAT(refused, UndeliveredWith(ErrorCode::no_room));
    EXPECT_EQ(std::pair(refused.peer, refused.tag), std::pair(Rank{1}, tag));
    EXPECT_THAT(refused.error.message, testing::HasSubstr("send to rank 1, tag 7"));
  }
  EXPECT_THAT(send(sender_, 1, tag, pattern(size)).wait(), UndeliveredWith(ErrorCode::revoked));
  EXPECT_THAT(first_receive.wait().error.message, testing::HasSubstr("order on tag 7"));
}

TEST_F(AtTheLimit, ARefusedReceiveLeavesItsMessageToNoOther) {
  {
    const FullProcess full;
    EXPECT_THAT(receive(receiver_, Sources::any(), tag, 1).wait(), FailedWith(ErrorCode::no_room));
  }
  const Transfer first_send = send(sender_, 1, tag, pattern(1));
  EXPECT_THAT(receive(receiver_, 0, tag, size).wait(), FailedWith(ErrorCode::revoked));
  EXPECT_THAT(first_send.wait(), FailedWith(ErrorCode::revoked));
}

TEST_F(AtTheLimit, APostThatOnlyResemblesTheRefusedOneIsNoRepeat) {
  const std::array blocks{pattern(size), pattern(size, 1), pattern(size, 2)};
  const auto post_both = [&](const Bytes& block, ErrorCode code) {
    const Completions done;
    sender_.send_gather(1, tag, std::array<ConstBuffer, 2>{blocks[0], block}, done);
    sender_.channel(1).send(1, tag, {}, done, {.buffer_follows = true});
    for (int post = 0; post < 2; ++post) EXPECT_THAT(done.next(), FailedWith(code));
  };
  {
    const FullProcess full;
    post_both(blocks[1], ErrorCode::no_room);
  }
  post_both(blocks[2], ErrorCode::revoked);
}

TEST_F(AtTheLimit, ARefusedPostMayBeMadeAgain) {
  const Bytes record = pattern(size);
  Bytes buffer(size);
  const Completions done;
  const auto post_both = [&](auto outcome) {
    sender_.send(1, tag, record, done);
    receiver_.receive(0, tag, buffer, done);
    for (int end = 0; end < 2; ++end) EXPECT_THAT(done.next(), outcome);
  };
  {
    const FullProcess full;
    for (int attempt = 0; attempt < 3; ++attempt) post_both(FailedWith(ErrorCode::no_room));
  }
  post_both(Succeeded());
  EXPECT_EQ(buffer, record);
  const Transfer next = send(sender_, 1, tag, pattern(size, 2));
  EXPECT_TRUE(receive(receiver_, 0, tag, size).holds(size, 2));
}

TEST_F(AtTheLimit, PostsThatFollowAnUnheardRefusalAreRefusedAndEarlierOnesGoOn) {
  const std::array records{pattern(size, 1), pattern(size, 2)};
  const Transfer earlier = send(sender_, 1, tag, pattern(size));
  const Inbox<bool> may_hear;
  nodes_.pool(0).submit([may_hear] { may_hear.next(); });
  const Completions done;
  {
    const FullProcess full;
    sender_.send(1, tag, records[0], done);
  }
  sender_.send(1, tag, records[1], done);
  may_hear(true);
  for (int post = 0; post < 2; ++post)
    ASSERT_THAT(done.next(), UndeliveredWith(ErrorCode::no_room));
  EXPECT_TRUE(receive(receiver_, 0, tag, size).holds(size));
  EXPECT_THAT(earlier.wait(), Succeeded());
  sender_.send(1, tag, records[1], done);
  EXPECT_THAT(done.next(), UndeliveredWith(ErrorCode::revoked));
}

TEST_F(AtTheLimit, RefusedPostsEndWithAnEarlierOneThatIsCancelled) {
  for (const bool is_send : {true, false}) {
    const auto post = [&] {
      return is_send ? send(sender_, 1, tag, pattern(1)) : receive(receiver_, 0, tag, 1);
    };
    const Transfer earlier = post();
    {
      const FullProcess full;
      EXPECT_THAT(post().wait(), FailedWith(ErrorCode::no_room));
    }
    (is_send ? sender_ : receiver_).cancel(earlier.id());
    EXPECT_THAT(earlier.wait(), FailedWith(ErrorCode::cancelled));
    const Transfer next = send(sender_, 1, tag, pattern(size));
    EXPECT_TRUE(receive(receiver_, 0, tag, size).holds(size));
    EXPECT_THAT(next.wait(), Succeeded());
  }
}

TEST_F(AtTheLimit, ARefusedReceiveOutlivesTheCancelOfOneFromAnotherRank) {
  const Transfer other = receive(receiver_, 1, tag, 1);
  {
    const FullProcess full;
    EXPECT_THAT(receive(receiver_, 0, tag, 1).wait(), FailedWith(ErrorCode::no_room));
  }
  receiver_.cancel(other.id());
  EXPECT_THAT(other.wait(), FailedWith(ErrorCode::cancelled));
  EXPECT_THAT(receive(receiver_, 0, tag, size).wait(), FailedWith(ErrorCode::revoked));
}

TEST_F(AtTheLimit, RefusedReceivesFromDifferentRanksMayEachBeMadeAgain) {
  std::array buffers{Bytes(size), Bytes(size)};
  const Completions done;
  const auto refuse_both = [&] {
    const FullProcess full;
    for (const Rank source : {0, 1}) receiver_.receive(source, tag, buffers[source], done);
    for (int post = 0; post < 2; ++post) EXPECT_THAT(done.next(), FailedWith(ErrorCode::no_room));
  };
  refuse_both();
  for (const Rank source : {1, 0}) {
    receiver_.receive(source, tag, buffers[source], done);
    EXPECT_THAT(send(nodes_[source], 1, tag, pattern(size, source)).wait(), Succeeded());
    EXPECT_THAT(done.next(), Succeeded());
    EXPECT_EQ(buffers[source], pattern(size, source));
  }
  refuse_both();
  EXPECT_THAT(receive(receiver_, Sources::any(), tag, size).wait(), FailedWith(ErrorCode::revoked));
}

TEST_F(AtTheLimit, OnRoomWaitsForAnOperationToEnd) {
  const Inbox<bool> room;
  {
    const FullProcess full;
    EXPECT_EQ(sender_.send_copy(1, tag, {}), ErrorCode::no_room);
    sender_.on_room([room] { room(true); });
    EXPECT_TRUE(room.stays_empty());
  }
  EXPECT_TRUE(room.next());
}

TEST_F(AtTheLimit, NeitherHeldMessagesNorTheStepsOfACollectiveCount) {
  constexpr std::size_t spared = 10;
  const FullProcess full(spared);
  const Inbox<Message> held;
  receiver_.subscribe(tag, {}, held);
  for (std::size_t i = 0; i < 2 * spared; ++i)
    ASSERT_THAT(send(sender_, 1, tag, {}).wait(), Succeeded());

  const Completions done;
  constexpr Tag multicasts = spared / 2 - 1;
  for (Tag each = 0; each < multicasts; ++each) sender_.collectives().multicast(1, each, {}, done);
  for (Tag each = 0; each < multicasts; ++each)
    receiver_.collectives().receive_multicast(0, 1, each, {}, done);
  for (Tag each = 0; each < 2 * multicasts; ++each) EXPECT_THAT(done.next(), Succeeded());
}

}  // namespace
}  // namespace landfall::test
