#include "memory/pages.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <memory>

#include "memory/guarded.hpp"
#include "memory/overlapping_writes.hpp"

// The headers of Linux before 5.14 lack it. Such a kernel refuses the advice.
#ifndef MADV_POPULATE_WRITE
#define MADV_POPULATE_WRITE 23
#endif

namespace landfall::memory {
namespace {

std::uintptr_t page_bytes() {
  static const auto bytes = static_cast<std::uintptr_t>(sysconf(_SC_PAGESIZE));
  return bytes;
}

bool is_part_resident(const iovec& part) {
  std::array<unsigned char, 4096> flags;
  const auto start = reinterpret_cast<std::uintptr_t>(part.iov_base);
  const std::uintptr_t end = start + part.iov_len;
  for (auto at = start & ~(page_bytes() - 1); at < end; at += flags.size() * page_bytes()) {
    const std::size_t pages = std::min((end - at - 1) / page_bytes() + 1, flags.size());
    if (mincore(reinterpret_cast<void*>(at), pages * page_bytes(), flags.data()) != 0) return false;
    if (!std::all_of(flags.begin(), flags.begin() + pages, [](auto flag) { return flag & 1; }))
      return false;
  }
  return true;
}

}  // namespace

bool touch_pages(std::span<const iovec> memory, Access access) {
  const std::uintptr_t in_page = page_bytes() - 1;
  const OverlappingWrites allowed;
  return guarded([&](Guard& guard) {
    // Valgrind drops a load whose value is not used.
    [[maybe_unused]] volatile unsigned char seen = 0;
    for (const iovec& part : memory) {
      guard.cover({static_cast<const std::byte*>(part.iov_base), part.iov_len});
      const auto start = reinterpret_cast<std::uintptr_t>(part.iov_base);
      for (auto at = start; at - start < part.iov_len; at = (at | in_page) + 1) {
        auto* const byte = reinterpret_cast<volatile unsigned char*>(at);
        if (access == Access::read) {
          seen = *byte;
        } else {
          *byte = 0;
        }
      }
    }
  });
}

void populate(std::span<std::byte> part) {
  // An allocator may have touched either end.
  if (is_part_resident({&part[part.size() / 2], 1})) return;
  void* start = part.data();
  std::size_t bytes = part.size();
  if (std::align(page_bytes(), page_bytes(), start, bytes) != nullptr)
    madvise(start, bytes - bytes % page_bytes(), MADV_POPULATE_WRITE);
}

/// Each part costs a system call.
bool is_resident(std::span<const iovec> memory) {
  constexpr std::size_t most_parts = 128;
  return memory.size() <= most_parts && std::ranges::all_of(memory, is_part_resident);
}

}  // namespace landfall::memory
