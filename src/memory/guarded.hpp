#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

/// Plain access to the program's buffers, in which a bad page gives a return value and no crash.
/// See journal/bad-buffers-without-a-tax.md.
namespace landfall::memory {

/// Handles SIGSEGV and SIGBUS from now on, and passes on all but those of a guarded access. It
/// leaves alone a handler that the program has set since an earlier call.
void catch_faults();
/// The same, but only if the default action is back, and otherwise without a lock.
void catch_faults_again();

/// A library that ends may put back the default action, so an access first looks at the handlers,
/// unless its thread has just done so. While one of these lives, only the first access does.
class GuardedTurn {
 public:
  GuardedTurn();
  GuardedTurn(const GuardedTurn&) = delete;
  GuardedTurn& operator=(const GuardedTurn&) = delete;
  ~GuardedTurn();
};

/// The memory in which a fault is expected. One anywhere else is a bug, or a signal handler's.
class Guard {
 public:
  /// Call it before touching `memory`. It takes the place of the last.
  void cover(std::span<const std::byte> memory) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    start_.store(reinterpret_cast<std::uintptr_t>(memory.data()), std::memory_order_relaxed);
    size_.store(memory.size(), std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
  [[nodiscard]] bool covers(const void* address) const;

 private:
  std::atomic<std::uintptr_t> start_{0};
  std::atomic<std::size_t> size_{0};
};

/// Runs `work`. False if it met a bad page, and then it was abandoned with no destructor run. So it
/// must own nothing, hold no lock and throw nothing.
[[nodiscard]] bool guarded(absl::FunctionRef<void(Guard&)> work);

/// Copy between a program's `buffer` and Landfall's `own` memory of its size. False if it is bad.
[[nodiscard]] bool read_guarded(std::span<const std::byte> buffer, std::span<std::byte> own);
[[nodiscard]] bool write_guarded(std::span<std::byte> buffer, std::span<const std::byte> own);

}  // namespace landfall::memory
