// Reduce-scatter and all-gather, which cut an array into a block for each member.

#include <fmt/format.h>

#include <numeric>

#include "tests/collectives/posts.hpp"
#include "tests/support/nodes.hpp"

namespace landfall::test {
namespace {

using testing::Each;

std::size_t total_of(const Counts& counts) { return std::reduce(counts.begin(), counts.end()); }

template <typename T>
std::vector<T> block_of(const std::vector<T>& values, const Counts& counts, Rank rank) {
  const auto first = values.begin() + std::reduce(counts.begin(), counts.begin() + rank);
  return {first, first + counts[rank]};
}

/// For small and large arrays: nothing, even blocks, ragged ones with gaps, and one that has all.
std::vector<Counts> shapes_for(Rank size) {
  std::vector<Counts> shapes{Counts(size)};
  std::mt19937 random(size);
  for (const std::size_t total : {50, 5'000, 60'000}) {
    shapes.emplace_back(size, total / size);
    for (std::size_t& count : shapes.emplace_back(size)) {
      count = random() % 4 == 0 ? 0 : random() % (3 * total / size);
    }
    shapes.emplace_back(size)[random() % size] = total;
  }
  return shapes;
}

class Blocks : public testing::TestWithParam<Rank> {
 protected:
  const Rank size_ = GetParam();
  Nodes nodes_{size_, {}, 2};
};
INSTANTIATE_TEST_SUITE_P(, Blocks, testing::Values(1, 2, 5, 18), testing::PrintToStringParamName());

TEST_P(Blocks, AreGatheredFromTheirOwners) {
  for (const Counts& counts : shapes_for(size_)) {
    const auto posted = on_each(size_, [&](Rank rank) {
      return all_gather(nodes_[rank].collectives(), ragged(total_of(counts), rank), counts);
    });
    std::vector<double> expected;
    for (Rank rank = 0; rank < size_; ++rank) {
      std::ranges::copy(block_of(ragged(total_of(counts), rank), counts, rank),
                        back_inserter(expected));
    }
    for (const Transfer& each : posted) EXPECT_TRUE(result_of<double>(each) == expected);
  }
}

TEST_P(Blocks, AreReducedInRankOrder) {
  for (const Counts& counts : shapes_for(size_)) {
    const auto posted = on_each(size_, [&](Rank rank) {
      const std::vector runs(total_of(counts), RankRun{rank, rank, 0});
      return reduce_scatter(nodes_[rank].collectives(), runs, counts, join_runs);
    });
    for (Rank rank = 0; rank < size_; ++rank) {
      EXPECT_TRUE(block_of(result_of<RankRun>(posted[rank]), counts, rank) ==
                  std::vector(counts[rank], RankRun{0, size_ - 1, 0}));
    }
  }
}

TEST_P(Blocks, GetTheSameBitsAsAnAllreduce) {
  const Counts counts(size_, 60'000 / size_);
  const auto summed = on_each(size_, [&](Rank rank) {
    return allreduce(nodes_[rank].collectives(), ragged(total_of(counts), rank), Reduce::sum);
  });
  const std::vector<double> sums = result_of<double>(summed.back());
  const auto posted = on_each(size_, [&](Rank rank) {
    return reduce_scatter(nodes_[rank].collectives(), ragged(sums.size(), rank), counts,
                          Reduce::sum);
  });
  for (Rank rank = 0; rank < size_; ++rank) {
    EXPECT_TRUE(block_of(result_of<double>(posted[rank]), counts, rank) ==
                block_of(sums, counts, rank));
  }
}

TEST(LargeBlocks, KeepTheirPlacesOverManySegments) {
  const Counts counts{1'300'001, 0, 700'000, 3, 900'000};
  Nodes nodes(5);
  std::vector<std::uint32_t> ramp(total_of(counts));
  std::iota(ramp.begin(), ramp.end(), 0);
  const auto scattered = on_each(5, [&](Rank rank) {
    return reduce_scatter(nodes[rank].collectives(), ramp, counts, Reduce::sum);
  });
  const auto gathered = on_each(5, [&](Rank rank) {
    return all_gather(nodes[rank].collectives(), result_of<std::uint32_t>(scattered[rank]), counts);
  });
  for (std::uint32_t& value : ramp) value *= 5;
  for (const Transfer& each : gathered) EXPECT_TRUE(result_of<std::uint32_t>(each) == ramp);
}

class Disagreement : public testing::Test {
 protected:
  static constexpr Rank size = 6;

  /// Calls `post(group, rank)` for each rank, on a fresh channel.
  void expect_failure(auto post, const std::string& words) {
    ++channel_;
    const auto completions = wait_for(on_each(size, [&](Rank rank) {
      Collectives group(nodes_[rank].channel(channel_));
      return post(group, rank);
    }));
    EXPECT_THAT(completions, Each(FailedOrRevokedWith(ErrorCode::invalid_argument)));
    EXPECT_THAT(completions, Each(testing::Field(
                                 &Completion::error,
                                 testing::Field(&Error::message, testing::ContainsRegex(words)))));
  }

  Nodes nodes_{size};
  ChannelId channel_ = 0;
};

TEST_F(Disagreement, OnACountNamesASize) {
  const std::vector<std::pair<std::size_t, std::size_t>> cases{
      {7, 9}, {7, 90'000}, {90'000, 7}, {90'001, 90'000}};
  for (const auto& [usual, odd] : cases) {
    for (const Rank odd_rank : {Rank{0}, size - 1}) {
      const auto counts_of = [&, usual = usual, odd = odd](Rank rank) {
        return Counts{1, 1, rank == odd_rank ? odd : usual, 1, 1, 1};
      };
      const std::string words = fmt::format("rank . passed ({}|{}) bytes and rank . passed",
                                            (usual + 5) * sizeof(int), (odd + 5) * sizeof(int));
      expect_failure(
          [&](Collectives& group, Rank rank) {
            return all_gather(group, std::vector<int>(total_of(counts_of(rank))), counts_of(rank));
          },
          words);
      expect_failure(
          [&](Collectives& group, Rank rank) {
            return reduce_scatter(group, std::vector<int>(total_of(counts_of(rank))),
                                  counts_of(rank), Reduce::sum);
          },
          words);
    }
  }
}

TEST_F(Disagreement, OnTheCutsAloneNeverReachesTheProgramsFunction) {
  const auto add_ones = [](int lower, int higher) {
    EXPECT_TRUE(lower > 0 && lower < 6 && higher > 0 && higher < 6);
    return lower + higher;
  };
  expect_failure(
      [&](Collectives& group, Rank rank) {
        Counts counts(size, 40'000);
        counts[rank / 3] -= 30'000;
        return reduce_scatter(group, std::vector(total_of(counts), 1), counts, add_ones);
      },
      "differ in their counts|or other counts");
}

TEST_F(Disagreement, OnTheOperationNamesBoth) {
  expect_failure(
      [](Collectives& group, Rank rank) {
        return rank == 4 ? enter_barrier(group)
                         : all_gather(group, std::vector<int>(), Counts(size, 0));
      },
      "rank 4 posted barrier and rank . posted all-gather|all-gather and rank 4 posted barrier");
}

TEST_F(Disagreement, BetweenCountsAndArrayIsRefused) {
  const auto on_rank_3 = [](const Counts& odd) {
    return [odd](Collectives& group, Rank rank) {
      return all_gather(group, std::vector<int>(size), rank == 3 ? odd : Counts(size, 1));
    };
  };
  expect_failure(on_rank_3({3, 3}), "there are 2 counts for 6 members");
  expect_failure(on_rank_3({1, 1, 1, 1, 1, 0}), "the counts add up to 5, but the array has 6");
  expect_failure(on_rank_3({SIZE_MAX, 7, 0, 0, 0, 0}), "a count is 18446744073709551615");
}

TEST(AllGatherTypes, AreComparedUnlessAMemberPassesBytes) {
  Nodes nodes(2);
  const Counts counts{1, 1};
  const auto gather_floats = [&] {
    return all_gather(nodes[0].collectives(), std::vector<float>(2), counts);
  };
  std::array<std::byte, 2 * sizeof(float)> bytes{};
  const Completions untyped;
  nodes[1].collectives().all_gather_bytes(bytes, counts, sizeof(float), untyped);
  EXPECT_THAT(gather_floats().wait(), Succeeded());
  EXPECT_THAT(untyped.next(), Succeeded());
  const Transfer integers = all_gather(nodes[1].collectives(), std::vector<int>(2), counts);
  EXPECT_THAT(gather_floats().wait().error.message, testing::HasSubstr("differ in type"));
  EXPECT_FALSE(integers.wait().ok());
}

}  // namespace
}  // namespace landfall::test
