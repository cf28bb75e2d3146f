#include "replay/run/payload.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace landfall::replay {
namespace {

TEST(Payload, EveryByteIsCheckedAtAnySizeAndAlignment) {
  for (std::size_t size = 0; size < 300; ++size) {
    std::vector<std::byte> memory(size + 1);
    const std::span block = std::span(memory).subspan(1);
    fill(block, size);
    ASSERT_TRUE(check(block, size));
    for (std::byte& byte : block) {
      byte ^= std::byte{1};
      ASSERT_FALSE(check(block, size)) << size;
      byte ^= std::byte{1};
    }
  }
}

TEST(Payload, AnotherKeyOrSwappedPagesFail) {
  std::vector<std::byte> block(1 << 20);
  fill(block, 1);
  EXPECT_FALSE(check(block, 2));
  std::swap_ranges(&block[0], &block[4096], &block[1 << 19]);
  EXPECT_FALSE(check(block, 1));
}

}  // namespace
}  // namespace landfall::replay
