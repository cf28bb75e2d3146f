// Takes and makes the calls of `Health`, within its share of the sockets.
#include "protocol/health/health.hpp"

namespace landfall::protocol {

using wire::Purpose;
using wire::Verdict;

/// The Engine accepts while it has sockets to spare, which saves each caller a wake-up. In case it
/// is held up, each tick looks too.
void Health::watch_listener() {
  const bool engine_declines =
      stage_ != Stage::running || shared_.data_sockets.used() > config_.sockets.comfortable_data();
  const bool accepts = (engine_declines || has_backlog_) && !cannot_accept_ && !is_finished();
  if (std::exchange(is_accepting_, accepts) != accepts) host_.set_accepting(accepts);
}

void Health::handle_listener() {
  for (unsigned i = 0; i < Caller::most_in_a_turn; ++i) {
    Opened opened = host_.accept();
    has_backlog_ = opened.socket != nullptr;
    cannot_accept_ = opened.error != 0;
    if (!has_backlog_) return;
    if (auto caller = Caller::from(std::move(opened.socket))) take_call(std::move(*caller));
  }
}

void Health::take_call(Caller caller) {
  Socket& socket = *caller.socket;
  if (caller.is_for_routes() && !is_replaced_ && !is_finished())
    return router_.accept(std::move(caller.socket));
  if (caller.is_for_health()) {
    const bool takes_calls = !is_replaced_ && !is_finished() && !is_engine_stuck();
    if (!takes_calls || !make_room(true)) return Handshakes::turn_away(socket);
    socket.ticket.reset();
    return handshakes_.accept(std::move(caller.socket), true, host_.random_nonce());
  }
  // The application has the descriptors and may never give them back, so this is not "busy".
  if (host_.is_out_of_descriptors()) return;
  socket.ticket = shared_.data_sockets.take(config_.sockets.data_for_callers());
  if (!socket.ticket) return Handshakes::turn_away(socket);
  host_.tell_engine([caller = std::move(caller)](HealthClient& engine) mutable {
    engine.handle_caller(std::move(caller));
  });
}

/// The descriptors in reserve are for turning callers away, which keeps the listener's queue short.
bool Health::has_room() const {
  return handshakes_.size() + overlay_.size() < config_.sockets.overlay &&
         !host_.is_out_of_descriptors();
}

/// Frees a socket if all are in use. A search must not end the connections that it has found.
bool Health::make_room(bool is_pressing) {
  using Attempt = Handshakes::Attempt;
  const auto is_unanswered_search = [=, this](const Attempt& attempt) {
    return attempt.was_dialled && attempt.stage == wire::Handshake::Stage::challenge &&
           (is_pressing || attempt.age >= shortest_dial) && !topology_.lacks_link(*attempt.rank);
  };
  return has_room() || handshakes_.evict(is_unanswered_search) ||
         handshakes_.evict([](const Attempt& attempt) { return attempt.age >= 1s; }) ||
         ((is_pressing || handshakes_.size() == 0) && overlay_.close_a_spare());
}

void Health::dial() {
  while (const std::optional<Rank> rank = topology_.next_dial()) {
    if (topology_.is_linked(*rank) && !handshakes_.may_add_load()) {
      topology_.set_stalled(*rank, false);  // Until the next tick.
      continue;
    }
    if (!make_room(topology_.lacks_link(*rank) && !detector_.is_suspected(*rank))) return;
    topology_.note_dial(*rank);
    call(notices_.enclose({.sender = roster_.self(),
                           .target_life = roster_[*rank].life,
                           .target_rank = *rank,
                           .job_size = roster_.size(),
                           .purpose = Purpose::health},
                          clock_.awake()));
  }
}

/// Heartbeats need no other routes, unless all of a host's connections share one card that fails.
void Health::call(wire::Greeting greeting, Token first) {
  const Rank rank = greeting.target_rank;
  if (first != 0) addresses_.choose(rank, addresses_.of(rank).number + 1);
  const Addresses::Choice address = addresses_.of(rank);
  greeting.address = address.number;
  handshakes_.dial({host_.dial(address.endpoint)}, {greeting}, host_.random_nonce(), first);
}

/// It bears this rank's own number, so that it is evidence about no peer.
void Health::call_joiner(const wire::Endpoint& endpoint) {
  if (is_replaced_ || is_finished() || !make_room(false)) return;
  handshakes_.dial({host_.dial(endpoint)},
                   {{.sender = roster_.self(),
                     .target_rank = config_.rank,
                     .job_size = roster_.size(),
                     .purpose = Purpose::health}},
                   host_.random_nonce());
}

void Health::dial_rival(const wire::Greeting& mine, Token first, bool is_connected) {
  const Rank rank = mine.target_rank;
  // Everybody may be calling a suspect, so only its neighbours call it more often than TCP does.
  const bool is_urgent = topology_.is_neighbour(rank) && !detector_.is_long_gone(rank);
  if (rank == config_.rank || !has_room() || !(is_connected || is_urgent)) return;
  call(mine, first);
}

wire::Letter Health::answer(const wire::Greeting& greeting) {
  wire::Greeting answer{.sender = roster_.self(),
                        .target_rank = greeting.sender.rank,
                        .job_size = roster_.size(),
                        .purpose = Purpose::health,
                        .verdict = Verdict::wrong_peer};
  if (greeting.purpose != Purpose::health || greeting.job_size != roster_.size() ||
      greeting.sender.rank >= roster_.size()) {
    return {answer};
  }
  const Precedence precedence = learn(greeting.sender);
  if (greeting.sender.rank == config_.rank) return {answer};
  if (precedence == Precedence::older) {
    answer.verdict = Verdict::replaced;
  } else if (greeting.target_life == roster_.self().life) {
    answer.verdict = Verdict::accepted;
    answer = notices_.enclose(answer, clock_.awake());
  }
  return {answer};
}

void Health::handle_greeted(Greeted greeted) {
  const wire::Greeting& theirs = greeted.theirs;
  const Rank rank = greeted.mine.target_rank;
  if (rank == config_.rank) return;
  if (greeted.was_dialled()) {
    topology_.note_dial_ended(rank, false);
    // Two racks may use the same subnet, so another process there shows nothing.
    if (greeted.mine.address != 0 && theirs.sender.rank != rank) return move_on_from(greeted.mine);
    if (theirs.verdict == Verdict::replaced) return be_replaced();
    // A process that is still joining is no news yet.
    if (theirs.verdict != Verdict::joining && theirs.sender.rank == rank) learn(theirs.sender);
    if (theirs.sender.life != greeted.mine.target_life) {
      if (!roster_.is_current(rank, greeted.mine.target_life)) return;
      detector_.note_broken_connection(rank);
      topology_.check_for_crash(rank);
      return note_refused(rank, "another process has its address", true);
    }
  }
  note_sign({Sign::Kind::round_trip, rank, theirs.sender.life, greeted.began.wall});
  if (theirs.verdict == Verdict::accepted && roster_.is_current(rank, theirs.sender.life)) {
    greeted.was_dialled() ? addresses_.choose(rank, greeted.mine.address)
                          : addresses_.note_call_from(rank, theirs.address);
    // Notices follow proofs, so those should wait for an echo unless that is long in coming.
    const bool is_slow = clock_.wall() - greeted.began.wall > config_.pace();
    overlay_.add(rank, std::move(greeted.connection), greeted.was_dialled(),
                 is_slow ? greeted.began.wall : Time{});
    // The notice itself has the reason, and gets a moment to cross the new connection.
    if (greeted.mine.session != 0) next_notices_ = {};
    if (theirs.session == 0) return;
    using Kind = wire::Notice::Kind;
    enclosed_notices_.push_back({clock_.awake() + (is_slow ? 5 : 2) * config_.pace(),
                                 {theirs.sender.life, roster_.self().life, theirs.session, rank,
                                  config_.rank, theirs.is_retry != 0 ? Kind::stall : Kind::loss}});
  }
}

void Health::handle_dial_failed(const wire::Greeting& mine, const DialFailure& failure) {
  const Rank rank = mine.target_rank;
  if (rank == config_.rank) return;
  if (failure.has_ended()) topology_.note_dial_ended(rank, false);
  if (failure.has_ended() && failure.is_fault()) move_on_from(mine);
  if (failure.kind == DialFailure::Kind::refused && roster_.is_current(rank, mine.target_life)) {
    // On this host, the kernel can say whether it was a firewall that refused.
    const wire::Endpoint& endpoint = roster_[rank].endpoint;
    const bool is_certain =
        endpoint.address == roster_.self().endpoint.address && host_.is_vacant(endpoint);
    if (is_certain) lease_.note_crash(roster_[rank], newest_proof_of(rank));
    note_refused(rank, failure.why, is_certain);
  }
}

}  // namespace landfall::protocol
