#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

/// Test payloads that depend on a key and on the position, so that any mix-up of bytes shows.
namespace landfall::common {

/// Runs near memory speed, at any size and alignment. A shorter pattern is a prefix of a longer
/// one with the same key.
void fill_pattern(std::span<std::byte> block, std::uint64_t key = 0);

/// Compares every byte, and so does not rely on the wire's checksum.
[[nodiscard]] bool is_pattern(std::span<const std::byte> block, std::uint64_t key = 0);

}  // namespace landfall::common
