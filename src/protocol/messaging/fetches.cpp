#include "protocol/messaging/fetches.hpp"

#include "protocol/bulk/bulk.hpp"
#include "protocol/messaging/deliveries.hpp"
#include "wire/checksum.hpp"

namespace landfall::protocol {
namespace {

bool continues(const Head& head, const PushedFrame& frame) {
  return frame.header.tag + frame.arrived == head.arrived &&
         frame.left_bytes() <= head.size - head.arrived;
}

bool is_pushing_to_a_receive(const Inflow& from) {
  return std::ranges::any_of(from.open_heads, [](const Head& head) {
    return head.receive != nullptr && !head.receive->eager;
  });
}

}  // namespace

/// A sender with a stream of blocks has no round trip to save, and neither has one whose heads wait
/// for their receives.
Invitation Fetches::invitation_for(const Peer& peer) {
  const Shards::Guard guard(context_.shards);
  Invitation invitation;
  if (peer.in.pulls <= (is_pushing_to_a_receive(peer.in) ? 1U : 0U) && peer.in.early_pushes == 0)
    invitation = invitations_.invitation_for(peer.rank(), context_.wall_time());
  invitation.bundling = hauls_.wish();
  return invitation;
}

void Fetches::note_eager(Peer& peer, std::uint64_t size) {
  if (size < Invitations::least_block_bytes || peer.in.pulls > 0) return;
  const Shards::Guard guard(context_.shards);
  note_busy(peer);
  invitations_.note_idle(peer.rank(), context_.wall_time());
}

void Fetches::note_busy(const Peer& peer) {
  if (context_.is_self(peer)) return;
  const Shards::Guard guard(context_.shards);
  const auto evicted = invitations_.note_busy(peer.rank(), context_.wall_time());
  // One in another shard hears of it with its next acknowledgement.
  if (evicted && context_.shards.may_touch(*evicted) &&
      context_.peer(*evicted).in.invitation != Invitation{})
    context_.sessions.acknowledge(context_.peer(*evicted));
}

void Fetches::close_heads(Peer& peer) {
  while (!peer.in.open_heads.empty()) close(peer.in.open_heads.front());
}

void Fetches::close(Head& head) {
  head.open.unlink();
  head.arrived = head.verified;
  head.landed = std::min(head.landed, head.verified);
  if (head.receive != nullptr) advance(*head.receive);
}

Head* Fetches::find(Peer& peer, std::uint64_t message_id) {
  auto& heads = peer.in.open_heads;
  if (heads.empty()) return nullptr;
  Head& head = heads.back().message_id == message_id ? heads.back() : heads.front();
  return head.message_id == message_id ? &head : nullptr;
}

std::optional<std::size_t> Fetches::read_pushed(
    Peer& peer, PushedFrame& frame, absl::FunctionRef<std::size_t(std::span<std::byte>)> read) {
  Head* const head = find(peer, frame.header.id);
  if (head == nullptr || head->held || !continues(*head, frame) || !peer.in.is_read_in_place)
    return std::nullopt;
  const auto place = context_.copies.prepare(*head->receive, head->arrived, frame.left_bytes());
  if (place.empty()) return std::nullopt;
  const std::size_t bytes = read(place);
  frame.checksum = context_.copies.checksum(*head->receive, head->arrived, bytes, frame.checksum);
  frame.arrived += bytes;
  head->landed = head->arrived += bytes;
  // A buffer may overlap itself or another, and then its bytes change under the checksum.
  if (frame.left_bytes() == 0 && !frame.is_intact()) peer.in.is_read_in_place = false;
  return bytes;
}

void Fetches::take_pushed(Peer& peer, PushedFrame& frame, std::span<const std::byte> bytes) {
  Head* const head = find(peer, frame.header.id);
  const bool is_next = head != nullptr && continues(*head, frame);
  frame.checksum = wire::checksum(bytes, frame.checksum);
  frame.arrived += bytes.size();
  if (head == nullptr) return;
  if (!is_next || (!head->held && !land_or_hold(*head->receive, bytes))) return close(*head);
  if (head->held) std::copy_n(bytes.data(), bytes.size(), &head->held[head->arrived]);
  head->arrived += bytes.size();
}

void Fetches::handle_push(Peer& peer, const wire::Frame& frame) {
  // The sender waits to hear that the head is off the network.
  if (frame.extra != 0) context_.sessions.acknowledge(peer);
  Head* const head = find(peer, frame.id);
  if (head != nullptr) {
    head->verified = head->arrived;
    if (frame.size == 0 || head->arrived == head->size) return close(*head);
  }
  // The sender cuts its head short when it hears that its invitation has ended.
  if (peer.in.invitation.may_push && !invitation_for(peer).may_push)
    context_.sessions.acknowledge(peer);
}

void Fetches::begin(Operation& receive) {
  Peer& peer = context_.peer(receive.peer());
  receive.stage = Operation::Stage::pulling;
  if (!receive.eager && peer.in.pulls++ == 0) note_busy(peer);

  if (!receive.eager && receive.runs && receive.runs->reserve_packing(receive.size)) {
    receive.storage = std::make_unique_for_overwrite<std::byte[]>(receive.size);
    receive.pieces.emplace_back(receive.storage.get(), receive.size);
  }

  if (receive.place && hauls_.add(receive)) return;
  Head* const head = receive.head.get();
  if (head == nullptr) return pull(receive, 0, receive.size);
  head->receive = &receive;
  if (head->arrived > 0 && !land_or_hold(receive, {head->held.get(), head->arrived}))
    head->open.unlink();
  if (!head->awaits_copier) head->held.reset();
  advance(receive);
}

bool Fetches::land_or_hold(Operation& receive, std::span<const std::byte> bytes) {
  Head& head = *receive.head;
  if (context_.copies.try_to_land(receive, head.landed, bytes)) {
    head.landed += bytes.size();
    return true;
  }
  // An eager one is held as a record would be, since its sender does not expect a pull.
  if (!receive.eager) {
    Inflow& from = context_.peer(receive.peer()).in;
    const Shards::Guard guard(context_.shards);
    if (!budget_.admits(from, head.size)) return false;
    budget_.charge(from, head.charge = head.size);
  }
  head.awaits_copier = true;
  if (!head.held) head.held = std::make_unique_for_overwrite<std::byte[]>(head.size);
  return true;
}

void Fetches::drop_head(Operation& receive) {
  const auto head = std::move(receive.head);
  if (!head || head->charge == 0) return;
  const Shards::Guard guard(context_.shards);
  budget_.refund(context_.peer(receive.peer()).in, head->charge);
}

void Fetches::start_hauls() {
  hauls_.start([this](Operation& whole) { pull(whole, 0, whole.size); });
}

void Fetches::pull(Operation& receive, std::uint64_t from, std::uint64_t to) {
  context_.loans.begin(context_.peer(receive.peer()), receive);
  const BundlePlace place = std::exchange(receive.place, {});
  const Transfer transfer{.operation = &receive,
                          .message_id = place ? place.number : receive.message_id,
                          .peer = receive.peer(),
                          .priority = receive.priority,
                          .origin = place.offset};
  context_.host.tell_bulk(
      [transfer, from, to](Bulk& bulk) { bulk.puller().pull(transfer, from, to); });
}

void Fetches::advance(Operation& receive) {
  if (receive.in_copy) return;
  if (receive.place) return pull(receive, 0, receive.size);
  if (receive.head && receive.bad_buffer == BadBuffer::none) {
    Head& head = *receive.head;
    if (head.open.is_linked()) return;
    if (head.held && !std::exchange(head.went_to_copier, true))
      return context_.copies.land_aside(context_.peer(receive.peer()), receive);
    if (receive.eager && head.landed < head.arrived) {
      receive.bad_buffer = BadBuffer::receivers;
    } else if (head.landed < head.size) {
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
  if (const Operation* const pulled = receive.with_movers ? &receive : hauls_.remove(receive))
    context_.host.tell_bulk([pulled](Bulk& bulk) { bulk.puller().abort(*pulled); });
}

void Fetches::end(Operation& receive) {
  if (receive.head) receive.head->open.unlink();
  if (receive.eager || --context_.peer(receive.peer()).in.pulls > 0) return;
  const Shards::Guard guard(context_.shards);
  invitations_.note_idle(receive.peer(), context_.wall_time());
}

}  // namespace landfall::protocol
