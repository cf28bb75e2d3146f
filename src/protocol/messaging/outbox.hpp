#pragma once

#include "protocol/messaging/backlog.hpp"
#include "protocol/messaging/patience.hpp"
#include "protocol/peer.hpp"

namespace landfall::protocol {

/// The sending side of messaging.
///
/// Messages go out optimistically, with no credit: a send keeps its buffer until it is confirmed,
/// so a receiver with no room can simply refuse. The sender then rewinds to the refused message and
/// parks each tag behind a header-only probe. The receiver asks for a tag with `want` when it has a
/// receive for it, and for everything with `resume` when it has room again.
class Outbox {
 public:
  Outbox(Engine& engine, Backlog& backlog) : engine_(engine), backlog_(backlog) {}

  void post(Operation& send);
  /// Takes over a send that its posting thread has written.
  void adopt(Operation& send);
  void cancel(Operation& send);
  /// The later sends on its tag must be failed too. `certain` says that the receiver is known not
  /// to have completed it. A send whose result is known keeps it.
  void fail(Operation& send, const CauseRef& cause, bool certain);
  void handle_released(Operation& send);

  /// Writes messages and probes, mostly the most urgent first, while there is room.
  void write(Peer& peer, wire::FrameWriter& writer);
  /// Takes back every message and probe from `sequence` on.
  void rewind(Peer& peer, std::uint64_t sequence);
  void handle_frame(Peer& peer, const wire::Frame& frame);

  /// Any thread may use this.
  Patience& patience() { return patience_; }
  static wire::Frame header_of(const Operation& send, wire::FrameType type);

 private:
  SendQueue& enqueue(Operation& send);
  void schedule(SendQueue& queue);
  /// False if the send has gone to a copier first.
  bool write_message(Peer& peer, Operation& send, wire::FrameWriter& writer);
  void mark_written(Peer& peer, Operation& send);
  void end_flight(Operation& send);
  void handle_confirm(Peer& peer, const wire::Frame& frame);
  void handle_want(Peer& peer, const wire::Frame& frame);
  void cancel_from(Operation& first);
  Operation* cancel_next(Operation& send);
  void decide(Operation& send, CauseRef failure);
  void settle(SendQueue& queue);
  void complete_in_order(SendQueue& queue);

  Engine& engine_;
  Backlog& backlog_;
  Table<SendQueue> queues_;
  SendQueue cancelled_;  ///< Only its `sends` are used.
  CauseRef cancellation_ = make_cause(ErrorCode::cancelled);
  Patience patience_;
};

}  // namespace landfall::protocol
