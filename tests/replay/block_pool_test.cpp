#include "landfall/block_pool.hpp"

#include <gtest/gtest.h>

#include <random>
#include <thread>
#include <vector>

#include "common/pattern.hpp"
#include "landfall/buffer.hpp"

namespace landfall {
namespace {

constexpr std::size_t mib = 1 << 20;

TEST(BlockPool, FreedNeighboursMergeToServeALargerBlock) {
  BlockPool pool(3 * mib);
  std::vector<Block> blocks(3);
  for (Block& block : blocks) block = pool.allocate(mib);
  const Block fence = pool.allocate(mib);
  const std::byte* const first = blocks[0].data();
  for (const int index : {0, 2, 1}) blocks[index] = {};
  EXPECT_EQ(pool.allocate(3 * mib).data(), first);
}

TEST(BlockPool, TheLastSmallBlockFreedIsTheNextOut) {
  BlockPool pool;
  const std::byte* const first = pool.allocate(4096).data();
  EXPECT_EQ(pool.allocate(4090).data(), first);
}

TEST(BlockPool, EdgeSizes) {
  BlockPool pool;
  EXPECT_EQ(pool.allocate(0).size(), 0);
  EXPECT_THROW((void)pool.allocate(SIZE_MAX), std::bad_alloc);
  Block large = pool.allocate(100 * mib + 1);
  EXPECT_EQ(MutableBuffer(large).bytes().size(), 100 * mib + 1);
}

TEST(BlockPool, BlocksOfManyThreadsNeverOverlap) {
  BlockPool pool;
  std::vector<std::jthread> threads;
  threads.reserve(4);
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    threads.emplace_back([&pool, seed] {
      std::mt19937_64 random(seed);
      std::vector<Block> blocks(64);
      for (int step = 0; step < 2'000; ++step) {
        const std::size_t slot = random() % blocks.size();
        Block& block = blocks[slot];
        ASSERT_TRUE(common::is_pattern({block.data(), block.size()}, seed << 8 | slot));
        const std::size_t limit = std::size_t{1} << random() % 19;
        block = pool.allocate(random() % limit);
        ASSERT_EQ(reinterpret_cast<std::uintptr_t>(block.data()) % 64, 0);
        common::fill_pattern({block.data(), block.size()}, seed << 8 | slot);
      }
    });
  }
}

}  // namespace
}  // namespace landfall
