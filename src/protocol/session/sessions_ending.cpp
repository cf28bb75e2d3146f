// How sessions end: by loss, by replacement, or by one side's closing.

#include <fmt/format.h>

#include "protocol/bulk/bulk.hpp"
#include "protocol/health/health.hpp"
#include "protocol/messaging/messaging.hpp"
#include "protocol/session/connector.hpp"
#include "protocol/session/endings.hpp"
#include "protocol/session/links.hpp"
#include "protocol/session/sessions.hpp"
#include "protocol/session/views.hpp"
#include "protocol/session/watchlist.hpp"
#include "protocol/urgent/pipes.hpp"

namespace landfall::protocol {

void Sessions::set_state(Peer& peer, PeerState state) {
  if (!closed_)
    context_.ledger.note_session(peer.rank(), state == PeerState::live,
                                 peer.is_live() && state == PeerState::lost);
  if (!peer.is_live()) --counts_[static_cast<std::size_t>(peer.state)];
  peer.state = state;
  if (!peer.is_live()) ++counts_[static_cast<std::size_t>(state)];
  watchlist_.restart(peer.rank());
}

/// The first handler hears of the peers that have gone already, so that it can miss none.
void Sessions::set_handler(PeerEventHandler handler) {
  auto other = handler ? std::make_shared<const PeerEventHandler>(std::move(handler)) : nullptr;
  if (!is_closing()) handler_.swap(other);
  // A handler's destructor belongs on a worker.
  if (other) return context_.ledger.add_job([other = std::move(other)] {});
  if (is_closing()) return;
  if (end_cause_) return announce(PeerEvent::Kind::replaced, context_.self(), end_cause_->text);
  for (const Peer& peer : context_.peers.in_use()) {
    if (peer.is_live()) continue;
    announce(peer.state == PeerState::left ? PeerEvent::Kind::left : PeerEvent::Kind::lost, peer,
             peer.cause->text);
    if (peer.state == PeerState::lost && peer.session_offered > peer.session)
      announce(PeerEvent::Kind::ready, peer);
  }
}

void Sessions::announce(PeerEvent::Kind kind, const Peer& peer, std::string cause) {
  if (!handler_) return;
  PeerEvent event{kind, peer.rank(), peer.member.generation, std::move(cause)};
  context_.ledger.add_job([handler = handler_, event = std::move(event)] { (*handler)(event); });
}

bool Sessions::is_awaited(const Peer& peer) const {
  if (context_.is_self(peer) || peer.state == PeerState::lost) return false;
  if (is_closing()) return owes_farewell(peer);
  return peer.state != PeerState::left && (views_.are_used() || is_needed(peer));
}

bool Sessions::is_needed(const Peer& peer) const {
  return watchlist_.is_watched(peer.rank()) || messaging_.awaits(peer);
}

bool Sessions::has_business_with(const Peer& peer) const {
  if (is_closing()) return owes_farewell(peer);
  if (peer.has_undelivered() && !peer.unadmitted) return true;
  // Only its farewell or its closed port can settle the sends that it has not confirmed.
  if (peer.has_left) return true;
  // A replacement must ask whether it has been readmitted, or its receives could wait for ever.
  return peer.unadmitted ? is_awaited(peer) : must_ask_for_admission(peer);
}

/// Not for a view, which waits until all have admitted this process.
bool Sessions::must_ask_for_admission(const Peer& peer) const {
  return !context_.peers.has_admitted(context_.self().member, peer) && is_awaited(peer) &&
         is_needed(peer);
}

bool Sessions::needs_attention(const Peer& peer) const {
  return peer.link || !peer.stall.is_idle() ||
         (peer.is_suspected() && peer.state != PeerState::left) ||
         tile_troubles_.contains(peer.rank()) || peer_repairs_.contains(peer.rank());
}

bool Sessions::review(Peer& peer) {
  const Config& config = context_.config;
  const bool is_awaited = this->is_awaited(peer);
  if (tile_troubles_.contains(peer.rank())) review_supply(peer);
  if (peer_repairs_.contains(peer.rank()) &&
      peer_repairs_.review(peer, is_awaited && peer.is_live(), context_.now()))
    give_up(peer, "only handshakes got through from there, and now nothing does");
  // Nearly all peers, at nearly all ticks.
  if (peer.stall.is_idle() && !is_closing() && context_.self().member.generation == 0)
    return is_awaited;
  if (!is_awaited) peer.unattended_since = never;
  if (peer.unattended_since < context_.now() - config.peer_timeout) {
    lose(peer,
         "it has not readmitted this restarted process, and has no peer-event handler to hear of "
         "it; call readmit there, from on_peer_event");
    return false;
  }
  if (!links_.is_wanted(peer)) {
    links_.is_between_attempts(peer) ? peer.stall.rest() : peer.stall.clear();
    return is_awaited;
  }
  if (is_farewell_needless(peer)) {
    lose(peer, "it is closing");
    return false;
  }
  if (!peer.link) links_.mark_dirty(peer);
  if (connector_.is_in_line(peer.rank()) && !peer.is_suspected())
    peer.stall.note_step(context_.now(), config.pace() / 3, config);
  const bool is_due = peer.stall.review(context_.now(), peer.suspected_since, config);
  peer.stall.note_awaited(is_awaited, is_due, context_.now());
  // A new operation gets the whole of its time.
  if (is_due && (peer.stall.is_long_awaited(context_.now(), config) || peer.has_left)) {
    give_up(peer, describe_stall(peer));
  } else if (is_due || peer.stall.outlasts_the_default(context_.now(), config)) {
    // No operation here involves the peer, or none is due yet. One there may be.
    report_stall(peer, describe_stall(peer));
  }
  return is_awaited;
}

void Sessions::report_stall(const Peer& peer, const std::string& why) {
  if (peer.is_suspected()) return;
  context_.tell_health([member = peer.member, session = peer.session, why](Health& health) {
    health.report_stall(member, session, why);
  });
}

std::string Sessions::describe_stall(const Peer& peer) const {
  std::string why = peer.stall.describe(context_.now());
  if (peer.has_synced || peer.is_suspected() || is_short_of_sockets()) return why;
  return fmt::format(
      "{}; it is alive, but ranks {} and {} have yet to connect, directly or through another rank",
      why, context_.self().rank(), peer.rank());
}

void Sessions::review_supply(Peer& peer) {
  if (!peer.is_live() || !messaging_.has_transfers_with(peer))
    return tile_troubles_.forget(peer.rank());
  if (const auto why = tile_troubles_.review(peer.rank(), context_.now(), peer.suspected_since))
    give_up(peer, *why);
}

void Sessions::give_up(Peer& peer, const std::string& why) {
  if (!peer.is_live()) return lose(peer, why);
  context_.tell_health([member = peer.member, session = peer.session, why](Health& health) {
    health.end_session(member, session, why);
  });
}

void Sessions::handle_loss_notice(Peer& peer, std::uint64_t session, const std::string& why) {
  if (session < peer.session) return;
  peer.is_untried = false;
  if (peer.is_live()) {
    lose(peer, "it has declared this rank lost: " + why);
  } else if (peer.state == PeerState::readmitting) {
    peer.session = session + 1;  // An acceptance that is still on its way is void.
  } else if (peer.state == PeerState::lost && session > 1) {
    peer.session = session;  // So is a call from its failed readmission.
  }
}

bool Sessions::is_short_of_sockets() const {
  return !shortage_.empty() && context_.now() - short_at_ < context_.config.lose_after();
}

/// A caller that this process cannot accept sees only a reset, and may be the first to give up.
std::string Sessions::with_shortage(const std::string& why) const {
  if (!is_short_of_sockets() || why.find(shortage_) != std::string::npos) return why;
  return fmt::format("{}; rank {} could not open a connection: {}", why, context_.self().rank(),
                     shortage_);
}

void Sessions::lose(Peer& peer, const std::string& evidence, bool send_notice) {
  if (peer.state == PeerState::lost || context_.is_self(peer)) return;
  const bool is_planned = views_.expects_departure_of(peer);
  const std::string why = is_planned ? "it has left as planned" : with_shortage(evidence);
  // A replacement still waits for its first session, and would take a higher number for a loss.
  if (peer.state == PeerState::readmitting && peer.session == 1)
    peer.session = peer.session_offered = 0;
  if (peer.is_live() && peer.has_left) {
    end(peer, PeerState::left, make_cause(ErrorCode::peer_left), false);
  } else if (peer.state != PeerState::left) {
    if (peer.is_live() && !is_closing() && !is_planned) {
      // In a job with views every rank loses it, and those that have talked to it say enough.
      context_.reporter.log(views_.are_used() && !peer.counted ? LogLevel::info : LogLevel::warning,
                            fmt::format("lost rank {} ({}): {}", peer.rank(),
                                        wire::to_string(peer.member.endpoint), why));
    }
    end(peer, PeerState::lost, make_cause(ErrorCode::peer_lost, std::string(lost_prefix) + why),
        false);
    if (send_notice && peer.session > 0 && !end_cause_ && !peer.member.is_vacancy()) {
      links_.tell_of_loss(peer, why);
      context_.tell_health([member = peer.member, session = peer.session, why](Health& health) {
        health.send_loss_notice(member, session, why);
      });
    }
  }
  disconnect(peer);
}

void Sessions::end(Peer& peer, PeerState state, const CauseRef& cause, bool certain) {
  links_.recall(peer);
  messaging_.usher().recall();
  pipes_.drop(peer.rank());
  const bool was_live = peer.is_live();
  set_state(peer, state);
  peer.cause = cause;
  if (state == PeerState::lost) views_.handle_loss(peer, was_live);
  if (was_live && !end_cause_) {
    announce(state == PeerState::left ? PeerEvent::Kind::left : PeerEvent::Kind::lost, peer,
             cause->text);
  }
  messaging_.end_session(peer, end_cause_ ? end_cause_ : cause, certain);
  connector_.abandon(peer.rank(), wire::Purpose::bulk);
  context_.host.tell_bulk([rank = peer.rank()](Bulk& bulk) {
    bulk.puller().forget(rank);
    bulk.supplier().forget(rank);
  });
}

/// Leaves nothing of the session's stream for the next one.
void Sessions::disconnect(Peer& peer) {
  links_.drop(peer);
  connector_.abandon(peer.rank(), std::nullopt);
  peer.stream = {};
  // One that has left may still call to finish its farewell, and must not resume an empty stream.
  if (peer.state == PeerState::left) ++peer.session;
  peer.leave_sent = peer.leave_received = peer.unadmitted = peer.awaits_farewell = false;
  peer.revocations_told = 0;
  peer.unattended_since = never;
  peer.stall.clear();
  tile_troubles_.forget(peer.rank());
}

void Sessions::be_replaced(bool is_planned) {
  if (std::exchange(is_replaced_, true)) return;
  messaging_.usher().recall();
  context_.tell_health(std::mem_fn(&Health::fall_silent));
  links_.mark_all_dirty();
  if (!is_closing()) {
    const std::string why =
        fmt::format("this process has {}, and is no longer rank {}",
                    is_planned ? "left the job as planned" : "been replaced or retired",
                    context_.self().rank());
    if (!is_planned) context_.reporter.log(LogLevel::error, why);
    announce(PeerEvent::Kind::replaced, context_.self(), why);
    end_cause_ = make_cause(ErrorCode::replaced, why);
    messaging_.fail_local_operations(end_cause_);
  }
  for (Rank rank = 0; rank < context_.size(); ++rank) {
    Peer& peer = context_.peer(rank);
    end(peer, PeerState::lost, end_cause_, false);
    disconnect(peer);
  }
}

void Sessions::begin_exit(bool closes) {
  messaging_.usher().recall();
  for (Peer& peer : context_.peers.in_use()) {
    links_.recall(peer);
    messaging_.outbox().give_back_buffers(peer);
  }
  // Each receive whose confirmation is due has its callback queued here, and no other succeeds.
  messaging_.deliver();
  context_.ledger.stop_reporting();
  const bool had_ended = end_cause_ != nullptr;
  if (!had_ended)
    end_cause_ = make_cause(ErrorCode::closed, "the process exited while it was pending");
  if (closes) return begin_closing();
  if (had_ended) return;
  links_.mark_all_dirty();
  messaging_.fail_local_operations(end_cause_);
}

void Sessions::begin_closing(Duration time_spent) {
  if (is_closing()) return;
  messaging_.usher().recall();
  messaging_.settle_receives();
  links_.mark_all_dirty();
  closing_since_ = context_.now();
  // If the limit has been missed anyway, haste would gain nothing.
  if (const Duration most = 64 * context_.config.tick(); time_spent > 0s && time_spent < most) {
    // The end is noticed only at a tick. The threads then stop, and a handover's images are freed.
    const Duration pace = context_.config.pace();
    closing_since_ -= std::min(time_spent + std::clamp(time_spent, 2 * pace, 5 * pace), most);
  }
  // It may hold a channel, and through it this engine. Its destructor belongs on a worker.
  if (handler_) context_.ledger.add_job([handler = std::move(handler_)] {});
  handovers_ = {};
  if (!end_cause_) end_cause_ = make_cause(ErrorCode::closed);
  for (Peer& peer : context_.peers.in_use()) {
    if (peer.state == PeerState::readmitting) lose(peer, "this node is closing");
    // It may be waiting for a confirmation that only a farewell can rule out.
    peer.awaits_farewell = peer.is_live() && messaging_.keeps_waiting(peer);
    if (peer.is_live()) links_.mark_dirty(peer);
  }
  messaging_.revocations().handle_closing();
  messaging_.fail_local_operations(end_cause_);
  // A replacement does not wait for a rank that has left, so no success may follow that news.
  context_.ledger.deliver(context_.host);
  context_.tell_health(std::mem_fn(&Health::begin_closing));
}

bool Sessions::owes_farewell(const Peer& peer) const {
  if (!is_closing() || peer.unadmitted) return false;
  if (!peer.is_live()) return peer.link || peer.stream.unsettled();
  return peer.link || peer.stream.unsettled() || peer.awaits_farewell ||
         messaging_.has_operations_with(peer);
}

/// When a whole job closes, nobody is left to relay for a dead link. Two closing ranks that have
/// settled every message need not wait for it.
bool Sessions::is_farewell_needless(const Peer& peer) const {
  const auto is_confirm = [](const wire::Frame& frame) {
    return frame.type == wire::FrameType::confirm;
  };
  return is_closing() && peer.has_left && !peer.out.has_unconfirmed() &&
         peer.stall.started_at() <= context_.now() - context_.config.redial_after() &&
         std::ranges::none_of(peer.stream.unsent, is_confirm) &&
         std::ranges::none_of(peer.stream.unacknowledged, is_confirm, &Sequencer::Numbered::frame);
}

/// `leave` follows every confirmation and every message that can go, so it settles both directions.
void Sessions::send_leave_if_due(Peer& peer) {
  if (!is_closing() || peer.leave_sent || peer.out.has_unsent()) return;
  peer.leave_sent = true;
  links_.send(peer, {.type = wire::FrameType::leave, .code = ErrorCode::closed});
}

void Sessions::handle_leave(Peer& peer, const wire::Frame& frame) {
  peer.leave_received = true;
  if (frame.code == ErrorCode::closed) {
    peer.has_left = true;
    context_.tell_health([member = peer.member](Health& health) { health.note_departure(member); });
  }
  if (peer.is_live()) end(peer, PeerState::left, make_cause(ErrorCode::peer_left), true);
  if (is_closing()) return send_leave_if_due(peer);
  peer.leave_sent = true;
  links_.send(peer, {.type = wire::FrameType::leave});
}

void Sessions::handle_departure(Peer& peer) {
  endings_.note_departure();
  peer.has_left = true;
  links_.recall(peer);
  // Its last confirmations may be on their way, and then its own `leave` or its silence decides.
  if (peer.is_live() && !peer.link && !peer.out.has_unconfirmed() &&
      !messaging_.usher().has_copies_for(peer)) {
    end(peer, PeerState::left, make_cause(ErrorCode::peer_left), true);
  } else if (peer.is_live()) {
    links_.mark_dirty(peer);
  }
}

bool Sessions::finish_closing() {
  if (!is_closing() || closed_) return closed_;
  if (context_.now() - closing_since_ < context_.config.longest_close()) {
    if (!links_.empty()) return false;
    for (const Peer& peer : context_.peers.in_use()) {
      if (owes_farewell(peer)) return false;
    }
  }
  closed_ = true;
  for (Peer& peer : context_.peers.in_use()) {
    if (peer.is_live()) end(peer, PeerState::left, end_cause_, false);
    disconnect(peer);
  }
  counts_[static_cast<std::size_t>(PeerState::left)] +=
      context_.peers.end_unused(PeerState::left, end_cause_);
  context_.ledger.note_session(no_peer, /*is_live=*/false, /*is_loss=*/false);
  connector_.hang_up_on_everyone();
  context_.tell_health(std::mem_fn(&Health::finish_closing));
  return true;
}

}  // namespace landfall::protocol
