#include "common/pattern.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace landfall::common {
namespace {

TEST(Pattern, EveryByteIsCheckedAtAnySizeAndAlignment) {
  for (std::size_t size = 0; size < 300; ++size) {
    std::vector<std::byte> memory(size + 1);
    const std::span block = std::span(memory).subspan(1);
    fill_pattern(block, size);
    ASSERT_TRUE(is_pattern(block, size));
    for (std::byte& byte : block) {
      byte ^= std::byte{1};
      ASSERT_FALSE(is_pattern(block, size)) << size;
      byte ^= std::byte{1};
    }
  }
}

TEST(Pattern, AShorterOneIsAPrefix) {
  std::vector<std::byte> block(100);
  fill_pattern(block, 1);
  for (std::size_t size = 0; size < block.size(); ++size) {
    EXPECT_TRUE(is_pattern(std::span(block).first(size), 1)) << size;
  }
}

TEST(Pattern, AnotherKeyOrSwappedPagesFail) {
  std::vector<std::byte> block(1 << 20);
  fill_pattern(block, 1);
  EXPECT_FALSE(is_pattern(block, 2));
  std::swap_ranges(&block[0], &block[4096], &block[1 << 19]);
  EXPECT_FALSE(is_pattern(block, 1));
}

}  // namespace
}  // namespace landfall::common
