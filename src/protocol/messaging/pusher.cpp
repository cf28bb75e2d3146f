#include "protocol/messaging/pusher.hpp"

namespace landfall::protocol {
namespace {

/// A record of this node's can wait behind all of them.
constexpr std::uint32_t most_on_their_way = 4;
/// The time that a head may take. A fresh connection's slow start needs most of the round trips.
constexpr int round_trips_in_a_head = 12;
/// The longest head needs over half of this at 10 Gbit/s.
constexpr Duration least_head_time = 6ms;
/// A round trip of more than a few milliseconds is more likely a slow link's queue than its length.
constexpr Duration most_head_time = 30ms;
/// Heads that are too slow then delay records for only a small part of the time.
constexpr int rest_per_overrun = 64;
constexpr Duration longest_rest = 10s;
/// A tile that takes longer may have no receive.
constexpr Duration longest_lead = 20ms;

}  // namespace

std::uint32_t Pusher::charge_for(std::uint32_t size) const {
  return std::max(size, most_head_bytes() / most_on_their_way);
}

void Pusher::note_posted(const Operation& send, Time now) {
  if (send.size <= context_.config.eager_bytes || is_behind_the_lead(send, now)) return;
  leading_priority_ = send.priority;
  leads_until_ = now + longest_lead;
}

void Pusher::note_ended(const Operation& send) {
  if (send.size > context_.config.eager_bytes && send.priority >= leading_priority_)
    leads_until_ = Time{};
}

bool Pusher::has_room_for(const Operation& send) const {
  return !send.is_in_runs() && charged_bytes_ + charge_for(send.size) <= most_head_bytes();
}

std::uint32_t Pusher::longest_head(const Peer& peer) const {
  const bool may_push = peer.out.may_push() && context_.wall_time() >= peer.out.push.rests_until;
  return may_push ? most_head_bytes() : 0;
}

bool Pusher::may_push(const Peer& peer, const Operation& send) const {
  return send.size > context_.config.eager_bytes && send.size <= longest_head(peer) &&
         has_room_for(send) && !is_behind_the_lead(send, context_.wall_time());
}

bool Pusher::lay_out(const Operation& send, std::uint32_t offset, std::uint32_t end,
                     wire::FrameWriter& writer) const {
  const bool is_eager = send.size <= context_.config.eager_bytes;
  if (!is_eager && !send.storage &&
      !context_.host.is_resident(slices_of(send, offset, end - offset)))
    return false;
  const wire::Frame header{.type = wire::FrameType::push,
                           .tag = offset,
                           .id = send.id,
                           .size = end - offset,
                           .extra = !is_eager && end == send.size};
  return Copies::add_copy(send, header, offset, writer);
}

void Pusher::begin(Peer& peer, Operation& send, std::uint32_t written_bytes, Time began) {
  charged_bytes_ += charge_for(send.size);
  Push& push = peer.out.push;
  push.send = &send;
  push.size = send.size;
  push.written = 0;
  push.began = began;
  note_written(peer, written_bytes);
}

void Pusher::note_written(Peer& peer, std::uint32_t end) {
  Push& push = peer.out.push;
  if (end > push.written) ++peer.stream.sent;
  push.written = end;
  push.ends_at = peer.stream.sent;
  if (end == push.size) push.send = nullptr;
}

void Pusher::write(Peer& peer, wire::FrameWriter& writer) {
  Push& push = peer.out.push;
  Operation& send = *push.send;
  const std::uint32_t until = std::min(push.size, push.written + frame_bytes());
  const auto add = [this, &send, &writer, from = push.written, until] {
    return lay_out(send, from, until, writer);
  };
  const bool goes_on = push.is_invited && overrun(peer) == Duration::zero() &&
                       !is_behind_the_lead(send, context_.wall_time());
  if (goes_on && context_.copies.try_in_place(send, add)) return note_written(peer, until);
  writer.add({.type = wire::FrameType::push, .id = send.id, .extra = 1});
  push.ends_at = ++peer.stream.sent;
  push.send = nullptr;
}

void Pusher::handle_acknowledged(Peer& peer) {
  Push& push = peer.out.push;
  if (push.size == 0 || push.send != nullptr || peer.stream.acknowledged < push.ends_at) return;
  push.rests_until =
      context_.wall_time() + std::min(rest_per_overrun * overrun(peer), longest_rest);
  end(peer);
}

Duration Pusher::overrun(const Peer& peer) const {
  const Duration taken = context_.wall_time() - peer.out.push.began;
  if (taken <= least_head_time || !peer.link) return {};
  const Duration allowed = std::clamp(round_trips_in_a_head * peer.link->socket().round_trip(),
                                      least_head_time, most_head_time);
  return std::max(taken - allowed, Duration::zero());
}

void Pusher::end(Peer& peer) {
  Push& push = peer.out.push;
  push.send = nullptr;
  if (push.size > 0) charged_bytes_ -= charge_for(std::exchange(push.size, 0));
}

}  // namespace landfall::protocol
