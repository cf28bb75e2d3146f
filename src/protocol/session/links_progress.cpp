// Judges whether each control connection makes headway, and breaks those that do not.
#include "protocol/engine.hpp"
#include "protocol/session/links.hpp"

namespace landfall::protocol {
namespace {

constexpr unsigned ticks_that_show_a_slow_link = 5;

/// Starts the timer if `holds`, and otherwise stops it. Returns how long it has run.
Duration time_held(Time& since, bool holds, Time now) {
  since = holds ? std::min(since, now) : never;
  return holds ? now - since : Duration::zero();
}

}  // namespace

void Links::break_link(Peer& peer, const std::string& why, Duration unnoticed_for) {
  const bool was_ending = peer.link->bye_received;
  const bool was_synced = peer.link->synced;
  const Time attached_at = peer.link->attached_at;
  const bool was_trickling = peer.link->ticks_trickling >= ticks_that_show_a_slow_link;
  drop(peer);
  if (was_ending) return;
  // A record that takes seconds to cross may be hit every time. Chunks make headway in small steps.
  if (was_trickling) peer.out.pulls_large = true;
  if (was_synced)
    engine_.tell_health([member = peer.member](Health& health) { health.note_broken(member); });
  // The peer would take the refusals that follow for a crash, so it is owed a farewell.
  if (engine_.sessions().is_closing()) peer.awaits_farewell = true;
  engine_.connector().back_off(peer.rank(), engine_.config().pace());
  note_fault(peer, engine_.now() - unnoticed_for, attached_at, why);
}

void Links::note_fault(Peer& peer, Time happened_at, Time attempt_began, const std::string& why) {
  if (peer.link || !is_wanted(peer)) return;
  if (peer.stall.note_fault(happened_at, attempt_began, why, engine_.config())) {
    engine_.sessions().give_up(peer, peer.stall.describe(engine_.now()));
  }
}

void Links::handle_tick() {
  recall_used_lanes();
  // Giving up one peer closes only its own connection.
  for (auto next = active_.begin(); next != active_.end();) {
    Peer& peer = *next++;
    acknowledge_in_time(peer);
    report_signs_of_life(peer);
    check_progress(peer);
    const Link* const link = peer.link.get();
    if (link != nullptr &&
        std::min({link->waiting_since, link->unreported_since, link->lane_held_since}) == never) {
      peer.active.unlink();
    }
  }
}

/// Acknowledgements ride on other frames, but one must go before the peer has to ask for it.
void Links::acknowledge_in_time(Peer& peer) {
  const bool is_owed = peer.stream.reported < peer.stream.received;
  if (time_held(peer.link->unreported_since, is_owed, engine_.now()) < 2 * engine_.config().tick())
    return;
  peer.link->unreported_since = never;
  peer.link->ack_owed = true;
  mark_dirty(peer);
}

/// A peer that acknowledges frames is alive, however slowly the heartbeats travel.
void Links::report_signs_of_life(Peer& peer) {
  Link& link = *peer.link;
  if (std::exchange(link.got_bytes, false))
    engine_.note_sign(peer, Health::Sign::Kind::progress, engine_.wall_time());
  const bool is_marked = link.marked_at != never && peer.stream.sent > link.marked_frame;
  if (!link.synced || (is_marked && peer.stream.acknowledged <= link.marked_frame)) return;
  if (is_marked) engine_.note_sign(peer, Health::Sign::Kind::round_trip, link.marked_at);
  link.marked_frame = peer.stream.sent;
  // A posting thread that is still in the lane may have written that frame already.
  link.marked_at = peer.lane.was_used() ? never : engine_.wall_time();
}

/// Asks TCP only while it has something unacknowledged, since a slow job has many waits.
bool Links::is_stuck(Peer& peer) {
  Link& link = *peer.link;
  if (link.acknowledged_bytes >= link.written_bytes()) return false;
  const std::uint64_t bytes = link.socket().acknowledged_bytes();
  if (std::exchange(link.acknowledged_bytes, bytes) == bytes) return link.socket().is_stuck();
  // A frame that takes seconds to cross is under way, and `break_link` sees that it is so only
  // once.
  if (!peer.is_suspected() && ++link.ticks_trickling >= ticks_that_show_a_slow_link &&
      !peer.out.pulls_large) {
    peer.stall.clear();
  }
  return false;
}

/// Only TCP can say that the path has failed. A peer that is merely slow keeps its connection.
void Links::check_progress(Peer& peer) {
  const Config& config = engine_.config();
  const Time now = engine_.now();
  Link& link = *peer.link;
  const bool is_lane_held = peer.lane.was_used() && !peer.abandoned_link;
  if (time_held(link.lane_held_since, is_lane_held, now) > config.redial_after() ||
      (peer.is_suspected() && (link.retiring || !peer.is_live()))) {
    return hang_up(peer);
  }
  if (link.write_failed) return break_link(peer, "the connection could not be written to");

  const bool is_waiting =
      !link.synced || link.awaits_pong || link.retiring || peer.stream.unsettled();
  const Duration waited = time_held(link.waiting_since, is_waiting, now);
  if (waited <= link.pinged_after) link.pinged_after = {};
  if (waited < 3 * config.pace()) return;
  if (is_stuck(peer)) {
    link.socket().abort();
    break_link(peer,
               link.synced ? "the handshake gets through, but data is not acknowledged; if only "
                             "large packets are dropped, check the MTU along the path"
                           : "the connection was not acknowledged",
               stuck_after);
  } else if (waited >= std::max(15 * config.pace(), 2 * link.pinged_after)) {
    // If the peer has closed this connection unheard, only a write will show it. Ever longer
    // gaps keep that from adding to a slow peer's load.
    link.pinged_after = waited;
    link.ping_owed = true;
    mark_dirty(peer);
  }
}

void Links::note_progress(Peer& peer) {
  peer.link->waiting_since = never;
  peer.link->ticks_trickling = 0;
  peer.out.pulls_large = false;
  peer.stall.note_progress(engine_.now());
  engine_.connector().note_success(peer.rank());
}

}  // namespace landfall::protocol
