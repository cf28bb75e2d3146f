#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace landfall::test {

using Bytes = std::vector<std::byte>;

inline constexpr std::size_t kib = 1 << 10;
inline constexpr std::size_t mib = 1 << 20;

/// Contents that differ with the seed and with the position, so that any mix-up shows.
Bytes pattern(std::size_t size, std::uint64_t seed = 0);
void fill_pattern(std::span<std::byte> bytes, std::uint64_t seed = 0);
bool is_pattern(std::span<const std::byte> bytes, std::uint64_t seed = 0);

}  // namespace landfall::test
