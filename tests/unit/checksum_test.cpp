#include "wire/checksum.hpp"

#include <gtest/gtest.h>

#include <string_view>

namespace landfall::wire {

TEST(Checksum, MatchesTheStandardCheckValueInAnySplit) {
  const auto bytes = std::as_bytes(std::span(std::string_view("123456789")));
  for (std::size_t split = 0; split <= bytes.size(); ++split) {
    EXPECT_EQ(checksum(bytes.subspan(split), checksum(bytes.first(split))), 0xE3069283U);
  }
}

}  // namespace landfall::wire
