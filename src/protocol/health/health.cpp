#include "protocol/health/health.hpp"

#include <algorithm>

namespace landfall::protocol {
namespace {

using wire::Purpose;
using wire::Verdict;

/// A dial that may give way to another keeps its socket for at least this long.
constexpr Duration shortest_dial = 30ms;

/// Some notices carry a value where others have their reason.
std::string text_of(const wire::Packed auto& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

template <wire::Packed T>
std::optional<T> value_in(std::string_view text) {
  if (text.size() < sizeof(T)) return std::nullopt;
  return wire::load<T>(std::as_bytes(std::span(text)));
}

}  // namespace

Health::Health(Config config, HealthHost& host, SharedState& shared,
               std::span<const wire::Member> members, Time joined_since)
    : config_(std::move(config)),
      host_(host),
      shared_(shared),
      clock_(host.clock(), 10 * config_.pace()),
      roster_(config_.rank, members),
      leases_(shared.leases, members, joined_since),
      // Ranks start together. If they also beat together, each hop would take a whole period.
      next_tick_(clock_.awake() + config_.pace() * host.random_nonce().front() / 256) {}

// The turn.

void Health::begin_turn() {
  const Time now = host_.clock();
  const bool is_late = now - clock_.wall() > 10 * config_.pace();
  clock_.advance(now, is_late ? host_.cpu_time() - cpu_time_ : Duration{});
}

void Health::end_turn() {
  if (is_finished()) return;
  if (clock_.awake() >= next_tick_) handle_tick();
  if (stage_ != Stage::running) continue_closing();
  watch_listener();
  if (is_replaced_ || is_finished()) {
    prober_.stop();
    handshakes_.clear();
    return overlay_.drop_all();
  }
  pass_on_revocations();
  if (!questions_.empty()) pass_on_questions();
  prober_.handle_turn();
  if (!is_engine_stuck()) dial();
  gossip_.set_running_until(engine_running_until());
  spread_news();
  overlay_.flush();
  const bool settles = leases_.advance(clock_.wall());
  if ((std::exchange(has_heard_, false) && shared_.leases.was_missed()) || settles)
    take_in_proofs(settles);
}

/// It visits every rank, so it waits for a tick unless a receive is being held back.
void Health::take_in_proofs(bool settles) {
  for (Rank rank = 0; rank < roster_.size(); ++rank) {
    detector_.note_running(rank, gossip_.proof_of(rank));
    leases_.note_running(rank, gossip_.proof_of(rank));
  }
  // A replacement that every rank slept through is known only to itself, and its call is waiting.
  // That handshake gets as long as a proof takes to settle.
  if (clock_.since_last_pause() >= 2 * leases_.step())
    leases_.renew(gossip_.informed_at(clock_.wall()));
  if (settles) leases_.settle();
  if (!shared_.leases.was_missed()) return;
  shared_.leases.clear_miss();
  host_.tell_engine(std::mem_fn(&HealthClient::handle_leases_renewed));
}

void Health::handle_tick() {
  const bool is_starved = clock_.awake() - next_tick_ > 500ms;
  // It keeps its phase, so that the period of the probes does not stretch.
  next_tick_ = std::max(next_tick_ + config_.pace(), clock_.awake() + config_.pace() / 2);
  cpu_time_ = host_.cpu_time();
  const std::uint32_t engine_ticks = shared_.ticks.load(std::memory_order_relaxed);
  engine_silence_ += config_.pace();
  if (std::exchange(engine_ticks_, engine_ticks) != engine_ticks) {
    engine_ticked_at_ = clock_.wall();
    engine_silence_ = {};
  }
  handle_listener();
  if (is_replaced_) return;
  take_in_proofs(false);
  // Proofs that are late for want of a core say nothing about the path.
  for (Rank rank = 0; rank < roster_.size(); ++rank)
    detector_.set_held_back(rank, shared_.leases.holds_back(rank, clock_.wall()) && !is_starved);
  prober_.handle_tick([this](Rank rank, Duration unanswered_for) {
    const std::uint64_t stamp_ns = clock_.wall().time_since_epoch() / 1ns;
    send_notice(rank, wire::Notice::Kind::call_back, unanswered_for / 1ms, text_of(stamp_ns));
  });
  if (auto findings = detector_.poll();
      findings.losses.size() + findings.suspicion_changed.size() > 0) {
    for (FailureDetector::Loss& loss : findings.losses) loss.why += prober_.shortage();
    host_.tell_engine([findings = std::move(findings)](HealthClient& engine) {
      engine.handle_findings(findings);
    });
  }
  if (clock_.awake() >= next_notices_) {
    next_notices_ = clock_.awake() + 7 * config_.pace() / 2;
    notices_.repeat([this](auto& notice, auto why) { overlay_.route(notice, why); });
  }
  for (; !enclosed_notices_.empty() && enclosed_notices_.front().first <= clock_.awake();
       enclosed_notices_.pop_front()) {
    handle_notice(enclosed_notices_.front().second, "only handshakes get through from there");
  }
  overlay_.handle_tick();
  handshakes_.abandon([this](const Handshakes::Attempt& attempt) {
    // With no socket for a rival, a dial that a relay has swallowed would wait for ever.
    if (attempt.was_dialled && attempt.age > 50 * config_.pace() && !has_room()) return true;
    if (!attempt.was_dialled || attempt.stage > wire::Handshake::Stage::challenge) return false;
    if (attempt.rank == config_.rank) return false;
    // Dials to the dead would otherwise hold their sockets for most of the time.
    return topology_.has_working_link(*attempt.rank) ||
           (!attempt.is_connected && detector_.is_long_gone(*attempt.rank) &&
            attempt.age > 4 * config_.pace() + 2 * detector_.round_trip());
  });
  handshakes_.handle_tick();
  call_predecessors();
  // A rank that is closing looks for an heir instead of substitutes.
  const std::size_t substitutes =
      stage_ == Stage::running ? overlay_.substitutes() : roster_.size();
  topology_.handle_tick(substitutes, [this] {
    return wire::load<std::uint64_t>(
        std::as_bytes(std::span<const std::uint8_t>(host_.random_nonce())));
  });
}

Time Health::deadline() const {
  if (is_finished()) return never;
  Time deadline = next_tick_;
  if (is_replaced_) return clock_.to_wall(deadline);
  if (version_spread_ < gossip_.version()) deadline = std::min(deadline, next_news_);
  // Whatever is due already is waiting for a socket.
  const Time dial = topology_.deadline();
  deadline = std::min(deadline, dial > clock_.awake() ? dial : clock_.awake() + shortest_dial / 2);
  return std::min(clock_.to_wall(std::min(deadline, prober_.deadline())), leases_.deadline());
}

/// `never` while the Engine takes its turns.
Time Health::engine_running_until() const {
  const bool misses_ticks = stage_ < Stage::handing_over && engine_silence_ > config_.pace();
  return std::max(shared_.stepped_at.load(std::memory_order_relaxed),
                  std::min(shared_.turn_began.load(std::memory_order_relaxed),
                           misses_ticks ? engine_ticked_at_ : never));
}

/// A handshake would pass for a proof that the whole process runs.
bool Health::is_engine_stuck() const {
  return engine_running_until() < clock_.wall() - 10 * config_.tick();
}

void Health::spread_news() {
  if (version_spread_ == gossip_.version() || clock_.awake() < next_news_) return;
  version_spread_ = gossip_.version();
  // More news waits a moment, or a job that closes would send each departure on its own.
  next_news_ = clock_.awake() + std::min<Duration>(2ms + 100us * roster_.size(), 100ms);
  overlay_.send_heartbeats();
}

void Health::handle_socket(Token token, bool readable) {
  if (!overlay_.handle_socket(token, readable) && !prober_.handle_socket(token)) {
    handshakes_.handle_socket(token, readable);
  }
}

// Connections.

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
  if (caller.is_for_health) {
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

/// The descriptors in reserve are for probes first.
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
    handshakes_.dial(host_.dial(roster_[*rank].endpoint),
                     notices_.enclose({.sender = roster_.self(),
                                       .target_life = roster_[*rank].life,
                                       .target_rank = *rank,
                                       .job_size = roster_.size(),
                                       .purpose = Purpose::health},
                                      clock_.awake()),
                     host_.random_nonce());
  }
}

void Health::call_predecessors() {
  const std::vector<wire::Member> due = predecessors_.due(clock_.awake());
  if (due.empty()) return;
  handshakes_.abandon([this](const Handshakes::Attempt& attempt) {
    return attempt.was_dialled && attempt.rank == config_.rank;
  });
  for (const wire::Member& old : due) call_outsider(old.endpoint, old.life);
}

/// It bears this rank's own number, so that it is evidence about no peer.
void Health::call_outsider(const wire::Endpoint& endpoint, std::uint64_t life) {
  if (is_replaced_ || is_finished() || !make_room(false)) return;
  handshakes_.dial(host_.dial(endpoint),
                   {.sender = roster_.self(),
                    .target_life = life,
                    .target_rank = config_.rank,
                    .job_size = roster_.size(),
                    .purpose = Purpose::health},
                   host_.random_nonce());
}

void Health::dial_rival(const wire::Greeting& mine, Token first, bool is_connected) {
  const Rank rank = mine.target_rank;
  // Everybody may be calling a suspect, so only its neighbours call it more often than TCP does.
  const bool is_urgent = topology_.is_neighbour(rank) && !detector_.is_long_gone(rank);
  if (rank == config_.rank || !has_room() || !(is_connected || is_urgent)) return;
  handshakes_.dial(host_.dial(roster_[rank].endpoint), mine, host_.random_nonce(), first);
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
  const Precedence precedence = learn(greeting.sender, Acquaintance::met);
  if (greeting.sender.rank == config_.rank) return {answer};
  if (precedence == Precedence::older) {
    answer.verdict = Verdict::replaced;
    answer.known_generation = roster_[greeting.sender.rank].generation;
  } else if (greeting.target_life == roster_.self().life) {
    answer.verdict = Verdict::accepted;
    answer = notices_.enclose(answer, clock_.awake());
  }
  return {answer};
}

void Health::handle_greeted(Greeted greeted) {
  const wire::Greeting& theirs = greeted.theirs;
  const Rank rank = greeted.mine.target_rank;
  if (rank == config_.rank) return predecessors_.note_answer(greeted.mine.target_life);
  if (greeted.was_dialled()) {
    topology_.note_dial_ended(rank, false);
    if (theirs.verdict == Verdict::replaced) return be_replaced(theirs.known_generation);
    // A process that is still joining does not know its generation yet.
    if (theirs.verdict != Verdict::joining && theirs.sender.rank == rank)
      learn(theirs.sender, Acquaintance::met);
    if (theirs.sender.life != greeted.mine.target_life) {
      if (!roster_.is_current(rank, greeted.mine.target_life)) return;
      detector_.note_broken_connection(rank);
      topology_.check_for_crash(rank);
      return note_refused(rank, "another process has its address", true);
    }
  }
  note_sign({Sign::Kind::round_trip, rank, theirs.sender.life, greeted.began.wall});
  prober_.note_round_trip(rank, greeted.began.wall);
  if (theirs.verdict == Verdict::accepted && roster_.is_current(rank, theirs.sender.life)) {
    // Notices follow proofs, so those should wait for an echo unless that is long in coming.
    const bool is_slow = clock_.wall() - greeted.began.wall > config_.pace();
    overlay_.add(rank, std::move(greeted.connection), greeted.was_dialled(),
                 is_slow ? greeted.began.wall : Time{});
    if (theirs.session == 0) return;
    using Kind = wire::Notice::Kind;
    // The notice itself has the reason, and gets a moment to cross the new connection.
    enclosed_notices_.push_back({clock_.awake() + 5 * config_.pace(),
                                 {theirs.sender.life, roster_.self().life, theirs.session, rank,
                                  config_.rank, theirs.is_retry != 0 ? Kind::stall : Kind::loss}});
  }
}

void Health::handle_dial_failed(const wire::Greeting& mine, const DialFailure& failure) {
  const Rank rank = mine.target_rank;
  if (rank == config_.rank) {
    if (failure.kind == DialFailure::Kind::refused) predecessors_.note_refusal(mine.target_life);
    return;
  }
  if (failure.has_ended()) topology_.note_dial_ended(rank, false);
  if (failure.kind == DialFailure::Kind::refused && roster_.is_current(rank, mine.target_life)) {
    // On this host, the kernel can say whether it was a firewall that refused.
    const wire::Endpoint& endpoint = roster_[rank].endpoint;
    note_refused(rank, failure.why,
                 endpoint.address == roster_.self().endpoint.address && host_.is_vacant(endpoint));
  }
}

// Evidence.

void Health::note_refused(Rank rank, const std::string& why, bool is_certain) {
  topology_.note_dial_ended(rank, true);
  if (!detector_.note_refused(rank, is_certain)) return;
  host_.tell_engine([member = roster_[rank], why](HealthClient& engine) {
    engine.handle_crash(member, "its process is gone (" + why + ")");
  });
}

void Health::set_awaited(std::span<const Interest> changes, Time since) {
  for (const auto& [rank, epoch] : changes) detector_.set_awaited(rank, epoch, since);
}

void Health::note_sign(const Sign& sign) {
  if (!roster_.is_current(sign.rank, sign.life)) return;
  if (sign.kind == Sign::Kind::progress) {
    if (!prober_.is_deaf(sign.rank)) detector_.note_progress(sign.rank, sign.at);
    return;
  }
  leases_.note_running(sign.rank, sign.at);
  detector_.note_running(sign.rank, sign.at);
  detector_.note_path(sign.rank, sign.at);
}

void Health::handle_round_trip(Rank rank, Time asked_at, Duration took) {
  detector_.note_path(rank, asked_at);
  detector_.note_round_trip(took);
  prober_.note_round_trip(rank, asked_at);
  has_heard_ = true;
}

/// A higher rank that is closing takes this node's echo as leave to go.
void Health::handle_heartbeat(Rank rank) {
  if (rank > config_.rank && roster_.has_left(rank)) version_owed_ = gossip_.version();
}

void Health::note_broken(const wire::Member& member, bool was_unprovoked) {
  if (roster_.is_current(member.rank, member.life)) handle_broken(member.rank, was_unprovoked);
}

void Health::handle_broken(Rank rank, bool was_unprovoked) {
  if (roster_.has_left(rank)) return;
  detector_.note_broken_connection(rank, was_unprovoked);
  topology_.check_for_crash(rank);
}

void Health::handle_corruption(Rank rank) {
  host_.tell_engine([rank](HealthClient& engine) { engine.note_corruption(rank); });
}

// News.

Precedence Health::learn(const wire::Member& member, Acquaintance acquaintance) {
  if (member.rank == config_.rank) {
    if (member.generation > roster_.self().generation) be_replaced(member.generation);
    return Precedence::same;
  }
  const Precedence precedence = roster_.learn(member, acquaintance);
  if (precedence != Precedence::newer) return precedence;
  handshakes_.abandon([&](const Handshakes::Attempt& attempt) {
    return attempt.was_dialled && attempt.rank == member.rank;
  });
  leases_.note_replaced(member);
  detector_.note_replaced(member.rank);
  topology_.note_replaced(member.rank);
  gossip_.note_replaced(member.rank);
  gossip_.note_news();
  host_.tell_engine([=](HealthClient& engine) { engine.handle_member(member, acquaintance); });
  return precedence;
}

void Health::be_replaced(std::uint32_t generation) {
  fall_silent();
  host_.tell_engine([generation](HealthClient& engine) { engine.handle_replaced(generation); });
}

void Health::note_departure(const wire::Member& member) {
  if (member.rank != config_.rank && roster_.is_current(member.rank, member.life) &&
      !roster_.has_left(member.rank))
    handle_departure(member.rank);
}

void Health::handle_departure(Rank rank) {
  roster_.note_departure(rank);
  gossip_.note_news();
  host_.tell_engine(
      [member = roster_[rank]](HealthClient& engine) { engine.handle_departure(member); });
}

void Health::revoke(const Revocation& revocation) {
  if (!revocations_.add(revocation)) return;
  gossip_.note_news();
  if (revocations_passed_on_ + 1 == revocations_.size()) ++revocations_passed_on_;
}

void Health::handle_revocation(const Revocation& revocation) {
  if (!revocations_.add(revocation)) return;
  gossip_.note_news();
  pass_on_revocations();
}

/// A burst waits in the log, where it takes little room and holds up no verdict.
void Health::pass_on_revocations() {
  constexpr long most_on_their_way = 4096;
  while (revocations_passed_on_ < revocations_.size() &&
         revocation_notices_.use_count() <= most_on_their_way) {
    host_.tell_engine(
        [counted = revocation_notices_, revocation = revocations_.at(revocations_passed_on_++)](
            HealthClient& engine) { engine.handle_revocation(revocation); });
  }
}

void Health::send_loss_notice(const wire::Member& member, std::uint64_t session, std::string why) {
  notices_.add(member, session, std::move(why),
               [this](auto& notice, auto text) { overlay_.route(notice, text); });
}

void Health::end_session(const wire::Member& member, std::uint64_t session, std::string why) {
  send_loss_notice(member, session, why);
  overlay_.flush();
  explaining_until_ = clock_.awake() + 5 * config_.pace();
  host_.tell_engine([member, session, why = std::move(why)](HealthClient& engine) {
    engine.handle_session_ended(member, session, why);
  });
}

void Health::report_stall(const wire::Member& member, std::uint64_t session, std::string_view why) {
  if (!roster_.is_current(member.rank, member.life)) return;
  notices_.add_stall(member, session, clock_.awake() + 3 * config_.pace());
  send_notice(member.rank, wire::Notice::Kind::stall, session,
              why.substr(0, wire::max_reason_bytes));
}

void Health::report_tile_trouble(const wire::Member& member, std::uint64_t session,
                                 const wire::TileTrouble& trouble, std::string_view why) {
  if (!roster_.is_current(member.rank, member.life)) return;
  std::string text = text_of(trouble);
  text += why.substr(0, wire::max_reason_bytes - sizeof trouble);
  send_notice(member.rank, wire::Notice::Kind::tile_trouble, session, text);
}

void Health::ask_about_call(Rank rank, Token call) {
  send_notice(rank, wire::Notice::Kind::any_caller, call);
  // No question would reach a peer that only the data path shows to be running.
  if (gossip_.proof_of(rank) < clock_.wall() - 40 * config_.pace() &&
      clock_.since_last_pause() > 10 * config_.pace() && !detector_.is_suspected(rank)) {
    host_.tell_engine([=](HealthClient& engine) { engine.handle_challenge_lost(rank, call); });
  }
}

void Health::pass_on_questions() {
  handle_listener();
  for (const auto& question : std::exchange(questions_, {})) {
    if (has_backlog_) return;
    host_.tell_engine([question](HealthClient& engine) {
      engine.handle_question_about_call(question.first, question.second);
    });
  }
}

void Health::send_notice(Rank to, wire::Notice::Kind kind, std::uint64_t session,
                         std::string_view why) {
  overlay_.route(
      {roster_.self().life, roster_[to].life, session, config_.rank, to, kind, roster_.size()},
      why);
}

/// Calls take sockets, of which there may be too few for all who ask. So this node also says when
/// its own probe last got through. That is dated from the question, as any proof is.
void Health::answer_call_back(const wire::Notice& request, std::string_view stamp) {
  const std::uint64_t most_ms = config_.lose_after() / 1ms;
  topology_.note_call_wanted(request.from, 1ms * std::min(request.session, most_ms));
  const Duration age = clock_.wall() - prober_.note_asked_by(request.from);
  const std::uint64_t age_ns = age / 1ns;
  const auto asked_at_ns = value_in<std::uint64_t>(stamp);
  // An older proof is no news to the asker.
  if (asked_at_ns > age_ns && age < 1ms * std::min(request.session, most_ms))
    send_notice(request.from, wire::Notice::Kind::path_proof, *asked_at_ns - age_ns);
}

void Health::handle_notice(const wire::Notice& notice, std::string_view why) {
  if (notice.to_life != roster_.self().life || !roster_.is_current(notice.from, notice.from_life))
    return;
  using Kind = wire::Notice::Kind;
  if (notice.kind == Kind::call_back) return answer_call_back(notice, why);
  if (notice.kind == Kind::path_proof) {
    const std::uint64_t now_ns = clock_.wall().time_since_epoch() / 1ns;
    if (notice.session <= now_ns) prober_.note_vouched(notice.from, Time(1ns * notice.session));
    return;
  }
  if (notice.kind == Kind::any_caller) {
    // Accepting now could close the very connection that is being read.
    questions_.emplace(notice.from, notice.session);
    return;
  }
  if (notice.kind == Kind::no_caller) {
    return host_.tell_engine([notice](HealthClient& engine) {
      engine.handle_challenge_lost(notice.from, notice.session);
    });
  }
  if (notice.kind == Kind::tile_trouble) {
    const auto trouble = value_in<wire::TileTrouble>(why);
    if (!trouble) return;
    return host_.tell_engine(
        [member = roster_[notice.from], session = notice.session, trouble = *trouble,
         why = std::string(why.substr(sizeof *trouble))](HealthClient& engine) {
          engine.handle_tile_trouble(member, session, trouble, why);
        });
  }
  if (notice.kind == Kind::stall) {
    // Reports begin when the default timeout has run out.
    const Duration reported_for =
        notices_.note_stall_reported(notice.from, clock_.awake(), 50 * config_.pace());
    if (detector_.awaited_for(notice.from) < config_.longest_hiccup() ||
        reported_for < 60 * (config_.tick() - config_.pace()))
      return;
  } else if (notice.kind == Kind::loss) {
    send_notice(notice.from, Kind::acknowledgement, notice.session);
  } else {
    return notices_.handle_acknowledgement(notice);
  }
  host_.tell_engine([member = roster_[notice.from], session = notice.session,
                     why = std::string(why)](HealthClient& engine) {
    engine.handle_loss_notice(member, session, why);
  });
}

// Closing.

void Health::begin_closing() {
  stage_ = std::max(stage_, Stage::closing);
  closing_since_ = std::min(closing_since_, clock_.awake());
}

void Health::continue_closing() {
  const Duration closing_for = clock_.awake() - closing_since_;
  // A peer that this rank has lost should hear why, and not just that this rank has left.
  if (!roster_.has_left(config_.rank) &&
      (clock_.awake() >= explaining_until_ || !notices_.are_under_way())) {
    roster_.note_departure(config_.rank);
    gossip_.note_news();
    version_owed_ = gossip_.version();
  }
  const bool may_go = is_replaced_ || has_handed_over() || closing_for >= config_.longest_close();
  if (stage_ != Stage::handing_over || !may_go) return;
  if (!is_replaced_) overlay_.flush();
  stage_ = Stage::finished;
  host_.tell_engine(std::mem_fn(&HealthClient::handle_health_finished));
}

/// A closed port looks the same after a crash, so the ranks that stay must have the news. A rank
/// goes once an *heir* has all of it: one that stays, or a lower one, which then has the same duty.
bool Health::has_handed_over() {
  if (!roster_.has_left(config_.rank)) return false;
  bool has_heir = false;
  bool all_know = true;
  overlay_.for_each([&](const Gossip::Conversation& conversation, Duration silence) {
    const bool is_quiet = silence > 5 * config_.pace();
    const bool is_heir = !roster_.has_left(conversation.peer) || conversation.peer < config_.rank;
    if (is_heir) version_handed_over_ = std::max(version_handed_over_, conversation.version_echoed);
    has_heir = has_heir || (is_heir && !is_quiet);
    // Any other would take the end of its connection for a crash. One that is in a hiccup may have
    // nobody else to hear it from.
    const bool is_worth_a_wait = topology_.is_neighbour(conversation.peer) &&
                                 !roster_.has_left(conversation.peer) &&
                                 silence < config_.longest_hiccup();
    all_know = all_know && ((is_quiet && !is_worth_a_wait) ||
                            conversation.echoed >= conversation.departure_told_at);
  });
  const bool is_done = version_handed_over_ >= version_owed_ || !topology_.could_find_heir();
  topology_.set_seeking_heir(!is_done && !has_heir);
  // A rank whose connection has just broken would take the refusals that follow for a crash too.
  return is_done && all_know && !topology_.is_checking_for_crashes();
}

}  // namespace landfall::protocol
