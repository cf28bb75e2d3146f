#pragma once

#include <atomic>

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

  /// The longest message that could go to the peer as one whole head now, or 0.
  [[nodiscard]] std::uint32_t longest_whole(const Peer& peer) const;
  /// The size of the head that `send` should have, or 0.
  [[nodiscard]] std::uint32_t head_for(const Peer& peer, const Operation& send) const;
  /// Follows the announcement of `send`, and the `written_bytes` of its head that went with that.
  /// It counts as on its way until it has been acknowledged.
  void begin(Peer& peer, Operation& send, std::uint32_t written_bytes, Time began);
  /// Writes some more of the head. `writer` must have room.
  void write(Peer& peer, wire::FrameWriter& writer);
  void handle_acknowledged(Peer& peer);
  /// Forgets the head, written or not.
  void end(Peer& peer);

  // Any thread may use these.

  /// Whether another whole head may be on its way.
  [[nodiscard]] bool has_room() const;
  /// How much of a head goes in one frame and one write. No more, so that records can pass. With
  /// its header, the largest fills two of the kernel's packets of 64 KiB.
  [[nodiscard]] std::uint32_t frame_bytes() const {
    return context_.config.eager_bytes * 15 / 32 + 1;
  }
  /// Lays out a frame with the send's bytes from `offset` up to `end`. False, with nothing added,
  /// if that part of the buffer is bad or, unless the message is eager, would have to be paged in.
  bool lay_out(const Operation& send, std::uint32_t offset, std::uint32_t end,
               std::uint32_t head_bytes, wire::FrameWriter& writer) const;

 private:
  [[nodiscard]] std::uint32_t least_head_bytes() const { return context_.config.eager_bytes; }
  [[nodiscard]] std::uint32_t limit_for(const Peer& peer) const {
    return std::max(peer.out.push.limit_bytes, least_head_bytes());
  }
  void note_written(Peer& peer, std::uint32_t end);
  void adapt_limit(Peer& peer);

  const Context& context_;
  std::atomic<std::uint32_t> on_their_way_{0};
};

}  // namespace landfall::protocol
