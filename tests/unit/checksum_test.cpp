#include "wire/checksum.hpp"

#include <gtest/gtest.h>

#include <string_view>
#include <vector>

namespace landfall::wire {

TEST(Checksum, MatchesTheStandardCheckValueInAnySplit) {
  const auto bytes = std::as_bytes(std::span(std::string_view("123456789")));
  for (std::size_t split = 0; split <= bytes.size(); ++split) {
    EXPECT_EQ(checksum(bytes.subspan(split), checksum(bytes.first(split))), 0xE3069283U);
  }
}

TEST(Checksum, IsTheSameForEveryShortLengthAsByteByByte) {
  std::vector<std::byte> bytes;
  constexpr std::uint32_t start = 0x12345678;
  std::uint32_t by_bytes = start;
  while (bytes.size() <= 100) {
    EXPECT_EQ(checksum(bytes, start), by_bytes) << bytes.size() << " bytes";
    bytes.push_back(static_cast<std::byte>(37 * bytes.size() + 1));
    by_bytes = checksum(std::span(bytes).last(1), by_bytes);
  }
}

TEST(Checksum, OfAFewWordsIsTheSameAtAnyAlignment) {
  std::vector<std::byte> bytes;
  while (bytes.size() < 72) bytes.push_back(static_cast<std::byte>(37 * bytes.size() + 1));
  for (std::size_t at = 0; at < 8; ++at) {
    EXPECT_EQ(checksum_of_words<44>(&bytes[at]), checksum(std::span(bytes).subspan(at, 44)));
    EXPECT_EQ(checksum_of_words<64>(&bytes[at]), checksum(std::span(bytes).subspan(at, 64)));
  }
}

}  // namespace landfall::wire
