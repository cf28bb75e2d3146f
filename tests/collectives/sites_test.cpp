// Large arrays among ranks that were dealt to their racks in turn. Hosts are treated alike.

#include <numeric>

#include "tests/collectives/posts.hpp"
#include "tests/support/nodes.hpp"

namespace landfall::test {
namespace {

Nodes dealt(Rank size, Rank racks) {
  return Nodes(size,
               [=](Options& options) { options.rack = std::to_string(options.rank % racks); });
}

/// How many arrays of that size have entered a rack, on average.
double copies_into_a_rack(Nodes& nodes, Rank size, Rank racks, std::size_t array_bytes) {
  std::uint64_t bytes = 0;
  for (Rank rank = 0; rank < size; ++rank) {
    const Snapshot snapshot = inspect(nodes[rank]);
    for (Rank peer = 0; peer < size; ++peer) {
      if (peer % racks != rank % racks) bytes += snapshot.peers[peer].counters.bytes_received;
    }
  }
  return static_cast<double>(bytes) / static_cast<double>(racks * array_bytes);
}

constexpr Rank sixteen = 16;
constexpr Rank four = 4;

// In rank order it would be 6, and with the ranks of each rack together 1.5.
TEST(DealtRanks, AddIntegersWithinTheirRacksFirst) {
  Nodes nodes = dealt(sixteen, four);
  const std::vector ones(2 * mib, 1);
  for (const Transfer& sum : on_each(sixteen, [&](Rank rank) {
         return allreduce(nodes[rank].collectives(), ones, Reduce::sum);
       })) {
    EXPECT_TRUE(result_of<int>(sum) == std::vector<int>(ones.size(), sixteen));
  }
  EXPECT_LT(copies_into_a_rack(nodes, sixteen, four, 8 * mib), 2);
}

TEST(DealtRanks, SpreadAFloatingPointSumWithinTheirRacks) {
  Nodes nodes = dealt(sixteen, four);
  const std::vector ones(mib / 8, 1.0);
  wait_for(on_each(
      sixteen, [&](Rank rank) { return allreduce(nodes[rank].collectives(), ones, Reduce::sum); }));
  EXPECT_LT(copies_into_a_rack(nodes, sixteen, four, mib), 4);
}

class DealtTo : public testing::TestWithParam<std::pair<Rank, Rank>> {};
INSTANTIATE_TEST_SUITE_P(, DealtTo,
                         testing::Values(std::pair(3, 2), std::pair(7, 3), std::pair(18, 5)));

TEST_P(DealtTo, TheirRacksGetTheSameBitsAsOthers) {
  const auto [size, racks] = GetParam();
  constexpr std::size_t count = 200'003;
  const auto sums_on = [&, size = size](Nodes nodes) {
    std::vector<std::vector<double>> results;
    for (const Transfer& sum : on_each(size, [&](Rank rank) {
           return allreduce(nodes[rank].collectives(), ragged(count, rank), Reduce::sum);
         })) {
      results.push_back(result_of<double>(sum));
    }
    return results;
  };
  EXPECT_TRUE(sums_on(dealt(size, racks)) == sums_on(dealt(size, 1)));
}

TEST_P(DealtTo, TheirRacksScatterAndGatherUnevenBlocks) {
  const auto [size, racks] = GetParam();
  Nodes nodes = dealt(size, racks);
  Counts counts;
  for (Rank rank = 0; rank < size; ++rank) counts.push_back(rank == 1 ? 0 : 900'001 / (rank + 2));
  std::vector<Rank> values(std::reduce(counts.begin(), counts.end()));
  std::iota(values.begin(), values.end(), 0);
  const auto scattered = on_each(size, [&](Rank rank) {
    return reduce_scatter(nodes[rank].collectives(), values, counts, Reduce::sum);
  });
  const auto gathered = on_each(size, [&](Rank rank) {
    return all_gather(nodes[rank].collectives(), result_of<Rank>(scattered[rank]), counts);
  });
  for (Rank& value : values) value *= size;
  for (const Transfer& each : gathered) EXPECT_TRUE(result_of<Rank>(each) == values);
}

}  // namespace
}  // namespace landfall::test
