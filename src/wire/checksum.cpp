#include "wire/checksum.hpp"

#include <isa-l/crc.h>

#include <algorithm>

namespace landfall::wire {

std::uint32_t checksum(std::span<const std::byte> bytes, std::uint32_t so_far) {
  constexpr std::size_t largest_call = 1U << 30;  // ISA-L takes the length as an int.
  std::uint32_t state = ~so_far;
  while (!bytes.empty()) {
    const std::size_t length = std::min(bytes.size(), largest_call);
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    state = crc32_iscsi(data, static_cast<int>(length), state);
    bytes = bytes.subspan(length);
  }
  return ~state;
}

}  // namespace landfall::wire
