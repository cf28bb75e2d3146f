#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace landfall::replay {

/// Writes the pattern that `key` stands for, near memory speed. Any size and alignment will do.
void fill(std::span<std::byte> block, std::uint64_t key);

/// Compares every byte with the pattern, so it shares nothing with the wire's checksum.
[[nodiscard]] bool check(std::span<const std::byte> block, std::uint64_t key);

}  // namespace landfall::replay
