// Judges whether each control connection delivers, by the peer's word, and replaces those that do
// not.
#include "protocol/health/health.hpp"
#include "protocol/session/connector.hpp"
#include "protocol/session/links.hpp"
#include "protocol/session/sessions.hpp"
#include "protocol/session/signs.hpp"

namespace landfall::protocol {
namespace {

constexpr unsigned ticks_that_show_a_slow_link = 5;

/// Starts the timer if `holds`, and otherwise stops it. Returns how long it has run.
Duration time_held(Time& since, bool holds, Time now) {
  since = holds ? std::min(since, now) : never;
  return holds ? now - since : Duration::zero();
}

}  // namespace

void Links::break_link(Peer& peer, const std::string& why) {
  const bool was_ending = peer.link->bye_received;
  const bool was_synced = peer.link->synced;
  const Time attached_at = peer.link->attached_at;
  const bool was_trickling = peer.link->ticks_trickling >= ticks_that_show_a_slow_link;
  // A posting thread in the lane may hold the socket's lock.
  const bool was_unprovoked = !peer.lane.was_used() && peer.link->socket().was_break_unprovoked();
  drop(peer);
  if (was_ending) return;
  // A record that takes seconds to cross may be hit every time. Chunks get across in small steps.
  if (was_trickling) peer.out.pulls_large = true;
  if (was_synced) {
    context_.tell_health([member = peer.member, was_unprovoked](Health& health) {
      health.note_broken(member, was_unprovoked);
    });
  }
  // The peer would take the refusals that follow for a crash, so it is owed a farewell.
  if (sessions_.is_closing()) peer.awaits_farewell = true;
  connector_.back_off(peer.rank(), context_.config.pace());
  note_fault(peer, {context_.now(), attached_at}, why);
}

void Links::note_fault(Peer& peer, const Fault& fault, std::string_view why) {
  if ((peer.link && !peer.link->is_stalled) || !is_wanted(peer)) return;
  connector_.note_trouble(peer.rank());
  // The path may have been failing the peer's tiles, while this node had no reason to call.
  Fault whole = fault;
  whole.happened_at =
      std::min(fault.happened_at, sessions_.tile_troubles().failing_since(peer.rank()));
  peer.stall.note_fault(whole, why, context_.now(), context_.config);
}

void Links::handle_tick() {
  recall_used_lanes();
  // Giving up one peer closes only its own connection.
  for (auto next = active_.begin(); next != active_.end();) {
    Peer& peer = (next++)->peer;
    acknowledge_in_time(peer);
    report_signs_of_life(peer);
    check_progress(peer);
    const Link* const link = peer.link.get();
    if (link != nullptr &&
        std::min({link->waiting_since, link->unreported_since, link->lane_held_since}) == never) {
      peer.link->active.unlink();
    }
  }
}

/// Acknowledgements ride on other frames, but one must go before the peer has to ask for it.
void Links::acknowledge_in_time(Peer& peer) {
  // A frame may take seconds to cross, and only this end can say that it is moving.
  const bool is_under_way = peer.link->got_bytes && peer.link->unfinished_bytes() > 0;
  peer.link->ticks_receiving = is_under_way ? peer.link->ticks_receiving + 1 : 0;
  const bool is_owed = peer.stream.reported < peer.stream.received;
  if (time_held(peer.link->unreported_since, is_owed, context_.now()) <
          2 * context_.config.pace() &&
      !is_under_way)
    return;
  peer.link->unreported_since = never;
  peer.link->ack_owed = true;
  mark_dirty(peer);
}

/// A peer that acknowledges frames is alive, however slowly the heartbeats travel.
void Links::report_signs_of_life(Peer& peer) {
  Link& link = *peer.link;
  if (std::exchange(link.got_bytes, false)) {
    link.heard_at = context_.now();
    signs_.note(peer, Health::Sign::Kind::progress, context_.wall_time());
  }
  const bool is_marked = link.marked_at != never && peer.stream.sent > link.marked_frame;
  if (!link.synced || (is_marked && peer.stream.acknowledged <= link.marked_frame)) return;
  if (is_marked) signs_.note(peer, Health::Sign::Kind::round_trip, link.marked_at);
  link.marked_frame = peer.stream.sent;
  // A posting thread that is still in the lane may have written that frame already.
  link.marked_at = peer.lane.was_used() ? never : context_.wall_time();
}

/// Only the peer's word shows that a connection delivers, since a relay may acknowledge what it
/// never forwards. A slow peer keeps its connection, unless it answers a fresh one first.
void Links::check_progress(Peer& peer) {
  const Config& config = context_.config;
  const Time now = context_.now();
  Link& link = *peer.link;
  const bool is_lane_held = peer.lane.was_used() && !peer.abandoned_link;
  if (time_held(link.lane_held_since, is_lane_held, now) > config.redial_after() ||
      (peer.is_suspected() && (link.retiring || !peer.is_live()))) {
    return hang_up(peer);
  }
  if (link.write_failed) return break_link(peer, "the connection could not be written to");

  if (std::exchange(link.has_advanced, false)) {
    link.waiting_since = never;
    // It takes a whole frame to end the trouble, unless one takes seconds to cross.
    if (++link.ticks_trickling >= ticks_that_show_a_slow_link && !peer.out.pulls_large)
      peer.stall.clear();
  }
  // Acknowledgements wait behind a frame that takes seconds to cross. It shows nothing of the
  // other direction, so it earns only one fresh start.
  if (link.ticks_receiving >= 3 * ticks_that_show_a_slow_link && peer.stall.has_faults() &&
      !std::exchange(peer.had_fresh_start, true)) {
    peer.stall.clear();
  }
  const bool is_waiting =
      !link.synced || link.awaits_pong || link.retiring || peer.stream.unsettled();
  const Duration waited = time_held(link.waiting_since, is_waiting, now);
  peer.stall.set_overdue(waited >= config.retry_after() / 2
                             ? std::optional(Fault{link.waiting_since, link.attached_at})
                             : std::nullopt);
  // The answer may be behind what the peer is still sending. If so, it hears nothing from here.
  const bool is_stalled =
      std::min(waited, now - link.heard_at) >= connector_.stretch(peer.stall.patience(config));
  if (time_held(link.flowing_since, link.synced && !is_stalled, now) > config.suspect_after() &&
      now - link.heard_at < config.redial_after()) {
    peer.stall.note_flow(link.heard_at);
  }
  if (std::exchange(link.is_stalled, is_stalled) && !is_stalled)
    connector_.abandon(peer.rank(), wire::Purpose::control);
  if (!is_stalled || peer.is_suspected()) return;
  if (link.ticks_trickling >= ticks_that_show_a_slow_link) peer.out.pulls_large = true;
  if (is_wanted(peer)) return connector_.redial_control(peer.rank());
  if (waited > config.retire_after()) hang_up(peer);
}

bool Links::is_between_attempts(const Peer& peer) const {
  return peer.out.refused && peer.stall.has_faults() &&
         context_.now() - peer.stall.last_fault_at() < 15 * context_.config.pace();
}

bool Links::has_message_before(const Peer& peer, std::uint64_t sequence) {
  // The window keeps this short.
  const auto& sends = peer.out.in_flight;
  const auto latest = std::find_if(sends.rbegin(), sends.rend(),
                                   [&](const Operation& send) { return send.sequence < sequence; });
  return latest != sends.rend() && latest->sequence >= peer.stream.acknowledged;
}

/// A confirmation may come ahead of the acknowledgement, or long after it.
void Links::note_confirm(Peer& peer, std::uint64_t id) {
  peer.link->has_confirmed = true;
  if (!peer.stall.awaits_arrival()) return;
  const Operation* const send = context_.ledger.find(id);
  if (send != nullptr && send->sequence >= peer.stream.acknowledged) peer.stall.note_arrival();
}

/// After each repair, confirmations and a refused sender's haggling go ahead of the messages. Those
/// frames are small, so they cross a path on which no message does.
bool Links::is_progress_up_to(const Peer& peer, std::uint64_t acknowledged) const {
  if (!peer.stall.has_faults() ||
      context_.now() - peer.link->attached_at >= context_.config.redial_after())
    return true;
  if (peer.stall.awaits_arrival() && peer.out.pending > 0) return false;
  if (!peer.out.refused || peer.link->has_confirmed) return true;
  const auto is_no_haggling = [&](const Sequencer::Numbered& each) {
    return each.sequence < acknowledged && each.frame.type != wire::FrameType::want;
  };
  return std::ranges::any_of(peer.stream.unacknowledged, is_no_haggling) ||
         has_message_before(peer, acknowledged);
}

void Links::note_answer(Peer& peer) {
  peer.link->waiting_since = never;
  peer.link->ticks_trickling = 0;
  peer.stall.set_overdue(std::nullopt);
}

void Links::note_progress(Peer& peer) {
  note_answer(peer);
  peer.out.pulls_large = peer.had_fresh_start = false;
  peer.stall.note_progress(context_.now());
  connector_.note_success(peer.rank());
}

}  // namespace landfall::protocol
