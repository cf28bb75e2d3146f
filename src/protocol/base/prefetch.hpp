#pragma once

#include <cstddef>

namespace landfall::protocol {

/// Starts to bring a cache line into this core, for writing. It reads nothing.
inline void prefetch_line(const void* address) {
#if defined(__x86_64__)
  // Without -mprfchw the builtin fetches a shared copy, and the write then waits all the same.
  asm("prefetchw (%0)" : : "r"(address));
#else
  __builtin_prefetch(address, 1);
#endif
}

/// The same for every line of `object`, or of its first `size` bytes.
template <typename T, std::size_t size = sizeof(T)>
void prefetch(const T* object) {
  constexpr std::size_t line_bytes = 64;
  const auto* const bytes = reinterpret_cast<const std::byte*>(object);
#pragma GCC unroll 8
  for (std::size_t at = 0; at < size; at += line_bytes) prefetch_line(bytes + at);
  if (alignof(T) < line_bytes) prefetch_line(bytes + size - 1);
}

}  // namespace landfall::protocol
