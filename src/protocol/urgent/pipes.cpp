#include "protocol/urgent/pipes.hpp"

#include "protocol/session/connector.hpp"
#include "protocol/urgent/lane.hpp"
#include "protocol/urgent/usher.hpp"

namespace landfall::protocol {

/// A detour would tie up a relay's sockets, and wait for its turns.
bool Pipes::may_connect(const Peer& peer) const {
  return usher_.lane() != nullptr && peer.is_live() && peer.link && !peer.link->retiring &&
         connector_.has_sockets_to_spare() &&
         connector_.routes().route_to(peer.rank(), peer.member.life).kind != Route::Kind::detour;
}

bool Pipes::is_current(const wire::Greeting& greeting) const {
  if (greeting.sender.rank >= context_.size()) return false;
  const Peer& peer = context_.peer(greeting.sender.rank);
  return greeting.sender.life == peer.member.life && greeting.session == peer.session &&
         peer.is_live() && peer.link;
}

void Pipes::want(Rank rank) {
  const auto found = pairs_.find(rank);
  if (rank != context_.config.rank && (found == pairs_.end() || !found->second.outgoing))
    wanted_.insert(rank);
}

void Pipes::prepare_for(Rank rank) {
  constexpr std::size_t most_peers_prepared = 32;
  if (usher_.lane() != nullptr && pairs_.size() + wanted_.size() < most_peers_prepared) want(rank);
}

bool Pipes::dial(const Peer& peer) {
  if (!peer.link || !peer.link->synced) return !peer.link && peer.out.pending == 0;
  Pair& pair = pairs_[peer.rank()];
  if (pair.outgoing || pair.dialled_at != never || context_.now() < pair.not_before ||
      !may_connect(peer))
    return true;
  pair.dialled_at = context_.now();
  if (!connector_.dial_urgent(peer.rank())) pair.dialled_at = never;
  return true;
}

wire::Greeting Pipes::answer(const wire::Greeting& greeting, wire::Greeting answer) const {
  const bool is_welcome = greeting.target_life == answer.sender.life && is_current(greeting) &&
                          may_connect(context_.peer(greeting.sender.rank));
  answer.session = greeting.session;
  answer.verdict = is_welcome ? wire::Verdict::accepted : wire::Verdict::not_yet;
  return answer;
}

void Pipes::handle_greeted(Greeted greeted) {
  const Peer& peer = context_.peer(greeted.mine.target_rank);
  const bool is_outgoing = greeted.was_dialled();
  if (greeted.theirs.verdict != wire::Verdict::accepted ||
      greeted.theirs.sender.rank != peer.rank() || !is_current(greeted.theirs)) {
    if (is_outgoing) handle_dial_failed(peer.rank(), {DialFailure::Kind::busy, {}, {}});
    return;
  }
  Pair& pair = pairs_[peer.rank()];
  std::shared_ptr<Pipe>& pipe = is_outgoing ? pair.outgoing : pair.incoming;
  close(pipe);
  pipe = std::make_shared<Pipe>(
      peer.rank(), std::move(greeted.connection),
      wire::first_position((is_outgoing ? greeted.mine : greeted.theirs).nonce));
  usher_.lane()->attach(pipe, is_outgoing);
  if (is_outgoing) {
    pair.dialled_at = never;
    pair.acknowledged_bytes = 0;
    pair.unmoved_since = never;
    outgoing_[pipe->connection.token()] = peer.rank();
  } else {
    pipe->connection.socket().unwatch();
    pipe->connection.move_to(urgent_loop);
    // If it has turned this node down, it had yet to declare any channel urgent.
    if (!std::exchange(pair.has_called, true) && pair.not_before != Time{}) {
      pair.not_before = {};
      want(peer.rank());
    }
  }
}

/// The peer may not have declared any channel urgent, and may never do so.
void Pipes::handle_dial_failed(Rank rank, const DialFailure& failure) {
  const auto found = pairs_.find(rank);
  if (found == pairs_.end() || !failure.has_ended()) return;
  found->second.dialled_at = never;
  if (!found->second.outgoing) give_up_outgoing(found->second);
}

void Pipes::give_up_outgoing(Pair& pair) {
  close(pair.outgoing);
  pair.backoff.note_failure();
  pair.not_before = context_.now() + pair.backoff.delay(20 * context_.config.pace());
}

/// The far end writes nothing, so it has closed.
bool Pipes::handle_socket(Token token) {
  const auto found = outgoing_.find(token);
  if (found == outgoing_.end()) return false;
  Pair& pair = pairs_[found->second];
  std::byte byte{};
  const iovec into{&byte, 1};
  const Moved moved = pair.outgoing->connection.socket().read({&into, 1});
  if (moved.error != 0 || moved.bytes > 0) give_up_outgoing(pair);
  return true;
}

void Pipes::take_turn(bool is_tick) {
  UrgentLane& lane = *usher_.lane();
  if (lane.has_news()) {
    for (const auto& [pipe, is_corrupt] : lane.take_breakages()) {
      if (is_corrupt) context_.reporter.note_corruption(pipe->peer);
      const auto found = pairs_.find(pipe->peer);
      if (found == pairs_.end()) continue;
      if (found->second.incoming == pipe) close(found->second.incoming);
      if (found->second.outgoing == pipe) give_up_outgoing(found->second);
    }
  }
  if (!std::exchange(has_seen_lane_, true)) {
    for (const Peer& peer : context_.peers.in_use()) {
      if (peer.link) prepare_for(peer.rank());
    }
  }
  std::erase_if(wanted_, [this](Rank rank) { return dial(context_.peer(rank)); });
  if (!is_tick) return;
  const bool is_short = connector_.excess_sockets() > 0;
  for (auto& [rank, pair] : pairs_) {
    if (pair.dialled_at < context_.now() - 2 * context_.config.connect_timeout())
      connector_.abandon(rank, wire::Purpose::urgent);
    if (is_short) close(pair.incoming);
    if (pair.outgoing) is_short ? give_up_outgoing(pair) : check_progress(pair);
  }
}

/// A middlebox may have forgotten this one connection, and TCP would take minutes to give it up.
void Pipes::check_progress(Pair& pair) {
  Pipe& pipe = *pair.outgoing;
  if (!pipe.has_written.exchange(false) && pair.unmoved_since == never) return;
  const Socket& socket = pipe.connection.socket();
  const std::uint64_t bytes = socket.acknowledged_bytes();
  const bool has_moved = std::exchange(pair.acknowledged_bytes, bytes) != bytes;
  if (has_moved) pair.backoff.reset();
  if (socket.undelivered_bytes() == 0) {
    pair.unmoved_since = never;
  } else if (has_moved || pair.unmoved_since == never) {
    pair.unmoved_since = context_.now();
  } else if (context_.now() - pair.unmoved_since >= context_.config.redial_after()) {
    give_up_outgoing(pair);
  }
}

void Pipes::drop(Rank rank) {
  auto entry = pairs_.extract(rank);
  if (!entry) return;
  close(entry.mapped().incoming);
  close(entry.mapped().outgoing);
  if (entry.mapped().dialled_at != never) connector_.abandon(rank, wire::Purpose::urgent);
}

/// A reader or a writer may still be inside, and the last to let go destroys the socket.
void Pipes::close(std::shared_ptr<Pipe>& pipe) {
  if (!pipe) return;
  usher_.lane()->detach(*pipe);
  outgoing_.erase(pipe->connection.token());
  pipe->connection.socket().abort();
  pipe->connection.socket().shut_down();
  pipe.reset();
}

}  // namespace landfall::protocol
