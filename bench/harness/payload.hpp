#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "landfall/block_pool.hpp"
#include "landfall/types.hpp"

namespace landfall::bench {

/// The first bytes of every message. The rest is a pattern that depends on sender and slot.
struct Stamp {
  std::uint64_t slot = 0;  ///< Which of the sender's buffers this is.
  std::uint64_t sequence = 0;
  std::int64_t due_ns = 0;  ///< On the job's clock, as is the next.
  std::int64_t posted_ns = 0;
};

/// Equal buffers, on huge pages and already resident, so that no system pays for page faults.
class Buffers {
 public:
  Buffers(std::size_t count, std::size_t bytes_each);

  [[nodiscard]] std::size_t size() const { return count_; }
  std::span<std::byte> operator[](std::size_t slot) const {
    return {memory_.data() + slot * bytes_each_, bytes_each_};
  }

  /// Gives each buffer the pattern of `sender` and its slot.
  void fill(Rank sender) const;
  /// Makes the buffer of `stamp.slot` ready to send, and returns it.
  [[nodiscard]] std::span<const std::byte> stamped(const Stamp& stamp) const;

 private:
  std::size_t count_;
  std::size_t bytes_each_;
  BlockPool pool_;
  Block memory_;
};

/// Checks every byte, and throws if one is wrong. It then inverts a byte of each page, so that
/// stale contents cannot pass for the next message into the same buffer.
Stamp verify(std::span<std::byte> message, Rank sender);

/// CPU time that this process has spent verifying messages of 256 KiB and more.
double verify_cpu_seconds();

}  // namespace landfall::bench
