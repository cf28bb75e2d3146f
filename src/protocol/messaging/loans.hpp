#pragma once

#include <atomic>

#include "protocol/peer.hpp"

namespace landfall::protocol {

/// Counts the operations whose buffers are with the movers. Any shard may use it.
class Loans {
 public:
  explicit Loans(const Config& config) : config_(config) {}

  void begin(Peer& peer, Operation& operation) {
    operation.with_movers = true;
    ++peer.out.transfers;
    if (is_tile(operation)) ++tiles_;
  }
  void end(Peer& peer, Operation& operation) {
    operation.with_movers = false;
    --peer.out.transfers;
    if (is_tile(operation)) --tiles_;
  }

  /// Whether a record that went to the movers could have to wait for a tile, to or from any peer.
  [[nodiscard]] bool has_tiles() const { return tiles_.load(std::memory_order_relaxed) > 0; }

 private:
  [[nodiscard]] bool is_tile(const Operation& operation) const {
    return operation.size > config_.eager_bytes && !operation.is_bundle;
  }

  const Config& config_;
  std::atomic<std::uint32_t> tiles_ = 0;
};

}  // namespace landfall::protocol
