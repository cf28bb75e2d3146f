#include <sys/mman.h>

#include <algorithm>
#include <cfenv>
#include <limits>
#include <numeric>
#include <random>

#include "tests/collectives/posts.hpp"
#include "tests/support/nodes.hpp"

namespace landfall::test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

/// Enough for a second level in the butterfly, with parts of unequal size.
constexpr Rank crowd = 13;

TEST(Barrier, HoldsEveryoneUntilTheLastEnters) {
  Nodes nodes(crowd);
  for (const Rank last : {Rank{0}, crowd - 1}) {
    std::vector<Transfer> entered;
    for (Rank rank = 0; rank < crowd; ++rank) {
      if (rank != last) entered.push_back(enter_barrier(nodes[rank].collectives()));
    }
    EXPECT_TRUE(entered.front().stays_pending());
    for (const Transfer& barrier : entered) EXPECT_TRUE(barrier.stays_pending({}));
    entered.push_back(enter_barrier(nodes[last].collectives()));
    EXPECT_THAT(wait_for(entered), Each(Succeeded()));
  }
}

TEST(Barrier, LeavesNothingPending) {
  Nodes nodes(3);
  wait_for(on_each(3, [&](Rank rank) { return enter_barrier(nodes[rank].collectives()); }));
  EXPECT_THAT(drain(nodes[1]), Succeeded());
  EXPECT_EQ(inspect(nodes[1]).pending_operations, 0);
}

TEST(Barrier, OutlivesItsCollectives) {
  Nodes nodes(3);
  const auto entered = on_each(3, [&](Rank rank) {
    Collectives group(nodes[rank].channel(1));
    return enter_barrier(group);
  });
  EXPECT_THAT(wait_for(entered), Each(Succeeded()));
}

TEST(Barrier, FailsWhenItsNodeCloses) {
  Nodes nodes(2);
  const Transfer entered = enter_barrier(nodes[0].collectives());
  nodes[0].close();
  EXPECT_THAT(entered.wait(), FailedWith(ErrorCode::closed));
  EXPECT_THAT(enter_barrier(nodes[0].collectives()).wait(), FailedWith(ErrorCode::closed));
}

TEST(Allreduce, OfOneRankKeepsItsValues) {
  Nodes nodes(1);
  const std::vector<int> values(mib, 7);
  EXPECT_EQ(result_of<int>(allreduce(nodes[0].collectives(), values, Reduce::sum)), values);
}

template <typename T>
class AllreduceOf : public testing::Test {};
using Types = testing::Types<std::int8_t, std::int32_t, std::uint64_t, float, double>;
TYPED_TEST_SUITE(AllreduceOf, Types);

TYPED_TEST(AllreduceOf, FindsSumMinimumAndMaximum) {
  using T = TypeParam;
  Nodes nodes(4);
  const auto reduce = [&](Reduce how) {
    const auto posted = on_each(4, [&](Rank rank) {
      return allreduce(nodes[rank].collectives(), std::vector{T(rank + 1), T(9 - rank)}, how);
    });
    std::vector<std::vector<T>> results;
    results.reserve(posted.size());
    for (const Transfer& reduction : posted) results.push_back(result_of<T>(reduction));
    return results;
  };
  EXPECT_THAT(reduce(Reduce::sum), Each(ElementsAre(10, 30)));
  EXPECT_THAT(reduce(Reduce::min), Each(ElementsAre(1, 6)));
  EXPECT_THAT(reduce(Reduce::max), Each(ElementsAre(4, 9)));
}

TEST(Allreduce, LetsNoNanGoUnnoticed) {
  Nodes nodes(3);
  for (const Reduce how : {Reduce::min, Reduce::max}) {
    const auto posted = on_each(3, [&](Rank rank) {
      std::vector values(3, 1.0);
      values[rank] = std::numeric_limits<double>::quiet_NaN();
      return allreduce(nodes[rank].collectives(), values, how);
    });
    EXPECT_THAT(result_of<double>(posted[2]), Each(testing::IsNan()));
  }
}

TEST(Allreduce, AppliesAFunctionInRankOrder) {
  Nodes nodes(crowd);
  for (const std::size_t count : {1, 100'000}) {
    const auto posted = on_each(crowd, [&](Rank rank) {
      return allreduce(nodes[rank].collectives(), std::vector(count, RankRun{rank, rank, 0}),
                       join_runs);
    });
    for (const Transfer& reduction : posted) {
      EXPECT_TRUE(std::ranges::all_of(result_of<RankRun>(reduction), [](RankRun run) {
        return run.first == 0 && run.last == crowd - 1 && run.gaps == 0;
      }));
    }
  }
}

TEST(Allreduce, GivesTheSameBitsWhateverTheOrderOfArrival) {
  Nodes nodes(crowd, {}, 3);
  std::vector<Rank> order(crowd);
  std::iota(order.begin(), order.end(), 0);
  for (const std::size_t count : {100, 70'001}) {
    std::vector<Transfer> posted;
    for (unsigned run = 0; run < 3; ++run) {
      std::ranges::shuffle(order, std::mt19937(run));
      for (const Rank rank : order) {
        posted.push_back(allreduce(nodes[rank].collectives(), ragged(count, rank), Reduce::sum));
      }
    }
    ASSERT_THAT(wait_for(posted), Each(Succeeded()));
    for (const Transfer& reduction : posted) EXPECT_TRUE(reduction.buffer() == posted[0].buffer());
  }
}

TEST(Allreduce, RoundsToNearestWhateverItsThreadsDo) {
  std::fesetround(FE_UPWARD);  // The job's threads inherit it.
  Nodes nodes(2);
  const auto posted = on_each(2, [&](Rank rank) {
    return allreduce(nodes[rank].collectives(), std::vector{rank == 0 ? 1 : 1e-20}, Reduce::sum);
  });
  for (const Transfer& sum : posted) EXPECT_THAT(result_of<double>(sum), ElementsAre(1));
  std::fesetround(FE_TONEAREST);
}

TEST(Allreduce, RoundsToNearestInAFunctionOnAWorkerToo) {
  Nodes nodes(2);
  nodes.pool(1).submit([] { std::fesetround(FE_UPWARD); });
  const auto posted = on_each(2, [&](Rank rank) {
    return allreduce(nodes[rank].collectives(), std::vector{rank == 0 ? 1 : 1e-20},
                     std::plus<double>());
  });
  for (const Transfer& sum : posted) EXPECT_THAT(result_of<double>(sum), ElementsAre(1));
  const Inbox<int> rounding;
  nodes.pool(1).submit([rounding] { rounding(std::fegetround()); });
  EXPECT_EQ(rounding.next(), FE_UPWARD);
}

TEST(Allreduce, AndAllGatherReachEveryMemberOfALargeGroup) {
  constexpr Rank size = 67;
  Nodes nodes(size);
  const auto runs = on_each(size, [&](Rank rank) {
    return allreduce(nodes[rank].collectives(), std::vector{RankRun{rank, rank, 0}}, join_runs);
  });
  const auto gathered = on_each(size, [&](Rank rank) {
    return all_gather(nodes[rank].collectives(), std::vector(size, rank), Counts(size, 1));
  });
  std::vector<Rank> ranks(size);
  std::iota(ranks.begin(), ranks.end(), 0);
  for (Rank rank = 0; rank < size; ++rank) {
    EXPECT_THAT(result_of<RankRun>(runs[rank]), ElementsAre(RankRun{0, size - 1, 0}));
    EXPECT_EQ(result_of<Rank>(gathered[rank]), ranks);
  }
}

TEST(Allreduce, KeepsManyInFlightApart) {
  constexpr Rank size = 4;
  Nodes nodes(size, {}, 3);
  const auto values = [](std::uint32_t round, std::uint32_t factor) {
    std::vector<std::uint32_t> ramp(round == 20 ? 2'000'003 : round * round * 10);
    for (std::uint32_t i = 0; i < ramp.size(); ++i) ramp[i] = (round + i) * factor;
    return ramp;
  };
  std::vector<std::vector<Transfer>> posted(40);
  for (Rank rank = 0; rank < size; ++rank) {
    for (std::uint32_t round = 0; round < posted.size(); ++round) {
      posted[round].push_back(
          allreduce(nodes[rank].collectives(), values(round, rank + 1), Reduce::sum));
    }
  }
  for (std::uint32_t round = 0; round < posted.size(); ++round) {
    for (const Transfer& reduction : posted[round]) {
      EXPECT_TRUE(result_of<std::uint32_t>(reduction) == values(round, 1 + 2 + 3 + 4)) << round;
    }
  }
}

TEST(Allreduce, InvolvesOnlyTheMembers) {
  Nodes nodes(5);
  nodes[0].close();
  const std::vector<Rank> members{4, 1, 3};
  const auto posted = on_each(3, [&](Rank index) {
    Collectives group(nodes[members[index]].channel(1), Sources::of(members));
    return allreduce(group, std::vector{members[index]}, Reduce::sum);
  });
  for (const Transfer& sum : posted) EXPECT_THAT(result_of<Rank>(sum), ElementsAre(8));

  Collectives outsider(nodes[2].channel(1), Sources::of(members));
  EXPECT_THAT(enter_barrier(outsider).wait().error.message, HasSubstr("rank 2 is not a member"));
}

TEST(Allreduce, FailsEverywhereWhenOneSizeDiffers) {
  Nodes nodes(crowd);
  ChannelId channel = 0;
  const std::vector<std::pair<std::size_t, std::size_t>> sizes{
      {8, 7}, {8, 9}, {8, 0}, {8, 100'000}, {100'000, 8}, {100'000, 100'001}};
  for (const auto& [usual, odd] : sizes) {
    for (const Rank odd_rank : {Rank{0}, crowd - 1}) {
      ++channel;
      const auto completions = wait_for(on_each(crowd, [&, usual = usual, odd = odd](Rank rank) {
        Collectives group(nodes[rank].channel(channel));
        return allreduce(group, std::vector<int>(rank == odd_rank ? odd : usual), Reduce::sum);
      }));
      for (const Completion& done : completions) {
        EXPECT_THAT(done, FailedOrRevokedWith(ErrorCode::invalid_argument));
        EXPECT_THAT(done.error.message, HasSubstr("passed"));
      }
    }
  }
}

TEST(Allreduce, FailsEverywhereWhenTheTypeOrOperationDiffers) {
  Nodes nodes(2);
  const auto against_int_sum = [&](ChannelId channel, auto value, Reduce how) {
    Collectives first(nodes[0].channel(channel));
    Collectives second(nodes[1].channel(channel));
    return wait_for({allreduce(first, std::vector{1}, Reduce::sum),
                     allreduce(second, std::vector{value}, how)});
  };
  const auto refused =
      ElementsAre(FailedWith(ErrorCode::invalid_argument), FailedWith(ErrorCode::revoked));
  EXPECT_THAT(against_int_sum(1, 1.0F, Reduce::sum), refused);
  EXPECT_THAT(against_int_sum(2, 1, Reduce::max), refused);
}

TEST(Allreduce, FailsEverywhereWhenOneMemberPassesHalfAnElement) {
  Nodes nodes(2);
  const Transfer proper = allreduce(nodes[0].collectives(), std::vector{1}, Reduce::sum);
  Bytes half(2);
  const Completions refused;
  nodes[1].collectives().allreduce_bytes(half, Combiner::of<int>(Reduce::sum), refused);
  EXPECT_THAT(refused.next(), FailedWith(ErrorCode::invalid_argument));
  EXPECT_THAT(proper.wait().error.message, HasSubstr("2 bytes are not a whole number"));
}

TEST(BadBuffer, FailsAnAllreduceOnTheRankThatCombines) {
  for (const std::size_t size : {4 * kib, mib}) {
    for (const int rights : {PROT_READ, PROT_NONE}) {
      Nodes nodes(2);
      void* const memory = mmap(nullptr, size, rights, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      const std::span values(static_cast<double*>(memory), size / sizeof(double));
      const Completions done;
      nodes[0].collectives().allreduce(values, Reduce::sum, done);
      const Transfer other =
          allreduce(nodes[1].collectives(), std::vector<double>(values.size()), Reduce::sum);
      EXPECT_THAT(done.next(), FailedWith(ErrorCode::invalid_argument));
      EXPECT_THAT(other.wait(), FailedOrRevokedWith(ErrorCode::invalid_argument));
      munmap(memory, size);
    }
  }
}

}  // namespace
}  // namespace landfall::test
