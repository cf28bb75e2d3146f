#include "tests/collectives/posts.hpp"
#include "tests/support/nodes.hpp"

namespace landfall::test {
namespace {

using testing::HasSubstr;

const Sources everyone = Sources::any();

TEST(CollectivesMadeAgain, GiveEachMulticastItsOwnTile) {
  constexpr std::size_t size = 300 * kib;
  Nodes nodes(3);
  std::vector<std::pair<Transfer, Tag>> posted;
  for (const Rank rank : {1, 2, 0}) {
    for (const Tag tag : rank == 0 ? std::array<Tag, 2>{2, 1} : std::array<Tag, 2>{1, 2}) {
      Collectives group(nodes[rank].channel(7));
      posted.emplace_back(rank == 0 ? multicast(group, everyone, tag, pattern(size, tag))
                                    : receive_multicast(group, 0, everyone, tag, size),
                          tag);
    }
  }
  for (const auto& [tile, tag] : posted) EXPECT_TRUE(tile.holds(size, tag));
}

TEST(CollectivesMadeAgain, ForAnotherGroupDoNotWaitForTheFirst) {
  Nodes nodes(3);
  const auto enter = [&](Rank rank, Rank other) {
    Collectives pair(nodes[rank].channel(7), Sources::of({rank, other}));
    return enter_barrier(pair);
  };
  const Transfer first = enter(0, 1);
  const Transfer second = enter(0, 2);
  EXPECT_THAT(enter(2, 0).wait(), Succeeded());
  EXPECT_THAT(second.wait(), Succeeded());
  EXPECT_THAT(enter(1, 0).wait(), Succeeded());
  EXPECT_THAT(first.wait(), Succeeded());
}

TEST(CollectivesMadeAgain, StillNoticeARestartOnceTheOldOnesAreDestroyed) {
  Nodes nodes(2);
  const auto pass_a_barrier = [&] {
    auto survivor = std::make_unique<Collectives>(nodes[0].channel(7));
    Collectives other(nodes[1].channel(7));
    const Transfer entered = enter_barrier(other);
    EXPECT_THAT(enter_barrier(*survivor).wait(), Succeeded());
    EXPECT_THAT(entered.wait(), Succeeded());
    return survivor;
  };
  auto old = pass_a_barrier();
  const auto current = pass_a_barrier();
  old.reset();
  nodes.destroy(1);
  nodes.replace(1);
  const Completions readmitted;
  nodes[0].readmit(1, readmitted);
  EXPECT_THAT(readmitted.next(), Succeeded());
  EXPECT_THAT(enter_barrier(*current).wait().error.message, HasSubstr("rank 1 was restarted"));
}

TEST(ACollectiveOfOne, FailsOnARevokedChannelAndOnAClosedNode) {
  Nodes nodes(1);
  Collectives revoked(nodes[0].channel(1));
  Collectives closed(nodes[0].channel(2));
  const auto expect_failures = [](Collectives& alone, ErrorCode code) {
    for (int round = 0; round < 200; ++round) {
      ASSERT_THAT(enter_barrier(alone).wait(), FailedWith(code));
      ASSERT_THAT(multicast(alone, everyone, 1, pattern(9)).wait(), FailedWith(code));
    }
  };
  nodes[0].channel(1).revoke("enough");
  expect_failures(revoked, ErrorCode::revoked);
  nodes[0].close();
  expect_failures(closed, ErrorCode::closed);
}

TEST(ANullBuffer, FailsEveryKindOfCollective) {
  Nodes nodes(2);
  const MutableBuffer null(nullptr, 200'000);
  const auto on = [&](Rank rank, ChannelId id) { return Collectives(nodes[rank].channel(id)); };
  Bytes values(200'000);
  Bytes tile(200'000);
  const Completions refused;
  const Completions others;
  on(1, 1).allreduce_bytes({values.data(), 64}, Combiner::of<int>(Reduce::sum), others);
  on(0, 1).allreduce_bytes({nullptr, 64}, Combiner::of<int>(Reduce::sum), refused);
  on(1, 2).receive_multicast(0, 1, 1, tile, others);
  on(0, 2).multicast(1, 1, null.bytes(), refused);
  on(0, 3).multicast(1, 1, values, others);
  on(1, 3).receive_multicast(0, 1, 1, null, refused);
  for (int kind = 0; kind < 3; ++kind) {
    EXPECT_THAT(refused.next(), FailedWith(ErrorCode::invalid_argument));
    EXPECT_THAT(others.next().error.message, HasSubstr("null pointer"));
  }
}

TEST(ADrain, ReportsACollectiveThatFailedWithNoCallback) {
  Nodes nodes(2);
  nodes[0].barrier({});
  const Completions drained;
  nodes[0].drain(drained);
  nodes[1].close();
  EXPECT_THAT(drained.next(), FailedWith(ErrorCode::peer_left));
}

TEST(ADrain, WaitsEvenOnAClosedNodeForAFunctionThatIsCombining) {
  Nodes nodes(2, {}, 2);
  const Inbox<bool> entered;
  const Inbox<bool> resume;
  const auto add = [=](int lower, int higher) {
    entered(true);
    resume.next();
    return lower + higher;
  };
  std::vector values{1};
  nodes[0].collectives().allreduce(values, add, {});
  const Completions drained;
  nodes[0].drain(drained);
  allreduce(nodes[1].collectives(), std::vector{1}, std::plus<>());
  entered.next();
  nodes[0].close();
  EXPECT_TRUE(drained.stays_empty());
  resume(true);
  EXPECT_THAT(drained.next(), FailedWith(ErrorCode::closed));
}

TEST(ADrain, WaitsForTheWholeOfALateReceiversTile) {
  constexpr std::size_t size = 16 * mib;
  const Sources receivers = Sources::of({1, 2});
  Nodes nodes(3);
  const Transfer sent = multicast(nodes[0].collectives(), receivers, 1, pattern(size));
  EXPECT_TRUE(receive_multicast(nodes[1].collectives(), 0, receivers, 1, size).holds(size));
  nodes[1].close();
  EXPECT_THAT(receive(nodes[2], 1, 1, 0).wait(), FailedWith(ErrorCode::peer_left));
  const Bytes expected = pattern(size);
  Bytes tile(size);
  nodes[2].collectives().receive_multicast(0, receivers, 1, tile, {});
  EXPECT_THAT(drain(nodes[2]), Succeeded());
  EXPECT_TRUE(tile == expected);
  EXPECT_THAT(sent.wait(), Succeeded());
}

TEST(CollectiveWithNoCallback, FailsCloseOnceAlthoughNoWorkerHasEndedIt) {
  Nodes nodes(2);
  const Inbox<bool> may_go_on;
  nodes.pool(0).submit([may_go_on] { may_go_on.next(); });
  nodes[0].collectives().multicast(1, 0, {}, {});
  EXPECT_THAT(nodes[0].close().message, HasSubstr("a collective"));
  may_go_on(true);
  EXPECT_THAT(drain(nodes[0]), Succeeded());
  EXPECT_FALSE(nodes[0].close());
}

TEST(ManyAllreduces, BeginAFewThousandAtATime) {
  constexpr int count = 10'000;
  Nodes nodes(2);
  std::vector<Transfer> sums;
  for (const Rank rank : {0, 1}) {
    for (int number = 0; number < count; ++number)
      sums.push_back(allreduce(nodes[rank].collectives(), std::vector{number}, Reduce::sum));
    // Each has a guard, and one that has begun has a send and a receive too.
    EXPECT_LT(inspect(nodes[0]).pending_operations, 2 * count);
  }
  for (int index = 0; index < 2 * count; ++index)
    ASSERT_EQ(result_of<int>(sums[index]).front(), 2 * (index % count));
}

}  // namespace
}  // namespace landfall::test
