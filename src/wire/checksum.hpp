#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace landfall::wire {

/// CRC32C. Pass an earlier result as `so_far` to continue it.
std::uint32_t checksum(std::span<const std::byte> bytes, std::uint32_t so_far = 0);

}  // namespace landfall::wire
