#include "wire/checksum.hpp"

#include <isa-l/crc.h>

#include <algorithm>

#include "wire/layout.hpp"

namespace landfall::wire {
namespace {

/// ISA-L 2.30 returns with the upper halves of the vector registers in use. Until they are cleared,
/// the SSE code of the program that owns this thread runs three to four times slower.
void clear_upper_registers() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
}

#ifdef __x86_64__
/// Over so few bytes as a frame's header, ISA-L takes several times as long as this.
constexpr std::size_t most_short_bytes = 64;

[[gnu::target("sse4.2")]] std::uint32_t add_words(std::span<const std::byte> bytes,
                                                  std::uint32_t state) {
  for (; bytes.size() >= 8; bytes = bytes.subspan(8))
    state = __builtin_ia32_crc32di(state, load<std::uint64_t>(bytes));
  return bytes.empty() ? state : __builtin_ia32_crc32si(state, load<std::uint32_t>(bytes));
}
#endif

}  // namespace

std::uint32_t checksum(std::span<const std::byte> bytes, std::uint32_t so_far) {
  constexpr std::size_t largest_call = 1U << 30;  // ISA-L takes the length as an int.
  std::uint32_t state = ~so_far;
#ifdef __x86_64__
  if (bytes.size() <= most_short_bytes && bytes.size() % 4 == 0 && __builtin_cpu_supports("sse4.2"))
    return ~add_words(bytes, state);
#endif
  while (!bytes.empty()) {
    const std::size_t length = std::min(bytes.size(), largest_call);
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    state = crc32_iscsi(data, static_cast<int>(length), state);
    clear_upper_registers();
    bytes = bytes.subspan(length);
  }
  return ~state;
}

}  // namespace landfall::wire
