// How the links pass between the node and its shards.

#include "protocol/messaging/messaging.hpp"
#include "protocol/session/links.hpp"

namespace landfall::protocol {

bool Links::is_settled(const Peer& peer) const {
  return peer.is_live() && peer.link && peer.link->synced && !peer.link->retiring;
}

void Links::by_node(Peer& peer, Function<void()> work) {
  peer.link->awaits_node = true;
  context_.shards.by_node(
      [this, &peer, token = peer.link->token(), work = std::move(work)]() mutable {
        if (!peer.link || peer.link->token() != token) return;
        peer.link->awaits_node = false;
        mark_dirty(peer);
        work();
      });
}

void Links::leave_to_node(Peer& peer, std::span<const std::byte> bytes) {
  by_node(peer, [this, &peer, copy = std::vector(bytes.begin(), bytes.end())] {
    const Token token = peer.link->token();
    turn_->in_service = &peer;
    adopt(peer, peer.lane.collect());
    const std::span<const std::byte> rest = take_frames(peer, copy);
    turn_->in_service = nullptr;
    if (peer.link && peer.link->token() == token) peer.link->keep(rest);
  });
}

void Links::follow_owner(Link& link) {
  const LoopIndex loop = context_.config.loop_of_shard(context_.shards.owner_of(link.peer.rank()));
  if (link.loop() == loop) return;
  link.socket().unwatch();
  link.move_to(loop);
}

/// A flush closes each express lane, or opens it again.
void Links::follow_owners() {
  for (Link& link : turn_->linked) follow_owner(link);
  mark_all_dirty();
}

void Links::lend_shards() {
  Turn& own = turn_.of_node();
  const auto hand_out = [&](auto list, const auto& rank_of) {
    while (!(own.*list).empty()) {
      auto& first = (own.*list).front();
      (own.*list).pop_front();
      (turn_.of_owner(rank_of(first)).*list).push_back(first);
    }
  };
  const auto rank_of_link = [](const Link& link) { return link.peer.rank(); };
  hand_out(&Turn::linked, rank_of_link);
  hand_out(&Turn::active, rank_of_link);
  hand_out(&Turn::holding_confirms, rank_of_link);
  hand_out(&Turn::dirty, [](const Peer& peer) { return peer.rank(); });
  turn_.for_each([look = own.next_look.exchange(never)](Turn& turn) { turn.next_look = look; });
}

bool Links::has_work_for(ShardIndex shard) const {
  const Turn& turn = turn_[shard];
  return !turn.dirty.empty() || !turn.holding_confirms.empty() || turn.next_look.load() != never;
}

void Links::recall_shards() {
  turn_.for_each([&own = turn_.of_node()](Turn& turn) {
    own.linked.merge(turn.linked, [](const Link& one, const Link& other) {
      return one.last_used < other.last_used;
    });
    own.holding_confirms.merge(turn.holding_confirms, [](const Link& one, const Link& other) {
      return one.held_until < other.held_until;
    });
    own.active.splice(own.active.end(), turn.active);
    own.dirty.splice(own.dirty.end(), turn.flushing);
    own.dirty.splice(own.dirty.end(), turn.dirty);
    own.next_look = std::min(own.next_look.load(), turn.next_look.load());
  });
}

}  // namespace landfall::protocol
