#pragma once

#include "protocol/messaging/context.hpp"
#include "protocol/messaging/early_budget.hpp"
#include "protocol/messaging/invitations.hpp"
#include "protocol/peer.hpp"

namespace landfall::protocol {

class Deliveries;

/// Gets each announced message's bytes into its receive: the head as its sender pushes it, and the
/// rest through the movers.
///
/// A head lands in place only where that can neither wait nor crash. Otherwise it is held, and a
/// copier takes the page faults. Whatever is still missing then is pulled last.
class Fetches {
 public:
  Fetches(const Context& context, EarlyBudget& budget, Deliveries& deliveries)
      : context_(context), budget_(budget), deliveries_(deliveries) {}

  Invitation invitation_for(const Peer& peer);
  /// A message has come with its payload.
  void note_eager(Peer& peer, std::uint64_t size);

  /// For each announcement, so that the frames which follow go to `head`, or nowhere.
  void open(Peer& peer, Head* head);
  void handle_push(Peer& peer, const wire::Frame& frame, std::span<const std::byte> payload);
  /// No more will come of the peer's open head.
  void close_head(Peer& peer);

  /// It copies what has arrived already, so it may not be called from within a post.
  void begin(Operation& receive);
  /// Follows each release of the buffer. Decides the receive if nothing is left to fetch.
  void advance(Operation& receive);
  void abort(Operation& receive);
  /// The buffer must not be `in_copy`.
  void drop_head(Operation& receive);

 private:
  void note_busy(const Peer& peer);
  void pull(Operation& receive, std::uint64_t from, std::uint64_t to);
  /// False if the bytes have neither landed, nor has the head room to hold them.
  bool land_or_hold(Operation& receive, std::span<const std::byte> bytes);
  void end(Operation& receive);

  const Context& context_;
  EarlyBudget& budget_;
  Deliveries& deliveries_;
  Invitations invitations_;
};

}  // namespace landfall::protocol
