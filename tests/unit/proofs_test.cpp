#include "protocol/health/proofs.hpp"

#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "protocol/health/topology.hpp"

namespace landfall::protocol {
namespace {

constexpr Duration unit = wire::age_unit;

/// Steps of up to five minutes move the base, and let proofs grow too old to keep.
TEST(Proofs, AgreeWithAPlainListOfTimes) {
  constexpr Rank size = 21;
  std::mt19937 random(1);
  Proofs proofs(size);
  std::vector<Time> plain(size);
  std::vector<Proofs::Label> labels(size);
  Time now{1h};
  for (Proofs::Label step = 0; step < 20'000; ++step) {
    now += 1us * (random() % (step % 100 == 0 ? 300'000'000 : 300'000));
    const Time dated = now - 1us * (random() % 2'000'000);
    std::vector<wire::Age> ages(Proofs::padded(size), wire::no_proof);
    for (Rank rank = 0; rank < size; ++rank) {
      if (random() % (1 + rank * rank) != 0) continue;
      ages[rank] = random() % 1000;
      const Time at = dated - dated.time_since_epoch() % unit - ages[rank] * unit;
      if (at > plain[rank]) std::tie(plain[rank], labels[rank]) = std::pair(at, step);
      if (random() % 2 == 0) ages[rank] |= wire::has_left;
    }
    proofs.merge(0, ages, dated, step);

    std::ranges::fill(ages, 0);
    proofs.write(0, ages, now);
    std::vector<Rank> old;
    for (Rank rank = 0; rank < size; ++rank) {
      const auto age = std::min<std::int64_t>((now - plain[rank]) / unit + 1, wire::no_proof);
      ASSERT_EQ(ages[rank], age);
      if (plain[rank] <= now - 2500ms) old.push_back(rank);
      if (age == wire::no_proof) continue;
      ASSERT_EQ(proofs.of(rank), plain[rank]);
      ASSERT_EQ(proofs.label_of(rank), labels[rank]);
    }
    ASSERT_EQ(proofs.ranks_with_none_after(now - 2500ms), old);
  }
}

TEST(Proofs, GetNoYoungerOnAnotherClock) {
  Proofs theirs(1);
  theirs.set_all(Time{1h});
  Proofs ours(1);
  ours.merge(theirs, 10s + 1ns, 7);
  EXPECT_EQ(ours.of(0), Time{1h - 10s - unit});
  EXPECT_EQ(ours.label_of(0), 7);
}

TEST(Neighbours, OfALargeJobAreMutualAndFewHopsFromAll) {
  for (const Rank size : {1025U, 3000U, 4096U, 20'001U}) {
    std::vector<std::vector<Rank>> neighbours;
    for (Rank rank = 0; rank < size; ++rank)
      neighbours.push_back(Topology::neighbours_of(rank, size, 4));
    std::vector<unsigned> hops(size, size);
    hops[0] = 0;
    for (std::deque<Rank> next{0}; !next.empty(); next.pop_front()) {
      const Rank rank = next.front();
      ASSERT_THAT(neighbours[rank].size(), testing::AllOf(testing::Ge(5U), testing::Le(8U)));
      for (const Rank other : neighbours[rank]) {
        ASSERT_TRUE(std::ranges::binary_search(neighbours[other], rank));
        if (hops[other] == size) next.push_back(other);
        hops[other] = std::min(hops[other], hops[rank] + 1);
      }
    }
    EXPECT_LE(std::ranges::max(hops), 7U);
  }
}

}  // namespace
}  // namespace landfall::protocol
