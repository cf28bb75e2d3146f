#include "net/page_touch.hpp"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cinttypes>
#include <cstdio>
#include <utility>

#include "os/proc_file.hpp"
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
long ask_kernel_to_copy(std::span<const iovec> memory, const iovec& own, Access access) {
  const pid_t self = getpid();  // Not cached, since a forked child may join a node of its own.
  return syscall(access == Access::read ? SYS_process_vm_writev : SYS_process_vm_readv, self,
                 memory.data(), memory.size(), &own, 1UL, 0UL);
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
  const long copied = ask_kernel_to_copy(bytes, {scratch.data(), bytes.size()}, access);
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

/// These calls do nothing but read one word and write one byte.
bool touch_pages_singly(std::span<const iovec> memory, Access access) {
  return for_each_page(memory, [access](std::uintptr_t address) {
    const std::uintptr_t word = address & ~std::uintptr_t{3};
    std::uint32_t own = 0;
    const long result = access == Access::read
                            ? syscall(SYS_futex, word, FUTEX_CMP_REQUEUE_PRIVATE, 0, 0UL, &own, 0)
                            : syscall(SYS_getrandom, address, 1UL, GRND_NONBLOCK);
    return result >= 0 || errno != EFAULT;
  });
}

bool copy_in_kernel(std::span<const iovec> memory, std::span<std::byte> own, Access access) {
  constexpr std::size_t most_bytes = 1 << 30;  // One call stops short of 2 GiB.
  if (memory.size() == 1 && own.size() > most_bytes) {
    const iovec first{memory[0].iov_base, most_bytes};
    const iovec rest{static_cast<std::byte*>(first.iov_base) + most_bytes, own.size() - most_bytes};
    return copy_in_kernel({&first, 1}, own.first(most_bytes), access) &&
           copy_in_kernel({&rest, 1}, own.subspan(most_bytes), access);
  }
  const long copied = ask_kernel_to_copy(memory, protocol::iovec_of(own), access);
  if (copied >= 0 || errno == EFAULT) return copied == std::ssize(own);
  return touch_and_copy(memory, own, access);
}

bool touch_and_copy(std::span<const iovec> memory, std::span<std::byte> own, Access access) {
  if (!touch_pages_singly(memory, access)) return false;
  std::byte* next = own.data();
  for (const iovec& part : memory) {
    auto* const theirs = static_cast<std::byte*>(part.iov_base);
    access == Access::read ? std::copy_n(theirs, part.iov_len, next)
                           : std::copy_n(next, part.iov_len, theirs);
    next += part.iov_len;
  }
  return true;
}

bool is_ordinary(const iovec& memory, Access access, std::size_t most_lines) {
  const auto start = reinterpret_cast<std::uintptr_t>(memory.iov_base);
  std::uintptr_t first = 0;
  std::uintptr_t last = 0;
  std::array<char, 4> rights{};
  std::uint64_t inode = 1;
  os::for_each_line("/proc/self/maps", [&](const char* line) {
    inode = 1;
    return std::sscanf(line, "%" SCNxPTR "-%" SCNxPTR " %4c %*s %*s %" SCNu64, &first, &last,
                       rights.data(), &inode) == 4 &&
           last <= start && --most_lines > 0;
  });
  return first <= start && start + memory.iov_len <= last && inode == 0 && rights[3] == 'p' &&
         (access == Access::read ? rights[0] == 'r' : rights[1] == 'w');
}

/// Each part costs a system call.
bool is_resident(std::span<const iovec> memory) {
  constexpr std::size_t most_parts = 128;
  return memory.size() <= most_parts && std::ranges::all_of(memory, is_part_resident);
}

bool copy_if_ready(std::span<const iovec> memory, std::span<const std::byte> from) {
  return is_resident(memory) &&
         ask_kernel_to_copy(memory, protocol::iovec_of(from), Access::write) == std::ssize(from);
}

}  // namespace landfall::net
