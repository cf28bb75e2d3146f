#include "landfall/block_pool.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <random>
#include <set>
#include <thread>
#include <vector>

#include "common/pattern.hpp"
#include "landfall/buffer.hpp"

namespace landfall {
namespace {

constexpr std::size_t mib = 1 << 20;

/// Fills blocks, and tells how much of all the memory that they ever had is still resident.
class Footprint {
 public:
  Block filled(Block block) {
    std::memset(block.data(), 1, block.size());
    for (std::size_t at = 0; at < block.size(); at += page_bytes) {
      std::byte* const byte = block.data() + at;
      pages_.insert(byte - reinterpret_cast<std::uintptr_t>(byte) % page_bytes);
    }
    return block;
  }

  [[nodiscard]] std::size_t resident_bytes() const {
    std::size_t bytes = 0;
    for (std::byte* const page : pages_) {
      unsigned char state = 0;
      if (mincore(page, page_bytes, &state) == 0 && (state & 1) != 0) bytes += page_bytes;
    }
    return bytes;
  }

 private:
  const std::size_t page_bytes = getpagesize();
  std::set<std::byte*> pages_;
};

TEST(BlockPool, TilesThatGrowLeaveNoResidentHolesBehind) {
  BlockPool pool;
  Footprint footprint;
  Block tile;
  for (std::size_t size = 20 * mib; size <= 40 * mib; size += mib) {
    Block next = footprint.filled(pool.allocate(size));
    if (tile.size() > 0) {
      EXPECT_EQ(tile.data()[0] & tile.data()[tile.size() - 1], std::byte{1});
    }
    tile = std::move(next);
    EXPECT_LE(footprint.resident_bytes(), 100 * mib) << "two tiles take at most 79 MiB";
  }
}

TEST(BlockPool, SmallBlocksOfOneSizeMakeRoomForThoseOfAnother) {
  BlockPool pool;
  Footprint footprint;
  std::vector<Block> survivors;
  for (std::size_t size = 1024; size <= 8192; size += 512) {
    std::vector<Block> blocks(8 * mib / size);
    for (Block& block : blocks) block = footprint.filled(pool.allocate(size));
    for (std::size_t i = 0; i < blocks.size(); i += 100) survivors.push_back(std::move(blocks[i]));
  }
  EXPECT_LE(footprint.resident_bytes(), 16 * mib) << "under 10 MiB were ever in use";
}

// To visit a spare block is to read it, so a pool that visits them all dies here.
TEST(BlockPool, AnAllocationDoesNotVisitEveryFreeBlock) {
  BlockPool pool;
  std::vector<Block> blocks(64 * mib / 4096);
  for (Block& block : blocks) block = pool.allocate(4096);
  std::byte* const first = blocks[0].data();
  ASSERT_EQ(blocks[blocks.size() / 2].data(), first + 32 * mib);
  for (std::size_t i = 0; i < blocks.size(); i += 2) blocks[i] = {};

  const auto allocate_with_the_first_half_unreadable = [&] {
    if (mprotect(first, 32 * mib, PROT_NONE) != 0) std::_Exit(1);
    const Block tile = pool.allocate(4 * mib);
    std::_Exit(0);
  };
  EXPECT_EXIT(allocate_with_the_first_half_unreadable(), testing::ExitedWithCode(0), "");
}

TEST(BlockPool, ResidentMemoryIsReusedBeforeABetterFitThatWasGivenBack) {
  BlockPool pool;
  (void)pool.allocate(64 * mib);
  (void)pool.allocate(128 * mib);
  const std::byte* const resident = pool.allocate(256 * mib).data();
  for (const std::size_t size : {64 * mib, 128 * mib, 256 * mib}) {
    EXPECT_EQ(pool.allocate(size).data(), resident) << size;
  }
}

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

TEST(BlockPool, WithALimitGivesBackTheRestOfAHugePageThatASmallBlockHolds) {
  if (getpagesize() != 4096) GTEST_SKIP() << "it splits huge pages only into pages of 4 KiB";
  BlockPool pool(0, 16 * mib);
  Footprint footprint;
  std::vector<Block> tiles;
  std::vector<Block> kept;
  for (int turn = 0; turn < 32; ++turn) {
    tiles.push_back(footprint.filled(pool.allocate(mib)));
    kept.push_back(footprint.filled(pool.allocate(10'000)));
  }
  tiles.clear();
  const Block fits_no_hole = footprint.filled(pool.allocate(8 * mib));
  EXPECT_LE(footprint.resident_bytes(), 16 * mib);
  for (const Block& block : kept) EXPECT_EQ(std::ranges::count(block, std::byte{1}), block.size());
}

// Sizes that keep changing make the pool merge spare blocks and give pages back all the time.
TEST(BlockPool, GivingMemoryBackHarmsNoLiveBlock) {
  for (const std::size_t most_bytes : {SIZE_MAX, mib}) {
    BlockPool pool(4 * mib, most_bytes);
    std::mt19937_64 random(1);
    std::vector<Block> blocks(3'000);
    for (std::size_t phase = 0; phase < 12; ++phase) {
      for (std::size_t slot = 0; slot < blocks.size(); ++slot) {
        Block& block = blocks[slot];
        ASSERT_TRUE(common::is_pattern({block.data(), block.size()}, slot));
        if (random() % 8 == 0) continue;
        block = pool.allocate(slot % 1'000 == 0 ? random() % (20 * mib) : 700 * phase + slot % 64);
        common::fill_pattern({block.data(), block.size()}, slot);
      }
    }
  }
}

}  // namespace
}  // namespace landfall
