#pragma once

#include "protocol/messaging/context.hpp"
#include "protocol/peer.hpp"

namespace landfall::protocol {

/// Sends a block's first bytes, its head, right behind its announcement. They fill the round trip
/// that the first grant takes, and a block that fits in its head needs no grant at all.
///
/// These bytes escape both windows, and share the records' connection. So each receiver must have
/// invited them, it gets one head at a time, and only a few are on their way from one node.
class Pusher {
 public:
  explicit Pusher(const Context& context) : context_(context) {}

  /// The size of the head that `send` should have, or 0. It counts as on its way until it has been
  /// given to `begin` and acknowledged.
  std::uint32_t reserve(const Peer& peer, const Operation& send);
  /// Follows the announcement of `send`.
  void begin(Peer& peer, Operation& send);
  /// Writes some more of the head. `writer` must have room.
  void write(Peer& peer, wire::FrameWriter& writer);
  void handle_acknowledged(Peer& peer);
  /// Forgets the head, written or not.
  void end(Peer& peer);

  [[nodiscard]] std::uint32_t least_head_bytes() const { return context_.config.eager_bytes; }

 private:
  /// With its header, the largest fills one of the kernel's packets of 64 KiB.
  [[nodiscard]] std::uint32_t frame_bytes() const {
    return context_.config.eager_bytes * 15 / 64 + 1;
  }
  /// Lays out the head's frames from `offset` up to `end`. False, with nothing added, if that part
  /// of the buffer is bad or would have to be paged in.
  bool lay_out(const Operation& send, std::uint32_t offset, std::uint32_t end,
               wire::FrameWriter& writer) const;
  void note_written(Peer& peer, std::uint32_t end);
  void adapt_limit(Peer& peer);

  const Context& context_;
  std::uint32_t on_their_way_ = 0;
};

}  // namespace landfall::protocol
