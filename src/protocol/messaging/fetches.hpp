#pragma once

#include "protocol/messaging/context.hpp"
#include "protocol/messaging/early_budget.hpp"
#include "protocol/messaging/hauls.hpp"
#include "protocol/messaging/invitations.hpp"
#include "protocol/peer.hpp"

namespace landfall::protocol {

class Deliveries;

/// Gets each announced message's bytes into its receive: as its sender pushes them, or else
/// through the movers.
///
/// A head lands in place only where that can neither wait nor crash. Otherwise it is held, and a
/// copier takes the page faults. Whatever is still missing then is pulled last.
class Fetches {
 public:
  Fetches(const Context& context, EarlyBudget& budget, Deliveries& deliveries)
      : context_(context), budget_(budget), deliveries_(deliveries) {}

  Invitation invitation_for(const Peer& peer);
  /// A message comes with all of its payload.
  void note_eager(Peer& peer, std::uint64_t size);

  /// Has `read` put more of a pushed frame's payload straight into its receive's buffer, and
  /// returns how much that says it did. Nothing if the bytes must come by `take_pushed` instead.
  std::optional<std::size_t> read_pushed(Peer& peer, PushedFrame& frame,
                                         absl::FunctionRef<std::size_t(std::span<std::byte>)> read);
  void take_pushed(Peer& peer, PushedFrame& frame, std::span<const std::byte> bytes);
  /// All of the frame's payload has come, with the right checksum.
  void handle_push(Peer& peer, const wire::Frame& frame);
  /// No more will come of the peer's open heads.
  void close_heads(Peer& peer);

  /// It copies what has arrived already, so it may not be called from within a post.
  void begin(Operation& receive);
  /// Follows each release of the buffer. Decides the receive if nothing is left to fetch.
  void advance(Operation& receive);
  void abort(Operation& receive);
  /// The buffer must not be `in_copy`.
  void drop_head(Operation& receive);
  /// Pulls the bundled messages that have matched since the last call.
  void start_hauls();
  Hauls& hauls() { return hauls_; }

 private:
  void note_busy(const Peer& peer);
  /// Null unless that message has an open head.
  static Head* find(Peer& peer, std::uint64_t message_id);
  void close(Head& head);
  void pull(Operation& receive, std::uint64_t from, std::uint64_t to);
  /// False if the bytes have neither landed, nor has the head room to hold them.
  bool land_or_hold(Operation& receive, std::span<const std::byte> bytes);
  void end(Operation& receive);

  const Context& context_;
  EarlyBudget& budget_;
  Deliveries& deliveries_;
  Invitations invitations_;
  Hauls hauls_{context_};
};

}  // namespace landfall::protocol
