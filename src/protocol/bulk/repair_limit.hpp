#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "protocol/base/host.hpp"
#include "wire/frame.hpp"

namespace landfall::protocol {

/// Keeps one sender's chunks small after one was lost on its way, since only whole chunks count.
/// The limit doubles with each chunk that arrives, as in TCP's slow start.
class RepairLimit {
 public:
  static constexpr std::uint64_t least_bytes = 256;
  /// On a fast path it stays above an Ethernet packet. Crawling past a path that drops or damages
  /// every full packet would only hide the fault.
  static constexpr std::uint64_t most_first_bytes = 4096;

  [[nodiscard]] std::uint64_t chunk_bytes() const { return bytes_; }
  [[nodiscard]] bool allows(std::uint64_t outstanding_bytes) const {
    return outstanding_bytes / 2 < bytes_;
  }

  /// A chunk was lost after `moved_bytes` of it had come in `elapsed`. The next is to take
  /// `target`.
  void note_loss(std::uint64_t moved_bytes, Duration elapsed, Duration target) {
    const std::uint64_t bytes = moved_bytes * (target / 1us) / (elapsed / 1us + 1);
    bytes_ = std::clamp(bytes, least_bytes, most_first_bytes);
  }

  void note_arrival() { bytes_ = bytes_ < wire::max_chunk_bytes ? 2 * bytes_ : unlimited; }

 private:
  static constexpr std::uint64_t unlimited = std::numeric_limits<std::uint64_t>::max();

  std::uint64_t bytes_ = unlimited;
};

}  // namespace landfall::protocol
