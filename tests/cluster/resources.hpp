#pragma once

#include <gtest/gtest.h>

#include <chrono>
#include <cstddef>
#include <span>

#include "landfall/options.hpp"

/// Skips a heavy test on a machine that is too small for it. Its smaller form runs everywhere.
#define SKIP_UNLESS_MACHINE_HAS(cores, memory_gib)       \
  if (!::landfall::test::machine_has(cores, memory_gib)) \
  GTEST_SKIP() << "needs " << (cores) << " cores and " << (memory_gib) << " GiB of free memory"

namespace landfall::test {

/// Sanitizers multiply a process's memory, so its size then says nothing about the library.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
inline constexpr bool sanitized = true;
#else
inline constexpr bool sanitized = false;
#endif

/// The undefined-behaviour sanitizer opens a pipe to check a type, and reports a false error when
/// it cannot.
#ifdef __SANITIZE_ADDRESS__
inline constexpr bool may_run_out_of_descriptors = false;
#else
inline constexpr bool may_run_out_of_descriptors = true;
#endif

/// Asks for ten times the memory under a sanitizer.
bool machine_has(int cores, std::size_t memory_gib);

// Of this process.
std::size_t resident_bytes();
std::size_t peak_resident_bytes();
std::size_t heap_bytes();
std::size_t open_sockets();
/// What a rank of a large job may hold while it exchanges nothing.
inline constexpr std::size_t few_sockets = 32;
testing::AssertionResult has_few_sockets_soon();
/// Sets the hard limit. Where that would break the sanitizer, it limits the node's sockets alone.
void limit_descriptors(Options& options, std::uint32_t count);
/// Sleeps for `period`, and returns the share of one core that the other threads used meanwhile.
double cores_used_during(std::chrono::milliseconds period);

/// Memory that takes no room until it is written, and none after `release`.
class LazyMemory {
 public:
  explicit LazyMemory(std::size_t size);
  LazyMemory(const LazyMemory&) = delete;
  LazyMemory& operator=(const LazyMemory&) = delete;
  ~LazyMemory();

  [[nodiscard]] std::span<std::byte> bytes() const { return bytes_; }
  /// `part` starts on a page.
  static void release(std::span<std::byte> part);

 private:
  std::span<std::byte> bytes_;
};

}  // namespace landfall::test
