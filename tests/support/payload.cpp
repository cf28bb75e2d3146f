#include "tests/support/payload.hpp"

#include <algorithm>
#include <array>
#include <cstring>

namespace landfall::test {
namespace {

using Page = std::array<std::uint64_t, 512>;

/// Calls `visit(part, expected)` for each page of `bytes`, until it returns false.
template <typename Byte, typename Visit>
bool all_pages(std::span<Byte> bytes, std::uint64_t seed, Visit visit) {
  std::uint64_t word = (seed + 1) * 0xd1342543de82ef95;
  Page page;
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), sizeof page);
    for (std::size_t i = 0; i * sizeof word < size; ++i) page[i] = word += 0x9e3779b97f4a7c15;
    if (!visit(bytes.first(size), page)) return false;
    bytes = bytes.subspan(size);
  }
  return true;
}

}  // namespace

Bytes pattern(std::size_t size, std::uint64_t seed) {
  Bytes bytes(size);
  fill_pattern(bytes, seed);
  return bytes;
}

void fill_pattern(std::span<std::byte> bytes, std::uint64_t seed) {
  all_pages(bytes, seed, [](std::span<std::byte> part, const Page& expected) {
    std::memcpy(part.data(), expected.data(), part.size());
    return true;
  });
}

bool is_pattern(std::span<const std::byte> bytes, std::uint64_t seed) {
  return all_pages(bytes, seed, [](std::span<const std::byte> part, const Page& expected) {
    return std::memcmp(part.data(), expected.data(), part.size()) == 0;
  });
}

}  // namespace landfall::test
