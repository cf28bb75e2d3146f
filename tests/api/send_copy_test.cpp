#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

using CopyOnRoute = OnEveryRoute;
INSTANTIATE_TEST_SUITE_P(, CopyOnRoute, every_route(), name_of_route);

TEST_P(CopyOnRoute, IsTakenBeforeTheCallReturnsAndKeepsItsPlaceInOrder) {
  const auto first = send_one(1);
  const Completions done;
  Bytes record = pattern(size_, 2);
  ASSERT_EQ(sender_.send_copy(to_, tag, record, done), ErrorCode::ok);
  fill_pattern(record, 9);
  EXPECT_TRUE(receive_one().holds(size_, 1));
  EXPECT_TRUE(done.stays_empty());
  EXPECT_TRUE(receive_one().holds(size_, 2));
  EXPECT_THAT(done.next(), Succeeded());
}

class CopyBudget : public testing::Test {
 protected:
  static constexpr std::size_t budget_bytes = 64 * kib;

  /// Sends copies until one is refused, and returns how many were not.
  std::size_t fill(const Bytes& record) {
    std::size_t accepted = 0;
    while (accepted <= budget_bytes) {
      const ErrorCode code = nodes_[0].send_copy(1, tag, record, done_);
      if (code != ErrorCode::ok) {
        EXPECT_EQ(code, ErrorCode::no_room);
        break;
      }
      ++accepted;
    }
    return accepted;
  }

  void ask_for_room() {
    nodes_[0].on_room([room = room_] { room(true); });
  }

  Completions done_;
  Inbox<bool> room_;
  const Bytes record_ = pattern(kib);
  Nodes nodes_{2, [](Options& options) { options.copy_budget_bytes = budget_bytes; }};
};

TEST_F(CopyBudget, RefusesWhenFullAndLosesNothingThatItAccepted) {
  const std::size_t accepted = fill(record_);
  EXPECT_LE(accepted, budget_bytes / kib);
  EXPECT_GE(accepted, budget_bytes / kib / 2);
  for (std::size_t i = 0; i < accepted; ++i) {
    ASSERT_TRUE(receive(nodes_[1], 0, tag, kib).holds(kib));
    ASSERT_THAT(done_.next(), Succeeded());
  }
  EXPECT_TRUE(receive(nodes_[1], 0, tag, kib).stays_pending());
  EXPECT_EQ(done_.size(), 0U);
}

TEST_F(CopyBudget, ChargesForEmptyRecordsToo) { EXPECT_LT(fill({}), budget_bytes); }

TEST_F(CopyBudget, ARecordThatCouldNeverFitIsTooLarge) {
  const Bytes huge(budget_bytes + 1);
  EXPECT_EQ(nodes_[0].send_copy(1, tag, huge, done_), ErrorCode::too_large);
  EXPECT_TRUE(done_.stays_empty());
}

TEST_F(CopyBudget, AnEmptyBudgetNeverSaysNoRoom) {
  for (std::size_t size = budget_bytes - 600; size <= budget_bytes; size += 50) {
    const Bytes record = pattern(size);
    const ErrorCode code = nodes_[0].send_copy(1, tag, record, done_);
    if (code == ErrorCode::too_large) continue;
    ASSERT_EQ(code, ErrorCode::ok) << size;
    ASSERT_TRUE(receive(nodes_[1], 0, tag, size).holds(size));
    ASSERT_THAT(done_.next(), Succeeded());
    ASSERT_THAT(drain(nodes_[0]), Succeeded());
  }
}

TEST_F(CopyBudget, OnRoomRunsAtOnceWhenThereIsRoom) {
  ask_for_room();
  EXPECT_TRUE(room_.next());
}

TEST_F(CopyBudget, OnRoomRunsOnceWhenHalfIsFree) {
  const std::size_t accepted = fill(record_);
  ask_for_room();
  for (std::size_t i = 0; i < accepted * 3 / 4; ++i) {
    ASSERT_TRUE(i != accepted / 4 || room_.stays_empty());
    ASSERT_TRUE(receive(nodes_[1], 0, tag, kib).holds(kib));
  }
  EXPECT_TRUE(room_.next());
  EXPECT_EQ(nodes_[0].send_copy(1, tag, record_), ErrorCode::ok);
  EXPECT_TRUE(room_.stays_empty());
}

TEST_F(CopyBudget, OnRoomRunsWhenTheNodeCloses) {
  fill(record_);
  ask_for_room();
  nodes_[0].close();
  EXPECT_TRUE(room_.next());
  ask_for_room();
  EXPECT_TRUE(room_.next());
}

TEST_F(CopyBudget, FailedCopiesGiveTheirRoomBack) {
  fill(record_);
  ask_for_room();
  nodes_[1].close();
  EXPECT_THAT(done_.next(), FailedWith(ErrorCode::peer_left));
  EXPECT_TRUE(room_.next());
}

TEST_F(CopyBudget, AProducerThatWaitsForRoomStreamsWithoutLoss) {
  constexpr std::size_t records = 3'000;
  const Inbox<bool> intact;
  nodes_[1].subscribe(tag, {}, [intact, next = 0U](const Message& message) mutable {
    intact(is_pattern(message.bytes(), next++));
  });
  for (std::size_t i = 0; i < records; ++i) {
    const Bytes record = pattern(kib, i);
    while (nodes_[0].send_copy(1, tag, record) == ErrorCode::no_room) {
      ask_for_room();
      room_.next();
    }
  }
  for (std::size_t i = 0; i < records; ++i) ASSERT_TRUE(intact.next()) << i;
}

TEST_F(CopyBudget, TakesExactlyHalfOfItselfAndNoMore) {
  const Bytes record = pattern(budget_bytes / 2 + 1);
  EXPECT_EQ(nodes_[0].send_copy(1, tag, record), ErrorCode::too_large);
  EXPECT_EQ(nodes_[0].send_copy(1, tag, {record.data(), SIZE_MAX}), ErrorCode::too_large);
  EXPECT_EQ(nodes_[0].send_copy(1, tag, {record.data(), budget_bytes / 2}), ErrorCode::ok);
  EXPECT_THAT(receive(nodes_[1], 0, tag, budget_bytes).wait(), Succeeded());
}

}  // namespace
}  // namespace landfall::test
