#include "memory/streaming.hpp"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <algorithm>
#include <cstdint>

namespace landfall::memory {

void stream_copy(std::span<const std::byte> from, std::byte* to) {
#ifdef __SSE2__
  // Part of a line would have to be merged in memory, so the two ends are copied as usual.
  constexpr std::size_t line_bytes = 64;
  const std::size_t head =
      std::min(from.size(), -reinterpret_cast<std::uintptr_t>(to) % line_bytes);
  to = std::copy_n(from.data(), head, to);
  for (from = from.subspan(head); from.size() >= line_bytes; from = from.subspan(line_bytes)) {
    for (std::size_t at = 0; at < line_bytes; at += sizeof(__m128i), to += sizeof(__m128i)) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(to),
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(&from[at])));
    }
  }
#endif
  std::copy_n(from.data(), from.size(), to);
}

void finish_streaming() {
#ifdef __SSE2__
  _mm_sfence();
#endif
}

}  // namespace landfall::memory
