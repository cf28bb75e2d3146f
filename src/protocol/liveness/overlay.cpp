#include "protocol/liveness/overlay.hpp"

#include <cmath>

#include "protocol/engine.hpp"

namespace landfall::protocol {

/// Distances grow geometrically, which keeps every rank within a few hops of every other.
Overlay::Overlay(Engine& engine) : engine_(engine) {
  const Rank size = engine.size();
  const unsigned count = engine.config().watched_each_way;
  Rank distance = 0;
  for (unsigned i = 0; i < count; ++i) {
    distance = std::max(distance + 1, static_cast<Rank>(std::pow(size / 2, 1.0 * i / count)));
    if (distance > size / 2) break;
    steps_.insert(steps_.end(), {distance, size - distance});
  }
  for (const Rank step : steps_) {
    engine.peer((engine.config().rank + step) % size).reputation.is_watcher = true;
  }
  // A rank that missed a fence may have no other way to hear of that replacement.
  for (Peer& peer : engine.peers()) {
    if (peer.member.generation > 0) publish(peer);
  }
}

bool Overlay::is_neighbour(const Peer& peer) const {
  return peer.reputation.is_watcher || &peer == ring_[0] || &peer == ring_[1] ||
         &peer == revisited_;
}

bool Overlay::is_sound(const Peer& peer) {
  return peer.is_live() && !peer.unadmitted && !peer.reputation.doubted() &&
         !peer.reputation.departed;
}

void Overlay::accuse(Peer& peer) {
  Reputation& reputation = peer.reputation;
  // A ring neighbour stops being one as soon as it is doubted.
  const bool is_doubt = is_neighbour(peer) || reputation.doubt.raised_here;
  // While a doubt stands, the accused checks on its peers anyway.
  if (reputation.departed || (!is_doubt && reputation.doubted())) return;
  if ((is_doubt ? reputation.doubt : reputation.complaint).set(true)) publish(peer);
}

void Overlay::acquit(Peer& peer) {
  if (engine_.sessions().end_cause() || peer.reputation.departed) return;
  if (peer.reputation.complaint.set(false)) publish(peer);
  if (peer.link && peer.link->synced && peer.reputation.doubt.set(false)) publish(peer);
}

void Overlay::note_departure(Peer& peer) {
  if (!std::exchange(peer.reputation.departed, true)) publish(peer);
}

void Overlay::note_restart(Peer& peer) {
  peer.reputation.doubt.version = peer.reputation.complaint.version = 0;
  publish(peer);
}

void Overlay::publish(Peer& peer) {
  peer.reputation.stamp = ++stamp_;
  peer.in_the_news.unlink();
  news_.push_back(peer);
  note_change();
}

bool Overlay::handle_news(const wire::Frame& frame, std::span<const std::byte> payload) {
  if (payload.size() != sizeof(wire::Member)) return false;
  const auto member = wire::load<wire::Member>(payload);
  if (member.rank >= engine_.size()) return false;
  Peer& peer = engine_.peer(member.rank);
  if (!engine_.sessions().learn(member) || member.life != peer.member.life) return true;

  if (frame.code == ErrorCode::peer_left && !peer.reputation.departed) {
    note_departure(peer);
    engine_.sessions().handle_departure(peer);
  } else if (!peer.reputation.departed) {
    const bool is_new_doubt = peer.reputation.doubt.hear(frame.id);
    if (peer.reputation.complaint.hear(frame.tag) || is_new_doubt) publish(peer);
  }
  return true;
}

bool Overlay::has_news_for(const Peer& peer) const {
  return peer.link->news_told < stamp_ && (is_neighbour(peer) || peer.link->news_told > 0);
}

bool Overlay::tell_news(Peer& peer, wire::FrameWriter& writer) {
  if (!has_news_for(peer)) return true;
  std::uint64_t& told = peer.link->news_told;
  auto item = news_.end();
  while (item != news_.begin() && std::prev(item)->reputation.stamp > told) --item;
  for (; item != news_.end(); ++item) {
    if (!writer.has_room()) return false;
    writer.add({.type = wire::FrameType::news,
                .code = item->reputation.departed ? ErrorCode::peer_left : ErrorCode::ok,
                .tag = item->reputation.complaint.version,
                .id = item->reputation.doubt.version,
                .size = sizeof(wire::Member)},
               wire::bytes_of(item->member));
    told = item->reputation.stamp;
  }
  told = stamp_;
  return true;
}

void Overlay::handle_turn() {
  if (!std::exchange(ring_is_stale_, false)) return;
  const Rank size = engine_.size();
  const Rank self = engine_.self().rank();
  for (std::size_t side = 0; side < ring_.size(); ++side) {
    ring_[side] = nullptr;
    for (Rank distance = 1; distance < size && ring_[side] == nullptr; ++distance) {
      Peer& peer = engine_.peer((side == 0 ? self + distance : self + size - distance) % size);
      if (is_sound(peer)) engine_.links().mark_dirty(*(ring_[side] = &peer));
    }
  }
  for (const Rank step : steps_) engine_.links().mark_dirty(engine_.peer((self + step) % size));
}

/// Nobody else would withdraw these doubts, and a partition that has healed would stay apart.
/// A doubted rank is on no ring, so a revocation too may have no other way to it.
void Overlay::revisit_a_doubt() {
  next_revisit_ = engine_.now() + engine_.config().redial_after();
  const Rank last = (revisited_ != nullptr ? *revisited_ : engine_.self()).rank();
  revisited_ = nullptr;
  for (Rank distance = 1; distance <= engine_.size() && revisited_ == nullptr; ++distance) {
    Peer& peer = engine_.peer((last + distance) % engine_.size());
    const Reputation& reputation = peer.reputation;
    const bool has_business =
        reputation.doubt.raised_here || !engine_.revocations().are_known_to(peer);
    if (peer.is_live() && reputation.doubted() && has_business && !reputation.is_watcher &&
        !reputation.departed) {
      revisited_ = &peer;
    }
  }
}

void Overlay::handle_tick() {
  if (engine_.now() >= next_revisit_) revisit_a_doubt();
  if (!std::exchange(vouching_is_stale_, false)) return;
  find_the_vouched();
  for (Peer& peer : engine_.peers()) {
    if (!peer.reputation.vouched) engine_.liveness().attend(peer);
  }
}

void Overlay::find_the_vouched() {
  for (Peer& peer : engine_.peers()) peer.reputation.vouched = false;
  // Whoever accuses this node may be trying to send to it, so it checks on all that it waits for.
  const Reputation& own = engine_.self().reputation;
  if (own.doubted() || own.complaint.stands()) return;

  std::vector<Rank> reached{engine_.self().rank()};
  for (std::size_t i = 0; i < reached.size(); ++i) {
    for (const Rank step : steps_) {
      Peer& peer = engine_.peer((reached[i] + step) % engine_.size());
      if (peer.reputation.vouched || !is_sound(peer)) continue;
      peer.reputation.vouched = true;
      reached.push_back(peer.rank());
    }
  }
}

}  // namespace landfall::protocol
