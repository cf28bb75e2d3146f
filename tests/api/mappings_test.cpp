#include <sys/mman.h>

#include <fstream>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

TEST(Tile, LeavesTheMappingOfItsFreshBufferInOnePiece) {
  constexpr std::size_t tile_bytes = 8 * mib;
  void* const arena =
      mmap(nullptr, 3 * tile_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  Nodes nodes(2);
  nodes[1].receive(0, tag, {static_cast<std::byte*>(arena) + tile_bytes, tile_bytes}, {});
  ASSERT_THAT(send(nodes[0], 1, tag, pattern(tile_bytes)).wait(), Succeeded());
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    const std::uintptr_t offset =
        std::stoull(line, nullptr, 16) - reinterpret_cast<std::uintptr_t>(arena);
    EXPECT_FALSE(offset > 0 && offset < 3 * tile_bytes) << line;
  }
  munmap(arena, 3 * tile_bytes);
}

}  // namespace
}  // namespace landfall::test
