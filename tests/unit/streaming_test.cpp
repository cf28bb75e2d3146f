#include "memory/streaming.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace landfall::memory {
namespace {

TEST(StreamCopy, CopiesExactlyItsBytesAtEveryAlignment) {
  std::vector<std::byte> source(400);
  for (std::size_t i = 0; i < source.size(); ++i) source[i] = static_cast<std::byte>(1 + i % 251);
  for (std::size_t offset = 0; offset < 64; ++offset) {
    for (std::size_t size = 0; size <= 300; ++size) {
      const auto from = std::span(source).subspan(size % 17, size);
      std::vector<std::byte> expected(source.size());
      std::vector<std::byte> copied(source.size());
      std::ranges::copy(from, &expected[offset]);
      stream_copy(from, &copied[offset]);
      finish_streaming();
      ASSERT_EQ(copied, expected) << size << " bytes at " << offset;
    }
  }
}

}  // namespace
}  // namespace landfall::memory
