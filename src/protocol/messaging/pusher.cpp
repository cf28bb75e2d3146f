#include "protocol/messaging/pusher.hpp"

namespace landfall::protocol {
namespace {

/// A record of this node's can wait behind all of them.
constexpr std::uint32_t most_on_their_way = 4;
/// A message may be this many times the least head, and twice the present one. A longer one would
/// gain too little.
constexpr std::uint64_t most_heads_in_a_message = 16;
/// A head may take this long to send. Its tail's first grant is back after one.
constexpr double round_trips_in_a_head = 2.5;
/// However short the path, a pull wakes four more threads, and each may find its core asleep.
constexpr Duration shortest_head = 3ms;
/// A round trip of more than a few milliseconds is more likely a slow link's queue than its length.
constexpr Duration longest_head = 20ms;

using Seconds = std::chrono::duration<double>;

}  // namespace

bool Pusher::has_room() const { return on_their_way_ < most_on_their_way; }

std::uint32_t Pusher::longest_whole(const Peer& peer) const {
  return peer.out.may_push() ? limit_for(peer) : 0;
}

std::uint32_t Pusher::head_for(const Peer& peer, const Operation& send) const {
  const std::uint32_t limit = limit_for(peer);
  const auto longest =
      std::max<std::uint64_t>(most_heads_in_a_message * least_head_bytes(), 2 * limit);
  if (!peer.out.may_push() || send.size <= least_head_bytes() || send.is_in_runs() ||
      send.size > longest)
    return 0;
  // A head only fills an idle link. A whole block also saves the movers' work at both ends.
  if (send.size <= limit) return has_room() ? send.size : 0;
  return on_their_way_ == 0 ? limit : 0;
}

bool Pusher::lay_out(const Operation& send, std::uint32_t offset, std::uint32_t end,
                     std::uint32_t head_bytes, wire::FrameWriter& writer) const {
  const bool is_eager = send.size <= least_head_bytes();
  if (!is_eager && !send.storage &&
      !context_.host.is_resident(slices_of(send, offset, end - offset)))
    return false;
  const wire::Frame header{.type = wire::FrameType::push,
                           .tag = offset,
                           .id = send.id,
                           .size = end - offset,
                           .extra = !is_eager && end == head_bytes};
  return Copies::add_copy(send, header, offset, writer);
}

void Pusher::begin(Peer& peer, Operation& send, std::uint32_t written_bytes, Time began) {
  ++on_their_way_;
  Push& push = peer.out.push;
  push.send = &send;
  push.size = send.head_bytes;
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
  const auto add = [&] { return lay_out(send, push.written, until, push.size, writer); };
  if (context_.copies.try_in_place(send, add)) return note_written(peer, until);
  writer.add({.type = wire::FrameType::push, .id = send.id});
  ++peer.stream.sent;
  end(peer);
}

void Pusher::handle_acknowledged(Peer& peer) {
  const Push& push = peer.out.push;
  if (push.size == 0 || push.send != nullptr || peer.stream.acknowledged < push.ends_at) return;
  adapt_limit(peer);
  end(peer);
}

/// The time that the last head took includes any queue, so heads shrink when several senders meet.
void Pusher::adapt_limit(Peer& peer) {
  constexpr double most_growth = 4;
  constexpr std::size_t most_heads = wire::max_head_bytes / wire::max_eager_bytes;
  Push& push = peer.out.push;
  const std::uint32_t limit = push.limit_bytes;
  if (push.size < least_head_bytes() || !peer.link) return;
  const Seconds round_trip = peer.link->socket().round_trip();
  const Seconds allowed =
      std::clamp<Seconds>(round_trips_in_a_head * round_trip, shortest_head, longest_head);
  const Seconds sending = context_.wall_time() - push.began - round_trip;
  const double growth = sending * most_growth <= allowed ? most_growth : allowed / sending;
  // A short head that was quick says nothing against the limit.
  if (growth >= 1 && push.size * growth <= limit) return;
  push.limit_bytes = std::min<double>(push.size * growth, most_heads * least_head_bytes());
}

void Pusher::end(Peer& peer) {
  Push& push = peer.out.push;
  push.send = nullptr;
  if (std::exchange(push.size, 0) > 0) --on_their_way_;
}

}  // namespace landfall::protocol
