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
#include <cstring>
#include <string_view>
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

/// These calls do nothing but read one word and write one byte.
bool touch_page(std::uintptr_t address, Access access) {
  const std::uintptr_t word = address & ~std::uintptr_t{3};
  std::uint32_t own = 0;
  const long result = access == Access::read
                          ? syscall(SYS_futex, word, FUTEX_CMP_REQUEUE_PRIVATE, 0, 0UL, &own, 0)
                          : syscall(SYS_getrandom, address, 1UL, GRND_NONBLOCK);
  return result >= 0 || errno != EFAULT;
}

/// One entry of the process's map.
struct Mapping {
  /// False, with nothing changed, if the line does not begin an entry.
  bool parse(const char* line) {
    Mapping next;
    const bool is_entry = std::sscanf(line, "%" SCNxPTR "-%" SCNxPTR " %4c", &next.start, &next.end,
                                      next.rights.data()) == 3;
    if (is_entry) *this = next;
    return is_entry;
  }
  [[nodiscard]] bool allows(std::uintptr_t from, std::size_t bytes, Access access) const {
    return start <= from && from + bytes <= end &&
           (access == Access::read ? rights[0] == 'r' : rights[1] == 'w');
  }

  std::uintptr_t start = 0;
  std::uintptr_t end = 0;
  std::array<char, 4> rights{};
};

/// Whether a `userfaultfd` supplies the page. An unprivileged one serves the program's own accesses
/// and refuses the kernel's, so a failed touch says nothing of it.
bool is_supplied_on_demand(std::uintptr_t address, Access access) {
  Mapping mapping;
  bool is_supplied = false;
  os::for_each_line("/proc/self/smaps", [&](const char* line) {
    if (mapping.parse(line)) return mapping.start <= address;
    const std::string_view text = line;
    if (!mapping.allows(address, 1, access) || !text.starts_with("VmFlags:")) return true;
    is_supplied = text.find(" um") != text.npos || text.find(" ui") != text.npos ||
                  text.find(" uw") != text.npos;
    return false;
  });
  return is_supplied;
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

bool touch_pages_singly(std::span<const iovec> memory, Access access) {
  return for_each_page(memory, [access](std::uintptr_t at) { return touch_page(at, access); });
}

Refusal examine_pages(std::span<const iovec> memory, Access access) {
  Refusal refusal = Refusal::none;
  for_each_page(memory, [&](std::uintptr_t address) {
    if (touch_page(address, access)) return true;
    refusal =
        is_supplied_on_demand(address, access) ? Refusal::of_the_kernel_only : Refusal::of_all;
    return false;
  });
  return refusal;
}

std::optional<bool> copy_in_kernel(std::span<const iovec> memory, std::span<std::byte> own,
                                   Access access) {
  // Valgrind does not see that the call fills `own`, and would report a correct program.
  if (access == Access::read) std::memset(own.data(), 0, own.size());
  const long copied = ask_kernel_to_copy(memory, protocol::iovec_of(own), access);
  if (copied >= 0 || errno == EFAULT) return copied == std::ssize(own);
  return std::nullopt;
}

bool touch_and_copy(std::span<const iovec> memory, std::span<std::byte> own, Access access) {
  std::uintptr_t last_page = UINTPTR_MAX;
  const auto is_usable = [&](std::uintptr_t address) {
    const std::uintptr_t page = address & ~(page_bytes() - 1);
    return std::exchange(last_page, page) == page || touch_page(address, access) ||
           is_supplied_on_demand(address, access);
  };
  if (!for_each_page(memory, is_usable)) return false;
  std::byte* next = own.data();
  for (const iovec& part : memory) {
    auto* const theirs = static_cast<std::byte*>(part.iov_base);
    access == Access::read ? std::copy_n(theirs, part.iov_len, next)
                           : std::copy_n(next, part.iov_len, theirs);
    next += part.iov_len;
  }
  return true;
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
