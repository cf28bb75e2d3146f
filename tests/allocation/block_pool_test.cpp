#include "landfall/block_pool.hpp"

#include <gtest/gtest.h>

#include <vector>

#include "tests/allocation/failing_allocator.hpp"

namespace landfall::test {
namespace {

constexpr std::size_t large_bytes = 1 << 20;

TEST(BlockPoolOutOfMemory, AFailedAllocationLosesNoMemory) {
  for (int nth = 0; nth < 10; ++nth) {
    BlockPool pool(large_bytes);
    const std::byte* const first = pool.allocate(large_bytes).data();
    fail_allocation(nth, [&] {
      const Block one = pool.allocate(large_bytes);
      const Block two = pool.allocate(large_bytes);
      const Block three = pool.allocate(large_bytes);
    });
    EXPECT_EQ(pool.allocate(32 * large_bytes).data(), first) << nth;
  }
}

TEST(BlockPoolOutOfMemory, FreeingAllocatesNothing) {
  BlockPool pool;
  std::vector<Block> blocks(100);
  for (Block& block : blocks) block = pool.allocate(large_bytes);
  EXPECT_FALSE(fail_allocation(0, [&] {
    for (std::size_t i = 0; i < blocks.size(); i += 2) blocks[i] = {};
    blocks.clear();
  }));
}

TEST(BlockPoolOutOfMemory, SmallBlocksFreedWithoutMemoryToListThemAreNotLost) {
  BlockPool pool;
  std::vector<Block> blocks(16 * large_bytes / 4096);
  for (Block& block : blocks) block = pool.allocate(4096);
  const std::byte* const first = blocks[0].data();
  EXPECT_FALSE(fail_allocation(0, [&] {
    for (std::size_t i = 0; i < blocks.size(); i += 2) blocks[i] = {};
    blocks.clear();
  }));
  EXPECT_TRUE(fail_allocation(0, [&] { (void)pool.allocate(64 * large_bytes); }));
  EXPECT_EQ(pool.allocate(64 * large_bytes).data(), first);
}

}  // namespace
}  // namespace landfall::test
