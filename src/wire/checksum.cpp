#include "wire/checksum.hpp"

#include <isa-l/crc.h>

#include <algorithm>

namespace landfall::wire {
namespace {

/// ISA-L 2.30 returns with the upper halves of the vector registers in use. Until they are cleared,
/// the SSE code of the program that owns this thread runs three to four times slower.
void clear_upper_registers() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
}

}  // namespace

std::uint32_t checksum(std::span<const std::byte> bytes, std::uint32_t so_far) {
  constexpr std::size_t largest_call = 1U << 30;  // ISA-L takes the length as an int.
  std::uint32_t state = ~so_far;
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
