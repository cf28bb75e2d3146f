// This file is compiled with -ffast-math and GNU extensions, as many numerical programs are.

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

template <typename T>
void expect_that_a_nan_wins() {
  // All ones are a NaN in every format. Ten bytes of them suffice in the x87's.
  constexpr Bits nan{{~0ULL, ~0ULL}};
  constexpr Bits zero{};
  for (const Reduce how : {Reduce::min, Reduce::max}) {
    std::array lower{nan, zero};
    const std::array higher{zero, nan};
    Combiner::of<T>(how).combine(lower.data(), higher.data(), lower.size());
    for (const Bits& result : lower) EXPECT_EQ(result.words[0], nan.words[0]);
  }
}

TEST(FastMath, ANanStillWinsEveryMinimumAndMaximum) { expect_that_a_nan_wins<long double>(); }

#ifdef __SIZEOF_FLOAT128__
TEST(FastMath, QuadruplePrecisionIsReducedAsATypeOfItsOwn) {
  const __float128 beyond_long_double = __float128{1} + 0x1p-100;
  __float128 value = 1;
  Combiner::of<__float128>(Reduce::max).combine(&value, &beyond_long_double, 1);
  Combiner::of<__float128>(Reduce::sum).combine(&value, &beyond_long_double, 1);
  EXPECT_TRUE(value == 2 * beyond_long_double);
  Combiner::of<__float128>(Reduce::min).combine(&value, &beyond_long_double, 1);
  EXPECT_TRUE(value == beyond_long_double);
  EXPECT_NE(Combiner::of<__float128>(Reduce::sum).identity,
            Combiner::of<long double>(Reduce::sum).identity);
  expect_that_a_nan_wins<__float128>();
}
#endif

}  // namespace
}  // namespace landfall::test
