#pragma once

#include <cstdint>

namespace landfall::protocol {

/// Tells whether one control connection carries only a small part of its node's records.
///
/// A node with many busy connections already uses many flows, so no cap on each is its limit. A
/// record that overflowed there would be pulled over a few flows, which get almost none of a link
/// that the others keep full. See journal/a-hub-whose-link-is-full.md.
class TrafficShare {
 public:
  /// The connection has read or written `bytes`. `all_bytes` counts those of all connections.
  void add(std::uint64_t bytes, std::uint64_t& all_bytes) {
    if (span_bytes_ == 0) began_at_bytes_ = all_bytes;
    own_bytes_ += bytes;
    all_bytes += bytes;
    span_bytes_ = all_bytes - began_at_bytes_;
    if (span_bytes_ < 2 * remembered_bytes) return;
    own_bytes_ /= span_bytes_ / remembered_bytes;
    span_bytes_ = remembered_bytes;
    began_at_bytes_ = all_bytes - remembered_bytes;
  }

  /// It counts as small until shown otherwise, since an overflow cannot be taken back.
  [[nodiscard]] bool is_small() const {
    return span_bytes_ < shortest_span_bytes || own_bytes_ < span_bytes_ / most_busy_connections;
  }

 private:
  static constexpr std::uint64_t most_busy_connections = 8;
  /// So long that one read or write of 256 KiB is still a small part.
  static constexpr std::uint64_t shortest_span_bytes = 3 << 20;
  /// So long that one peer's whole window is.
  static constexpr std::uint64_t remembered_bytes = 32 << 20;

  std::uint64_t began_at_bytes_ = 0;
  std::uint64_t span_bytes_ = 0;  ///< Of all connections, since then.
  std::uint64_t own_bytes_ = 0;
};

}  // namespace landfall::protocol
