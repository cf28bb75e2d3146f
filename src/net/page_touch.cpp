#include "net/page_touch.hpp"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cinttypes>
#include <cstdio>
#include <memory>
#include <utility>

#include "protocol/base/connection.hpp"

namespace landfall::net {
namespace {

using protocol::Access;

constexpr std::size_t pages_per_call = 256;

std::uintptr_t page_bytes() {
  static const auto bytes = static_cast<std::uintptr_t>(sysconf(_SC_PAGESIZE));
  return bytes;
}

/// Copies between `memory` and `own`, as if that were another process's. Returns the bytes copied.
long copy_in_kernel(std::span<const iovec> memory, const iovec& own, Access access) {
  const pid_t self = getpid();  // Not cached, since a forked child may join a node of its own.
  return syscall(access == Access::read ? SYS_process_vm_writev : SYS_process_vm_readv, self,
                 memory.data(), memory.size(), &own, 1UL, 0UL);
}

bool is_resident(const iovec& part) {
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

/// Each part costs a system call.
bool are_few_and_resident(std::span<const iovec> memory) {
  constexpr std::size_t most_parts = 128;
  return memory.size() <= most_parts && std::ranges::all_of(memory, is_resident);
}

/// Whether the first `most_lines` of the process's map show one private mapping that holds [start,
/// end) and allows the access. A shared one can still fail, as on a full disk.
bool is_in_one_mapping(std::uintptr_t start, std::uintptr_t end, Access access,
                       std::size_t most_lines) {
  const std::unique_ptr<FILE, int (*)(FILE*)> map(std::fopen("/proc/self/maps", "re"),
                                                  &std::fclose);
  std::uintptr_t first = 0;
  std::uintptr_t last = 0;
  std::array<char, 4> rights{};
  for (; map && last <= start && most_lines > 0; --most_lines) {
    if (std::fscanf(map.get(), "%" SCNxPTR "-%" SCNxPTR " %4c%*[^\n]", &first, &last,
                    rights.data()) != 3)
      return false;
  }
  return first <= start && end <= last && rights[3] == 'p' &&
         (access == Access::read ? rights[0] == 'r' : rights[1] == 'w');
}

/// Calls `touch` with one address in each page, until it returns false.
bool for_each_page(std::span<const iovec> memory, auto touch) {
  for (const iovec& part : memory) {
    const auto start = reinterpret_cast<std::uintptr_t>(part.iov_base);
    for (auto at = start; at - start < part.iov_len; at = (at | (page_bytes() - 1)) + 1) {
      if (!touch(at)) return false;
    }
  }
  return true;
}

/// Copies between these single bytes and some scratch space.
bool touch_bytes(std::span<const iovec> bytes, Access access) {
  std::array<std::byte, pages_per_call> scratch{};
  const long copied = copy_in_kernel(bytes, {scratch.data(), bytes.size()}, access);
  // It may have failed for a reason of its own, so the verdict is left to the slow way.
  return copied == std::ssize(bytes) || touch_pages_singly(bytes, access);
}

}  // namespace

bool touch_pages(std::span<const iovec> memory, Access access) {
  std::array<iovec, pages_per_call> bytes;
  std::size_t count = 0;
  const auto flush = [&] { return touch_bytes({bytes.data(), std::exchange(count, 0)}, access); };
  const auto add = [&](std::uintptr_t address) {
    bytes[count++] = {reinterpret_cast<void*>(address), 1};
    // The kernel would wait for these cache and TLB misses one by one. A prefetch never faults.
    __builtin_prefetch(reinterpret_cast<void*>(address));
    return count < bytes.size() || flush();
  };
  return for_each_page(memory, add) && (count == 0 || flush());
}

bool check_many_pages(std::span<const iovec> memory, Access access) {
  constexpr std::size_t fewest_parts = 512;
  constexpr std::size_t touches_for_a_line = 16;  // They take about as long.
  constexpr std::size_t most_pages_for_a_part = 8;
  if (memory.size() < fewest_parts) return touch_pages(memory, access);
  std::uintptr_t start = UINTPTR_MAX;
  std::uintptr_t end = 0;
  for (const iovec& part : memory) {
    start = std::min(start, reinterpret_cast<std::uintptr_t>(part.iov_base));
    end = std::max(end, reinterpret_cast<std::uintptr_t>(part.iov_base) + part.iov_len);
  }
  const bool is_known = (end - start) / page_bytes() <= most_pages_for_a_part * memory.size() &&
                        is_in_one_mapping(start, end, access, memory.size() / touches_for_a_line) &&
                        is_resident({reinterpret_cast<void*>(start), end - start});
  return is_known || touch_pages(memory, access);
}

/// Of these futex calls one reads the word, and the other adds 0 to it atomically.
bool touch_pages_singly(std::span<const iovec> memory, Access access) {
  return for_each_page(memory, [access](std::uintptr_t address) {
    const std::uintptr_t word = address & ~std::uintptr_t{3};
    std::uint32_t own = 0;
    const long result = access == Access::read
                            ? syscall(SYS_futex, word, FUTEX_CMP_REQUEUE_PRIVATE, 0, 0UL, &own, 0)
                            : syscall(SYS_futex, &own, FUTEX_WAKE_OP_PRIVATE, 0, 0UL, word,
                                      FUTEX_OP(FUTEX_OP_ADD, 0, FUTEX_OP_CMP_EQ, 1));
    return result >= 0 || errno != EFAULT;
  });
}

bool is_ready_to_read(std::span<const iovec> memory) {
  return are_few_and_resident(memory) && touch_pages(memory, Access::read);
}

bool copy_if_ready(std::span<const iovec> memory, std::span<const std::byte> from) {
  return are_few_and_resident(memory) &&
         copy_in_kernel(memory, protocol::iovec_of(from), Access::write) == std::ssize(from);
}

}  // namespace landfall::net
