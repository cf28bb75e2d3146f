#pragma once

#include "protocol/messaging/backlog.hpp"
#include "protocol/messaging/bundler.hpp"
#include "protocol/messaging/failures.hpp"
#include "protocol/messaging/patience.hpp"
#include "protocol/messaging/pusher.hpp"
#include "protocol/peer.hpp"

namespace landfall::protocol {

class Revocations;
class Usher;

/// The sending side of messaging.
///
/// Messages go out optimistically, with no credit: a send keeps its buffer until it is confirmed,
/// so a receiver with no room can simply refuse. The sender then rewinds to the refused message and
/// parks each tag behind a header-only probe. The receiver asks for a tag with `want` when it has a
/// receive for it, and for everything with `resume` when it has room again.
class Outbox {
 public:
  Outbox(const Context& context, Failures& failures, const Revocations& revocations, Usher& usher,
         Backlog& backlog);

  void post(Operation& send);
  /// Takes over a send that its posting thread has written.
  void adopt(Operation& send);
  void cancel(Operation& send);
  /// The later sends on its tag must be failed too. `certain` says that the receiver is known not
  /// to have completed it. A send whose result is known keeps it.
  void fail(Operation& send, const CauseRef& cause, bool certain);
  /// The buffer that it awaited is there.
  void handle_buffer(Operation& send);
  /// From now on, no pending send to the peer reads the program's memory. One that has yet to be
  /// read waits for the end of its session, and one that has left can still succeed.
  void give_back_buffers(Peer& peer);
  void handle_released(Operation& send);
  /// A replacement writes no send until it has heard of the revocations that came before it.
  void take_turn();
  [[nodiscard]] bool holds_sends() const;

  /// Writes messages and probes, mostly the most urgent first, while there is room.
  void write(Peer& peer, wire::FrameWriter& writer);
  /// A connection has lost every frame from `sequence` on.
  void rewind(Peer& peer, std::uint64_t sequence);
  void handle_frame(Peer& peer, const wire::Frame& frame);
  /// The peer may lack the end of an eager block, and will pull that.
  void handle_link_dropped(Peer& peer);
  /// What may go to the peer as eager messages.
  [[nodiscard]] EagerAllowance::Room room_for(const Peer& peer) const;
  /// The stream's count after the frames that were written with `send`, which is in flight.
  [[nodiscard]] std::uint64_t end_of(const Operation& send) const;
  PerSlice<Table<SendQueue>>& queues() { return queues_; }
  Bundler& bundler() { return bundler_; }
  Pusher& pusher() { return pusher_; }

  // Any thread may use these.
  Patience& patience() { return patience_; }
  /// Lays out what a posting thread would write: an eager message, or the start of one that is all
  /// head. False if the engine must take it instead.
  bool lay_out_express(const Operation& send, wire::FrameWriter& writer) const;

 private:
  /// Sends that were refused at their post, as after a close, can only be last.
  static Operation* successor(Operation& send) {
    const auto next = std::next(send.queue->sends.iterator_to(send));
    return next == send.queue->sends.end() || next->stage == Operation::Stage::decided ? nullptr
                                                                                       : &*next;
  }
  static void unschedule(SendQueue& queue) {
    if (!queue.in_line.is_linked()) return;
    queue.is_parked = false;
    if (queue.by_priority.is_linked()) queue.by_priority.unlink();
    queue.in_line.unlink();
  }
  static wire::Frame header_of(const Operation& send, wire::FrameType type);

  /// Whether this message, if it is eager, has its payload in its own frame.
  [[nodiscard]] bool is_record(const Operation& send) const;
  /// Whether it waits for the window rather than be pulled, which would cost more than its bytes.
  [[nodiscard]] bool is_paced(const Peer& peer, const Operation& send) const;
  /// False, with nothing added, if its buffer is bad.
  bool lay_out_eager(const Operation& send, wire::FrameWriter& writer) const;
  /// Likewise for an announcement and the first `bytes` of a head that is the whole message.
  bool lay_out_block(const Operation& send, std::uint32_t bytes, wire::FrameWriter& writer) const;
  void expose(Peer& peer, Operation& send);
  SendQueue& enqueue(Operation& send);
  void schedule(SendQueue& queue);
  /// False if the send has gone to a copier first.
  bool write_message(Peer& peer, Operation& send, wire::FrameWriter& writer);
  void mark_written(Peer& peer, Operation& send);
  void end_flight(Operation& send);
  /// Takes back every message and probe from `sequence` on.
  void take_back(Peer& peer, std::uint64_t sequence);
  void handle_confirm(Peer& peer, const wire::Frame& frame);
  void take_confirm(Peer& peer, Operation& send, const wire::Frame& frame);
  void handle_want(Peer& peer, const wire::Frame& frame);
  void cancel_unwritten(Peer& peer, Operation& send);
  void cancel_from(Operation& first);
  Operation* cancel_next(Operation& send);
  void end_cancel(Operation& send);
  void withdraw_buffer(Operation& send);
  void decide(Operation& send, CauseRef failure);
  void settle(SendQueue& queue);
  void complete(Operation& send);
  void complete_in_order(SendQueue& queue);

  const Context& context_;
  Failures& failures_;
  const Revocations& revocations_;
  Usher& usher_;
  Backlog& backlog_;
  PerSlice<Table<SendQueue>> queues_{context_.shards};
  List<SendQueue, &SendQueue::in_line> held_;  ///< While a replacement catches up.
  CauseRef cancellation_ = make_cause(ErrorCode::cancelled);
  alignas(64) std::atomic<Rank> peers_with_flights_{0};
  Patience patience_;
  Pusher pusher_;
  Bundler bundler_{context_};
};

}  // namespace landfall::protocol
