#include "protocol/base/runs.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <numeric>

namespace landfall::protocol {
namespace {

TEST(Runs, GiveEveryRangeOfAnUnevenList) {
  std::vector<unsigned char> grid(256);
  std::iota(grid.begin(), grid.end(), 0);
  std::vector<ConstBuffer> pieces;
  std::vector<std::byte> whole;
  for (const auto& [start, length] :
       {std::pair{0, 4}, {8, 4}, {16, 4}, {30, 0}, {90, 3}, {80, 3}, {70, 3}, {100, 9}}) {
    const auto bytes = pieces.emplace_back(&grid[start], length).bytes();
    whole.insert(whole.end(), bytes.begin(), bytes.end());
  }
  const Runs runs{std::span<const ConstBuffer>(pieces)};
  ASSERT_EQ(runs.bytes(), whole.size());
  for (std::size_t offset = 0; offset <= whole.size(); ++offset) {
    for (std::size_t length = 0; offset + length <= whole.size(); ++length) {
      std::vector<std::byte> packed;
      runs.for_each_slice(offset, length, [&](auto slice) {
        packed.insert(packed.end(), slice.begin(), slice.end());
      });
      EXPECT_TRUE(std::ranges::equal(packed, std::span(whole).subspan(offset, length)));
    }
  }
}

TEST(Runs, ShareOneBoundOnPackedBytes) {
  const std::array<std::byte, 1024> row{};
  const std::vector pieces(4096, ConstBuffer(row));
  std::deque<Runs> lists;
  const auto reserve = [&] {
    return lists.emplace_back(std::span<const ConstBuffer>(pieces)).reserve_packing(4 << 20);
  };
  for (int n = 0; n < 2; ++n) EXPECT_TRUE(reserve());
  EXPECT_FALSE(reserve());
  lists.pop_front();
  EXPECT_TRUE(reserve());
}

}  // namespace
}  // namespace landfall::protocol
