#include "protocol/liveness/liveness.hpp"

#include <fmt/format.h>

#include <cerrno>

#include "protocol/engine.hpp"

namespace landfall::protocol {
namespace {

/// A member listens for as long as it lives. The repeats allow for a firewall's brief reset.
constexpr std::uint8_t refusals_that_prove_a_crash = 4;
/// More than this without an acknowledgement is a record that will never arrive whole.
constexpr std::uint32_t max_trickling_links = 3;

/// One control connection after another has come to nothing, so moving bulk is no excuse.
bool is_flapping(const Peer& peer) {
  return peer.counters.connections - peer.vitals.acknowledged_on > 8;
}

bool has_undelivered(const Peer& peer) { return peer.out.has_output() || peer.stream.unsettled(); }

void note_unstuck(Peer& peer) {
  peer.vitals.acknowledged_on = peer.counters.connections;
  peer.vitals.trickling_links = 0;
  peer.vitals.reconnected = peer.vitals.was_busy = false;
}

void keep_since(Time& since, bool holds, Time now) { since = holds ? std::min(since, now) : never; }

}  // namespace

void Liveness::note_heard(Peer& peer) {
  Vitals& vitals = peer.vitals;
  vitals.heard_at = engine_.now();
  vitals.asked_at = never;
  vitals.refusals = 0;
  vitals.broke = false;
  if (peer.link && vitals.stuck_at == never && !is_young(*peer.link)) peer.failed_dials = 0;
}

void Liveness::attend(Peer& peer) {
  if (!peer.attended.is_linked() && !engine_.is_self(peer)) attended_.push_back(peer);
}

/// Frames are stuck from the first dial, or handshakes that lead nowhere would pass for health.
void Liveness::note_dialled(Peer& peer) {
  Vitals& vitals = peer.vitals;
  // A probe counts from when it fell due, as far as that leaves the peer time for a hiccup.
  const bool is_first = vitals.probing && vitals.heard_at <= vitals.unvouched_at;
  const Time due = is_first ? std::min(vitals.unvouched_at, engine_.now()) : engine_.now();
  keep_since(vitals.asked_at, true, std::max(due, engine_.now() - engine_.config().ping_after()));
  if (has_undelivered(peer)) note_written(peer);
}

void Liveness::note_written(Peer& peer) { keep_since(peer.vitals.stuck_at, true, engine_.now()); }

void Liveness::note_acknowledged(Peer& peer) {
  peer.vitals.stuck_at = peer.stream.acknowledged < peer.stream.sent ? engine_.now() : never;
  std::erase_if(peer.vitals.due_by,
                [&](auto mark) { return mark.first <= peer.stream.acknowledged; });
  peer.failed_dials = 0;
  peer.vitals.made_headway = true;
  note_unstuck(peer);
}

void Liveness::note_bulk_moved(Peer& peer) {
  if (!is_flapping(peer)) peer.vitals.made_headway = true;
}

/// A greeting shows that the peer runs, but only its `sync` will show that it hears this node.
void Liveness::note_greeted(Peer& peer) {
  attend(peer);
  peer.vitals.pinged_at = std::min(peer.vitals.pinged_at, peer.vitals.asked_at);
  note_heard(peer);
}

/// It shows the path as it was when the connection began, and later pings are still owed. The first
/// repair is also headway, since the frames that it carries need a moment more.
void Liveness::note_synced(Peer& peer) {
  Vitals& vitals = peer.vitals;
  const Link& link = *peer.link;
  vitals.pinged_at =
      link.last_ping == Time{} ? never : std::max(vitals.pinged_at, link.attached_at);
  if (!std::exchange(vitals.reconnected, true)) vitals.made_headway = true;
}

/// The peer has not heard this node's last pong, so this node had better ask too.
void Liveness::note_unheard(Peer& peer) { keep_since(peer.vitals.pinged_at, true, engine_.now()); }

/// A pong shows the path only as it was at its ping. The clock runs on from the next one.
void Liveness::note_pong(Peer& peer, std::uint64_t ping_id) {
  if (ping_id >= peer.link->ping_id()) {
    peer.vitals.pinged_at = never;
  } else {
    const Time next_ping = Time(Duration(ping_id)) + engine_.config().ping_after();
    peer.vitals.pinged_at = std::max(peer.vitals.pinged_at, next_ping);
  }
}

/// It took this node's call and replied, so it runs and the path works both ways.
void Liveness::note_busy(Peer& peer) {
  Vitals& vitals = peer.vitals;
  note_heard(peer);
  Dialler::note_failure(peer);
  vitals.pinged_at = never;
  // A peer that wakes from a pause may say so once, which must not hide that repair keeps failing.
  for (auto& mark : vitals.due_by) mark.second += engine_.config().turn_away_after();
  if (std::exchange(vitals.was_busy, true)) vitals.due_by.clear();
  if (vitals.stuck_at != never) vitals.stuck_at = engine_.now();
}

void Liveness::note_dial_failed(Peer& peer, int error, const std::string& why) {
  Dialler::note_failure(peer);
  peer.trouble = make_cause(ErrorCode::peer_lost, why);
  if (error != ECONNREFUSED || engine_.is_self(peer)) return;

  // One that this node had no connection to may have left in good order, with the news on its way.
  const bool has_gone = peer.reputation.departed || engine_.sessions().is_closing();
  if (has_gone || (peer.vitals.broke && ++peer.vitals.refusals >= refusals_that_prove_a_crash)) {
    engine_.sessions().lose(peer, "its process is gone (" + why + ")");
  } else if (peer.is_live()) {
    engine_.overlay().accuse(peer);
  }
}

/// A ping is answered at once, but the acknowledgement of a frame may wait for a ride.
Duration Liveness::unanswered_for(const Peer& peer) const {
  const Vitals& vitals = peer.vitals;
  const Time due =
      vitals.stuck_at == never ? never : vitals.stuck_at + engine_.config().ping_after();
  const Time since = std::min({vitals.asked_at, vitals.pinged_at, due});
  return since < engine_.now() ? engine_.now() - since : Duration::zero();
}

bool Liveness::is_young(const Link& link) const {
  return engine_.now() - link.attached_at < engine_.config().tick();
}

bool Liveness::is_overdue(const Peer& peer) const {
  const Duration patience = engine_.config().redial_after();
  return unanswered_for(peer) > patience &&
         (!peer.link || engine_.now() - peer.link->attached_at > patience);
}

void Liveness::handle_tick() {
  spot_check();
  for (auto next = attended_.begin(); next != attended_.end();) {
    Peer& peer = *next;
    if (peer.state == PeerState::lost) {
      engine_.overlay().accuse(peer);
    } else {
      examine(peer);
    }
    ++next;
    if (needs_attention(peer)) continue;
    peer.attended.unlink();
    peer.vitals.needed_at = never;
  }
  last_tick_ = engine_.now();
}

bool Liveness::is_needed(const Peer& peer) const {
  return peer.vitals.watched || engine_.messaging().awaits(peer);
}

/// The others are taken up again by a dial, a call, or a change in the overlay.
bool Liveness::needs_attention(const Peer& peer) const {
  return peer.link || peer.dialling || engine_.links().is_wanted(peer) ||
         unproven_since(peer) != never || (peer.is_live() && !peer.reputation.vouched);
}

/// The overlay vouches for a rank, but not for this node's own path to it. Those paths are tried
/// in turn. The turns pass over every rank, so that one which all await gets no more calls.
void Liveness::spot_check() {
  if (engine_.now() < next_spot_check_ || engine_.sessions().is_closing()) return;
  spot_distance_ = (spot_distance_ + 1) % engine_.size();
  Peer& peer = engine_.peer((engine_.self().rank() + spot_distance_) % engine_.size());
  if (engine_.is_self(peer) || !peer.is_live() || needs_attention(peer) || !is_needed(peer)) return;
  // Dials cost more than pings, and in a large job no affordable pace would be quick anyway.
  next_spot_check_ = engine_.now() + (engine_.size() <= 32 ? 4 : 10) * engine_.config().tick();
  peer.vitals.spot_checked = true;
  attend(peer);
}

void Liveness::examine(Peer& peer) {
  const bool needed = is_needed(peer);
  keep_since(peer.vitals.needed_at, needed, engine_.now());
  keep_since(peer.vitals.unvouched_at, !peer.reputation.vouched, engine_.now());
  if (peer.unadmitted) peer.vitals.stuck_at = never;
  if (peer.link) note_trickle(peer);
  if (std::exchange(peer.vitals.made_headway, false)) give_time(peer);
  if (peer.link) acknowledge_in_time(peer);
  choose_whether_to_probe(peer, needed);
  probe(peer, needed);
  mark_unacknowledged(peer);
  judge(peer);
}

/// On a slow link, answers queue behind records, and only TCP shows that the peer is reading.
void Liveness::note_trickle(Peer& peer) {
  Vitals& vitals = peer.vitals;
  const Time now = engine_.now();
  Link& link = *peer.link;
  const Time waiting_since =
      std::max(std::min(vitals.stuck_at, vitals.pinged_at), link.attached_at);
  if (!link.synced || waiting_since > now - 3 * engine_.config().tick()) return;
  if (link.acknowledged_bytes == 0) ++vitals.trickling_links;
  const std::uint64_t bytes = link.socket().acknowledged_bytes();
  if (std::exchange(link.acknowledged_bytes, bytes) == bytes ||
      vitals.heard_at < now - engine_.config().ping_after() ||
      vitals.trickling_links > max_trickling_links) {
    return;
  }
  vitals.made_headway = true;
  if (vitals.stuck_at != never) {
    vitals.stuck_at = std::min(vitals.stuck_at + engine_.config().ping_after(), now);
  }
}

/// Only steady headway stops the clock. One gulp may be a stopped process's kernel, or a peer that
/// has woken behind a cut and works off what reached it before.
void Liveness::give_time(Peer& peer) {
  const Duration gap = engine_.now() - std::exchange(peer.vitals.given_time_at, engine_.now());
  const Duration gift =
      std::max(std::min(2 * gap, engine_.config().ping_after()), engine_.now() - last_tick_);
  const auto set_back = [&](Time& since) {
    if (since < engine_.now()) since = std::min(since + gift, engine_.now());
  };
  set_back(peer.vitals.asked_at);
  set_back(peer.vitals.pinged_at);
  for (auto& mark : peer.vitals.due_by) set_back(mark.second);

  // A connection that lasts and moves has mended whatever held up the frames before it began.
  const Link* link = peer.link.get();
  if (link != nullptr && link->synced &&
      link->attached_at <= engine_.now() - engine_.config().doubt_after()) {
    for (auto& mark : peer.vitals.due_by) mark.second = std::max(mark.second, link->attached_at);
  }
}

/// Acknowledgements ride on other frames, but one must go before the peer thinks itself stuck.
void Liveness::acknowledge_in_time(Peer& peer) {
  Vitals& vitals = peer.vitals;
  const Sequencer& stream = peer.stream;
  const bool is_mid_frame =
      peer.link->holds_input() && vitals.heard_at > engine_.now() - engine_.config().ping_after();
  keep_since(vitals.unreported_at, stream.reported < stream.received || is_mid_frame,
             engine_.now());
  if (vitals.unreported_at <= engine_.now() - 2 * engine_.config().tick()) {
    vitals.unreported_at = never;
    peer.link->ack_owed = true;
    engine_.links().mark_dirty(peer);
  }
  if (has_undelivered(peer)) {
    if (!peer.link->synced) note_written(peer);
  } else if (peer.link->synced) {
    vitals.stuck_at = never;
  }
}

/// A frame that waits for a connection counts as written. Its acknowledgement may wait for a ride.
void Liveness::mark_unacknowledged(Peer& peer) {
  auto& marks = peer.vitals.due_by;
  if (peer.vitals.stuck_at == never) {
    note_unstuck(peer);
    return marks.clear();
  }
  const bool more_waits = !peer.stream.unsent.empty() || peer.out.has_output();
  const std::uint64_t count = peer.stream.sent + (more_waits ? 1 : 0);
  if (count > (marks.empty() ? peer.stream.acknowledged : marks.back().first)) {
    marks.emplace_back(count, engine_.now() + 3 * engine_.config().tick());
  }
}

void Liveness::choose_whether_to_probe(Peer& peer, bool needed) {
  if (engine_.sessions().is_closing()) return;
  Vitals& vitals = peer.vitals;
  // A rank that is merely out of the overlay's reach gets a moment for news of it to arrive.
  const bool unvouched = peer.reputation.doubted() || peer.reputation.departed ||
                         vitals.unvouched_at <= engine_.now() - 2 * engine_.config().tick();
  if (vitals.spot_checked && peer.link && peer.link->synced && !is_young(*peer.link)) {
    vitals.spot_checked = false;
    const bool is_spare = peer.link->last_used == peer.link->attached_at && !unvouched &&
                          !engine_.overlay().is_neighbour(peer);
    if (is_spare) engine_.links().retire(peer);
  }
  // A peer that cannot hear this node may still retire their connection, with the pings unanswered.
  const bool left_unanswered = !peer.link && unanswered_for(peer) > engine_.config().doubt_after();
  vitals.spot_checked = needed && (vitals.spot_checked || left_unanswered);
  vitals.probing = peer.is_live() && needed && (unvouched || vitals.spot_checked);
}

void Liveness::probe(Peer& peer, bool needed) {
  const Config& config = engine_.config();
  Vitals& vitals = peer.vitals;
  if (!peer.link) {
    if (engine_.links().is_wanted(peer)) {
      engine_.links().mark_dirty(peer);
    } else if (!peer.dialling) {
      vitals.asked_at = vitals.stuck_at = vitals.pinged_at = never;
    }
    return;
  }
  const bool matters = needed || peer.link->retiring || !peer.is_live() ||
                       engine_.overlay().is_neighbour(peer) || engine_.sessions().is_closing();
  const Time a_while_ago = engine_.now() - config.ping_after();
  const bool is_silent = vitals.heard_at <= a_while_ago;
  if (peer.link->last_ping <= a_while_ago &&
      ((matters && is_silent) || vitals.pinged_at != never)) {
    peer.link->last_ping = engine_.now();
    peer.link->ping_owed = true;
    if (is_silent) keep_since(vitals.asked_at, true, engine_.now());
    keep_since(vitals.pinged_at, true, engine_.now());
    engine_.links().mark_dirty(peer);
  }
}

Time Liveness::unproven_since(const Peer& peer) {
  const Vitals& vitals = peer.vitals;
  const Time probed_at = std::min(vitals.asked_at, vitals.pinged_at);
  if (vitals.due_by.empty()) return probed_at;
  return std::min(probed_at, vitals.due_by.front().second);
}

void Liveness::judge(Peer& peer) {
  const Config& config = engine_.config();
  const Duration unanswered = unanswered_for(peer);
  if (peer.is_live()) {
    // Neighbours report a real stop, so the others can allow for how slow their handshakes are.
    const Duration accuse_after = engine_.overlay().is_neighbour(peer)
                                      ? config.doubt_after()
                                      : engine_.dialler().patience(config.doubt_after());
    if (unanswered > accuse_after) engine_.overlay().accuse(peer);
    if (unanswered == Duration::zero()) engine_.overlay().acquit(peer);
  }

  // Nobody is lost for a silence that no operation had to sit through.
  const bool awaited = peer.vitals.needed_at <= engine_.now() - config.peer_timeout ||
                       engine_.sessions().is_closing() || peer.reputation.departed;
  if (awaited && unproven_since(peer) <= engine_.now() - config.peer_timeout) {
    const Duration unproven = engine_.now() - unproven_since(peer);
    const bool silent = peer.vitals.asked_at <= engine_.now() - config.redial_after();
    engine_.sessions().lose(peer,
                            fmt::format("{} for {:.1f} s{}", silent ? "no answer" : "no headway",
                                        std::chrono::duration<double>(unproven).count(),
                                        peer.trouble ? " (" + peer.trouble->text + ")" : ""));
  } else if (peer.link && is_overdue(peer)) {
    // The old connection stays until the new one works, in case the peer is only slow.
    if (peer.link->retiring || !peer.is_live() || engine_.dialler().needs_sockets()) {
      return engine_.links().drop(peer);
    }
    engine_.dialler().dial_control(peer);
  }
}

}  // namespace landfall::protocol
