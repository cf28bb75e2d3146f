#include "checkpoint/slab.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <random>

#include "memory/resident_pages.hpp"

namespace landfall::checkpoint {
namespace {

TEST(Slab, GivesBackThePagesOfBlocksThatHaveGoneAndNoOthers) {
  constexpr std::size_t count = 100;
  constexpr std::size_t size = 100'001;
  const auto slab = std::make_shared<Slab>(count * aligned(size), count);
  std::vector<Pinned> blocks;
  while (blocks.size() < count)
    std::fill_n(const_cast<std::byte*>(blocks.emplace_back(slab->take(size)).data()), size,
                std::byte{1});
  void* const start = const_cast<std::byte*>(blocks.front().data());

  std::ranges::shuffle(blocks, std::mt19937(GTEST_FLAG_GET(random_seed)));
  while (!blocks.empty()) {
    blocks.resize(blocks.size() - 10);
    slab->trim();
    std::vector<unsigned char> pages(count * size / memory::page_bytes);
    ASSERT_EQ(mincore(start, pages.size() * memory::page_bytes, pages.data()), 0);
    EXPECT_LE(std::ranges::count(pages, 1), blocks.size() * (size / memory::page_bytes + 2));
    for (const Pinned& block : blocks) ASSERT_EQ(std::ranges::count(block, std::byte{1}), size);
  }
}

}  // namespace
}  // namespace landfall::checkpoint
