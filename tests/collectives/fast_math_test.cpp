// This file is compiled with -ffast-math, as many numerical programs are.

#include <gmock/gmock.h>

#include <array>
#include <cstdint>

#include "landfall/combiner.hpp"

namespace landfall::test {
namespace {

/// The bits of a long double. No other test reduces that type, so the linker has no copy of its
/// code that was compiled with other flags.
struct alignas(long double) Bits {
  std::array<std::uint64_t, 2> words;
};

TEST(FastMath, ANanStillWinsEveryMinimumAndMaximum) {
  // All ones are a NaN in every format. Ten bytes of them suffice in the x87's.
  constexpr Bits nan{{~0ULL, ~0ULL}};
  constexpr Bits zero{};
  for (const Reduce how : {Reduce::min, Reduce::max}) {
    std::array lower{nan, zero};
    const std::array higher{zero, nan};
    Combiner::of<long double>(how).combine(lower.data(), higher.data(), lower.size());
    for (const Bits& result : lower) EXPECT_EQ(result.words[0], nan.words[0]);
  }
}

}  // namespace
}  // namespace landfall::test
