#include "net/page_touch.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <utility>

namespace landfall::net {
namespace {

using protocol::Access;

constexpr std::size_t pages_per_call = 256;

/// Calls `touch` with one address in each page, until it returns false.
bool for_each_page(std::span<const iovec> memory, auto touch) {
  static const auto page_bytes = static_cast<std::uintptr_t>(sysconf(_SC_PAGESIZE));
  for (const iovec& part : memory) {
    const auto start = reinterpret_cast<std::uintptr_t>(part.iov_base);
    for (auto at = start; at - start < part.iov_len; at = (at | (page_bytes - 1)) + 1) {
      if (!touch(at)) return false;
    }
  }
  return true;
}

/// Copies between these single bytes and some scratch space, as if that were another process's.
bool touch_bytes(std::span<const iovec> bytes, Access access) {
  std::array<std::byte, pages_per_call> scratch{};
  const iovec other{scratch.data(), bytes.size()};
  thread_local const pid_t self = getpid();
  const long copied = syscall(access == Access::read ? SYS_process_vm_writev : SYS_process_vm_readv,
                              self, bytes.data(), bytes.size(), &other, 1UL, 0UL);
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

}  // namespace landfall::net
