#pragma once

#include <cstddef>

namespace landfall::protocol {

/// Starts to bring every cache line of `object` into this core, for writing. It reads nothing.
template <typename T>
void prefetch(const T* object) {
  constexpr std::size_t line_bytes = 64;
  const auto* const bytes = reinterpret_cast<const std::byte*>(object);
  for (std::size_t at = 0; at < sizeof(T); at += line_bytes) __builtin_prefetch(bytes + at, 1);
  __builtin_prefetch(bytes + sizeof(T) - 1, 1);
}

}  // namespace landfall::protocol
