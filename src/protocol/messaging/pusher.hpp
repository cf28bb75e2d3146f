#pragma once

#include <atomic>

#include "protocol/messaging/context.hpp"
#include "protocol/peer.hpp"

namespace landfall::protocol {

/// Sends a block's bytes right behind its announcement, so that it needs no grant.
///
/// Such a *head* escapes both windows, and shares the records' connection. So each receiver must
/// have invited it, it gets one at a time, and only a few are on their way from one node. A head is
/// the whole block unless it is cut short, as when the invitation ends or it takes too long. The
/// receiver then pulls the rest. Heads keep no order, so there is none beside a more urgent tile.
class Pusher {
 public:
  explicit Pusher(const Context& context) : context_(context) {}

  /// The longest message that could be pushed to the peer now, or 0.
  [[nodiscard]] std::uint32_t longest_head(const Peer& peer) const;
  [[nodiscard]] bool may_push(const Peer& peer, const Operation& send) const;
  /// Follows the announcement of `send`, and the `written_bytes` of its head that went with that.
  /// It counts as on its way until it has been acknowledged.
  void begin(Peer& peer, Operation& send, std::uint32_t written_bytes, Time began);
  /// Writes some more of the head. `writer` must have room.
  void write(Peer& peer, wire::FrameWriter& writer);
  void handle_acknowledged(Peer& peer);
  /// Forgets the head, written or not.
  void end(Peer& peer);

  // Any thread may use these.

  /// For every send. The most urgent tile *leads* until it ends, or for a few milliseconds.
  void note_posted(const Operation& send, Time now);
  void note_ended(const Operation& send);
  [[nodiscard]] bool is_behind_the_lead(const Operation& send, Time now) const {
    return now < leads_until_.load() && send.priority < leading_priority_.load();
  }
  /// Whether that send, which is no longer than a head, may be on its way beside the others.
  [[nodiscard]] bool has_room_for(const Operation& send) const;
  /// How much of a head goes in one frame and one write. No more, so that records can pass. With
  /// its header, the largest fills two of the kernel's packets of 64 KiB.
  [[nodiscard]] std::uint32_t frame_bytes() const {
    return context_.config.eager_bytes * 15 / 32 + 1;
  }
  /// Lays out a frame with the send's bytes from `offset` up to `end`. False, with nothing added,
  /// if that part of the buffer is bad or, unless the message is eager, would have to be paged in.
  bool lay_out(const Operation& send, std::uint32_t offset, std::uint32_t end,
               wire::FrameWriter& writer) const;

 private:
  [[nodiscard]] std::uint32_t most_head_bytes() const {
    return wire::max_head_bytes / wire::max_eager_bytes * context_.config.eager_bytes;
  }
  [[nodiscard]] std::uint32_t charge_for(std::uint32_t size) const;
  /// How much longer than it may the peer's head has taken so far.
  [[nodiscard]] Duration overrun(const Peer& peer) const;
  void note_written(Peer& peer, std::uint32_t end);

  const Context& context_;
  std::atomic<std::uint32_t> charged_bytes_{0};  ///< For the heads that are on their way.
  // A race between two threads only makes a block take the other way.
  std::atomic<std::int32_t> leading_priority_{0};
  std::atomic<Time> leads_until_{};
};

}  // namespace landfall::protocol
