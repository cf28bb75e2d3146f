#include "replay/run/waits.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "tests/bootstrap/property.hpp"

namespace landfall::replay {
namespace {

TEST(Waits, MergedPercentilesAreJustAboveTheExactOnes) {
  test::expect_property([](std::vector<std::uint32_t> ns) {
    RC_PRE(!ns.empty());
    Waits even;
    Waits odd;
    for (const std::uint32_t wait : ns) (wait % 2 == 0 ? even : odd).add(wait);
    even.merge(odd);
    std::ranges::sort(ns);
    const double median_us = ns[(ns.size() - 1) / 2] / 1e3;
    RC_ASSERT(even.percentiles().p50_us >= median_us);
    RC_ASSERT(even.percentiles().p50_us <= median_us * (1 + 1.0 / 64));
    RC_ASSERT(even.percentiles().max_us == ns.back() / 1e3);
  });
}

TEST(Waits, ExtremesAreClamped) {
  Waits waits;
  EXPECT_EQ(waits.percentiles().p99_us, 0);
  waits.add(-5);
  waits.add(INT64_MAX);
  EXPECT_EQ(waits.percentiles().p50_us, 0);
  EXPECT_GT(waits.percentiles().p99_us, 3600e6);
}

}  // namespace
}  // namespace landfall::replay
