#include "protocol/messaging/fetches.hpp"

#include "protocol/bulk/bulk.hpp"
#include "protocol/messaging/deliveries.hpp"

namespace landfall::protocol {

/// A sender with a stream of blocks has no round trip to save, and neither has one whose heads wait
/// for their receives.
Invitation Fetches::invitation_for(const Peer& peer) {
  if (peer.in.pulls > 0 || peer.in.early_pushes > 0) return {};
  return invitations_.invitation_for(peer.rank(), context_.wall_time());
}

void Fetches::note_eager(Peer& peer, std::uint64_t size) {
  if (size < Invitations::least_block_bytes || peer.in.pulls > 0) return;
  note_busy(peer);
  invitations_.note_idle(peer.rank(), context_.wall_time());
}

void Fetches::note_busy(const Peer& peer) {
  if (context_.is_self(peer)) return;
  const auto evicted = invitations_.note_busy(peer.rank(), context_.wall_time());
  if (evicted && context_.peer(*evicted).in.invitation != Invitation{})
    context_.sessions.acknowledge(context_.peer(*evicted));
}

void Fetches::open(Peer& peer, Head* head) {
  close_head(peer);
  if (head != nullptr) peer.in.open_head.push_back(*head);
}

void Fetches::close_head(Peer& peer) {
  if (peer.in.open_head.empty()) return;
  Head& head = peer.in.open_head.front();
  head.open.unlink();
  if (head.receive != nullptr) advance(*head.receive);
}

void Fetches::handle_push(Peer& peer, const wire::Frame& frame,
                          std::span<const std::byte> payload) {
  // The sender waits to hear that the head is off the network.
  if (frame.extra != 0) context_.sessions.acknowledge(peer);
  if (peer.in.open_head.empty()) return;
  Head& head = peer.in.open_head.front();
  if (frame.id != head.message_id) return;
  if (payload.empty() || frame.tag != head.arrived || payload.size() > head.size - head.arrived)
    return close_head(peer);

  if (!head.held && !land_or_hold(*head.receive, payload)) return close_head(peer);
  if (head.held) std::copy_n(payload.data(), payload.size(), &head.held[head.arrived]);
  head.arrived += payload.size();
  if (head.arrived == head.size) close_head(peer);
}

void Fetches::begin(Operation& receive) {
  Peer& peer = context_.peer(receive.peer());
  receive.stage = Operation::Stage::pulling;
  if (peer.in.pulls++ == 0) note_busy(peer);

  if (receive.runs && receive.runs->reserve_packing(receive.size)) {
    receive.storage = std::make_unique_for_overwrite<std::byte[]>(receive.size);
    receive.pieces.emplace_back(receive.storage.get(), receive.size);
  }

  Head* const head = receive.head.get();
  if (head == nullptr) return pull(receive, 0, receive.size);
  head->receive = &receive;
  if (head->size < receive.size) pull(receive, head->size, receive.size);
  if (head->arrived > 0 && !land_or_hold(receive, {head->held.get(), head->arrived}))
    head->open.unlink();
  if (head->charge == 0) head->held.reset();
  advance(receive);
}

bool Fetches::land_or_hold(Operation& receive, std::span<const std::byte> bytes) {
  Head& head = *receive.head;
  if (context_.copies.try_to_land(receive, head.landed, bytes)) {
    head.landed += bytes.size();
    return true;
  }
  Inflow& from = context_.peer(receive.peer()).in;
  if (!budget_.admits(from, head.size)) return false;
  budget_.charge(from, head.charge = head.size);
  if (!head.held) head.held = std::make_unique_for_overwrite<std::byte[]>(head.size);
  return true;
}

void Fetches::drop_head(Operation& receive) {
  if (const auto head = std::move(receive.head))
    budget_.refund(context_.peer(receive.peer()).in, head->charge);
}

void Fetches::pull(Operation& receive, std::uint64_t from, std::uint64_t to) {
  receive.with_movers = true;
  ++context_.peer(receive.peer()).transfers;
  const Transfer transfer{.operation = &receive,
                          .message_id = receive.message_id,
                          .peer = receive.peer(),
                          .priority = receive.priority};
  context_.host.tell_bulk(
      [transfer, from, to](Bulk& bulk) { bulk.puller().pull(transfer, from, to); });
}

void Fetches::advance(Operation& receive) {
  if (receive.in_copy) return;
  if (receive.head && receive.bad_buffer == BadBuffer::none) {
    Head& head = *receive.head;
    if (head.open.is_linked()) return;
    if (head.held && !std::exchange(head.went_to_copier, true))
      return context_.copies.land_aside(context_.peer(receive.peer()), receive);
    if (head.landed < head.size) {
      if (receive.with_movers) return;
      pull(receive, head.landed, head.size);
    }
    drop_head(receive);
  }
  if (receive.with_movers) return;
  end(receive);
  if (receive.runs && receive.storage && receive.bad_buffer == BadBuffer::none)
    return context_.copies.land_aside(context_.peer(receive.peer()), receive);
  deliveries_.handle_filled(receive);
}

void Fetches::abort(Operation& receive) {
  end(receive);
  if (receive.with_movers)
    context_.host.tell_bulk([&receive](Bulk& bulk) { bulk.puller().abort(receive); });
}

void Fetches::end(Operation& receive) {
  if (receive.head) receive.head->open.unlink();
  if (--context_.peer(receive.peer()).in.pulls == 0)
    invitations_.note_idle(receive.peer(), context_.wall_time());
}

}  // namespace landfall::protocol
