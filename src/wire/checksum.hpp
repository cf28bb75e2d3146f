#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "wire/layout.hpp"

namespace landfall::wire {

/// CRC32C. Pass an earlier result as `so_far` to continue it.
std::uint32_t checksum(std::span<const std::byte> bytes, std::uint32_t so_far = 0);

/// The same for a few whole words, such as a frame's header. A call would cost more than they do.
template <std::size_t size>
requires(size % 4 == 0 && size <= 64) std::uint32_t checksum_of_words(const std::byte* bytes) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("sse4.2")) [[likely]] {
    // The built-in would need another target, and could then not be inlined.
    std::uint64_t state = UINT32_MAX;
#pragma GCC unroll 8
    for (std::size_t at = 0; at + 8 <= size; at += 8)
      asm volatile("crc32q %1, %0" : "+r"(state) : "r"(load<std::uint64_t>({bytes + at, 8})));
    if constexpr (size % 8 != 0)
      asm volatile("crc32l %1, %k0"
                   : "+r"(state)
                   : "r"(load<std::uint32_t>({bytes + size - 4, 4})));
    return ~static_cast<std::uint32_t>(state);
  }
#endif
  return checksum({bytes, size});
}

}  // namespace landfall::wire
