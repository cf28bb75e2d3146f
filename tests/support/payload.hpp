#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "common/pattern.hpp"

namespace landfall::test {

using Bytes = std::vector<std::byte>;

inline constexpr std::size_t kib = 1 << 10;
inline constexpr std::size_t mib = 1 << 20;

using common::fill_pattern;
using common::is_pattern;

inline Bytes pattern(std::size_t size, std::uint64_t seed = 0) {
  Bytes bytes(size);
  fill_pattern(bytes, seed);
  return bytes;
}

}  // namespace landfall::test
