// Judges whether each control connection delivers, by the peer's word, and replaces those that do
// not.
#include "protocol/bulk/bulk.hpp"
#include "protocol/health/health.hpp"
#include "protocol/session/connector.hpp"
#include "protocol/session/links.hpp"
#include "protocol/session/sessions.hpp"
#include "protocol/session/signs.hpp"

namespace landfall::protocol {
namespace {

/// Even the smallest frames then fill an Ethernet packet.
constexpr std::uint64_t frames_in_a_large_packet = 32;
/// In one tick.
constexpr std::uint64_t bytes_of_a_stream = 32 << 10;

/// Starts the timer if `holds`, and otherwise stops it. Returns how long it has run.
Duration time_held(Time& since, bool holds, Time now) {
  since = holds ? std::min(since, now) : never;
  return holds ? now - since : Duration::zero();
}

/// The peer's TCP may send no more until its last bytes are acknowledged, and that waits in the
/// same queue as this end's frames. For so long, only TCP shows the flow. After that it shows
/// nothing, since a stopped process's kernel acknowledges too.
bool flows_unanswered(Peer& peer, Time now, const Config& config) {
  Link& link = *peer.link;
  // A posting thread in the lane may hold the socket's lock.
  if (link.waiting_since == never || peer.lane.was_used()) return false;
  const Duration queue = link.socket().queueing_delay();
  // On any round trip within the limit, this is not needed, and delays a stopped peer's loss.
  if (queue <= config.connect_timeout()) return false;
  // TCP's average lags behind a queue that is growing.
  if (now - link.heard_at > 2 * queue) return false;
  const std::uint64_t bytes = link.socket().acknowledged_bytes();
  if (std::exchange(link.acknowledged_bytes, bytes) == bytes) return false;
  // The average also outlasts a stall, so this very wait must be past the limit.
  return now - link.waiting_since > config.connect_timeout();
}

}  // namespace

void Links::break_link(Peer& peer, const std::string& why) {
  const bool was_ending = peer.link->bye_received;
  const bool was_synced = peer.link->synced;
  const Time attached_at = peer.link->attached_at;
  // A posting thread in the lane may hold the socket's lock.
  const bool was_unprovoked = !peer.lane.was_used() && peer.link->socket().was_break_unprovoked();
  const Duration round_trip = peer.link->path_round_trip;
  drop(peer);
  if (was_ending) return;
  if (was_synced) {
    context_.tell_health([member = peer.member, was_unprovoked](Health& health) {
      health.note_broken(member, was_unprovoked);
    });
  }
  // The peer would take the refusals that follow for a crash, so it is owed a farewell.
  if (sessions_.is_closing()) peer.awaits_farewell = true;
  connector_.back_off(peer.rank(), context_.config.pace());
  note_fault(peer, {context_.now(), attached_at, 1, round_trip}, why);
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
  for (auto next = turn_->active.begin(); next != turn_->active.end();) {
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
  const std::uint64_t completed = peer.counters().bytes_sent + peer.counters().bytes_received;
  const std::uint64_t before = std::exchange(link.completed_bytes, completed);
  if (std::exchange(link.got_bytes, false)) {
    link.heard_at = context_.now();
    const bool is_stream = before > 0 && completed - before >= bytes_of_a_stream;
    signs_.note(peer, is_stream ? Health::Sign::Kind::stream : Health::Sign::Kind::progress,
                context_.wall_time());
  } else if (flows_unanswered(peer, context_.now(), context_.config)) {
    signs_.note(peer, Health::Sign::Kind::drain, context_.wall_time());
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

  const bool is_waiting =
      !link.synced || link.awaits_pong || link.retiring || peer.stream.unsettled();
  const Duration waited = time_held(link.waiting_since, is_waiting, now);
  peer.stall.set_overdue(waited >= config.retry_after() / 2
                             ? std::optional(Fault{link.waiting_since, link.attached_at})
                             : std::nullopt);
  // The answer may be behind what the peer is still sending, so the peer is asked by relay.
  if (waited >= 2 * config.pace() && link.heard_at > link.waiting_since) ask_for_arrivals(peer);
  const Duration unanswered =
      std::max(std::min(waited, now - link.heard_at), waited - (now - link.unmoved_until));
  const Duration patience = std::max(connector_.stretch(peer.stall.patience(config)),
                                     std::min(2 * link.first_round_trip, config.redial_after()));
  const bool is_stalled = unanswered >= patience;
  const bool flows = link.synced && !is_stalled && link.heard_at > link.waiting_since;
  time_held(link.flowing_since, flows, now);
  if (flows) note_flow(peer);
  if (std::exchange(link.is_stalled, is_stalled) && !is_stalled)
    connector_.withdraw_redial(peer.rank());
  if (!is_stalled || peer.is_suspected()) return;
  link.arriving_since = never;
  if (unanswered >= link.first_round_trip + config.retry_after() + 4 * connector_.slowness())
    peer.stall.note_unanswered({link.waiting_since, link.attached_at, 0, link.path_round_trip});
  if (is_wanted(peer)) return connector_.redial_control(peer.rank());
  if (waited > config.retire_after()) hang_up(peer);
}

/// The peer's bytes show nothing of the other direction. But between slow hosts its word by relay
/// takes seconds too, so a frame that takes as long to come earns one fresh start.
void Links::note_flow(Peer& peer) {
  const Config& config = context_.config;
  if (peer.link->heard_at - peer.link->flowing_since >= 15 * config.pace() &&
      peer.stall.has_faults() && !std::exchange(peer.had_fresh_start, true)) {
    peer.stall.clear();
  }
  peer.stall.note_step(peer.link->heard_at, peer.link->first_round_trip, config);
  peer.stall.note_flow(peer.link->heard_at, config);
}

bool Links::is_between_attempts(const Peer& peer) const {
  return peer.out.refused && peer.stall.has_faults() &&
         context_.now() - peer.stall.last_fault_at() < 15 * context_.config.pace();
}

bool Links::has_message_before(const Peer& peer, std::uint64_t sequence, bool with_payload) {
  // The window keeps this short.
  const auto& sends = peer.out.in_flight;
  for (auto send = sends.rbegin();
       send != sends.rend() && send->sequence >= peer.stream.acknowledged; ++send) {
    if (send->sequence < sequence && (send->eager || !with_payload)) return true;
  }
  return false;
}

/// A confirmation may come ahead of the acknowledgement, or long after it.
void Links::note_confirm(Peer& peer, std::uint64_t id) {
  peer.link->has_confirmed = true;
  if (!peer.stall.awaits_arrival()) return;
  const Operation* const send = context_.ledger.find(id);
  if (send != nullptr && (send->sequence >= peer.stream.acknowledged || !send->eager))
    peer.stall.note_arrival();
}

/// Only the sender sees its announcements held up, and only the receiver will see their tiles fail.
void Links::report_hold_up(Peer& peer, Time since, bool was_trouble) {
  if (peer.out.pending == 0 || since > context_.now() - 2 * context_.config.pace()) return;
  const auto ms = static_cast<std::int32_t>(std::min<Duration>(context_.now() - since, 24h) / 1ms);
  peer.link->held_up_ms = was_trouble ? ms : -ms;
  if (peer.link->synced) peer.link->ack_owed = true;
}

void Links::take_hold_up(const Peer& peer, std::int32_t held_up_ms) {
  // Between slow hosts, a tile needs the whole of a hiccup's time to get going.
  const bool was_trouble =
      held_up_ms > 0 && peer.link->first_round_trip <= 2 * context_.config.pace();
  context_.host.tell_bulk([=, rank = peer.rank()](Bulk& bulk) {
    bulk.note_held_up(rank, std::chrono::abs(1ms * held_up_ms), was_trouble);
  });
}

void Links::ask_for_arrivals(Peer& peer) {
  const Time now = context_.now();
  if (now - peer.link->asked_at < 3 * context_.config.pace() + connector_.slowness()) return;
  peer.link->asked_at = now;
  send_arrivals(peer, wire::Notice::Kind::any_arrivals,
                {.asked_ns = static_cast<std::uint64_t>(now.time_since_epoch() / 1ns)});
}

void Links::report_arrivals(const Peer& peer, const wire::Arrivals& question) {
  send_arrivals(peer, wire::Notice::Kind::arrivals,
                {question.asked_ns, peer.stream.received, peer.link->unfinished_bytes()});
}

void Links::send_arrivals(const Peer& peer, wire::Notice::Kind kind,
                          const wire::Arrivals& arrivals) {
  context_.tell_health([=, member = peer.member, session = peer.session](Health& health) {
    health.send_arrivals(member, session, kind, arrivals);
  });
}

void Links::take_arrivals(Peer& peer, const wire::Arrivals& answer) {
  const Time asked_at{std::chrono::nanoseconds(answer.asked_ns)};
  if (asked_at < peer.link->attached_at || asked_at > context_.now() ||
      answer.frames > peer.stream.sent)
    return;
  peer.link->unmoved_until = asked_at;
  const Time waiting_since = peer.link->waiting_since;
  note_arrivals(peer, answer.frames, answer.partial_bytes);
  // They may have arrived at any time in this wait.
  peer.stall.note_owed(waiting_since);
  if (answer.frames == peer.stream.sent) peer.link->waiting_since = never;
}

/// An acknowledgement that has waited behind records may say nothing that the peer has not said by
/// relay, and is then no progress.
void Links::note_arrivals(Peer& peer, std::uint64_t frames, std::uint64_t partial_bytes) {
  Link& link = *peer.link;
  if (frames < peer.stream.arrived) return;
  if (std::exchange(peer.stream.arrived, frames) < frames) {
    if (link.synced) {
      link.arriving_since = std::min(link.arriving_since, context_.now());
      report_hold_up(peer, link.waiting_since, false);
    }
    if (peer.stall.awaits_arrival() && has_message_before(peer, frames)) link.has_announced = true;
    is_progress_up_to(peer, frames) ? note_progress(peer) : note_answer(peer);
  }
  if (partial_bytes <= link.partial_bytes) return;
  link.partial_bytes = partial_bytes;
  link.waiting_since = never;
  // It takes a whole frame to end the trouble, unless one takes seconds to cross.
  link.is_trickling =
      time_held(link.partial_since, true, context_.now()) >= 4 * context_.config.pace();
  if (link.is_trickling && !peer.out.pulls_large) peer.stall.clear();
}

/// After each repair, confirmations, announcements and a refused sender's haggling go ahead of the
/// payloads. Those frames are small, so they cross a path on which no message does.
bool Links::is_progress_up_to(const Peer& peer, std::uint64_t acknowledged) const {
  if (!peer.stall.has_faults() ||
      peer.link->arriving_since <= context_.now() - context_.config.redial_after())
    return true;
  if (peer.stall.awaits_arrival() && peer.out.pending > 0) {
    if (peer.link->has_announced && acknowledged == peer.stream.sent) return true;
    return has_message_before(peer, acknowledged,
                              acknowledged - peer.stream.acknowledged < frames_in_a_large_packet);
  }
  if (!peer.out.refused || peer.link->has_confirmed) return true;
  const auto is_no_haggling = [&](const Sequencer::Numbered& each) {
    return each.sequence < acknowledged && each.frame.type != wire::FrameType::want;
  };
  return std::ranges::any_of(peer.stream.unacknowledged, is_no_haggling) ||
         has_message_before(peer, acknowledged);
}

void Links::note_answer(Peer& peer) {
  Link& link = *peer.link;
  link.waiting_since = link.partial_since = never;
  link.partial_bytes = 0;
  link.is_trickling = false;
  peer.stall.set_overdue(std::nullopt);
}

void Links::note_progress(Peer& peer) {
  note_answer(peer);
  peer.out.pulls_large = peer.had_fresh_start = false;
  peer.stall.note_progress(context_.now());
  connector_.note_success(peer.rank());
}

}  // namespace landfall::protocol
