#include "protocol/health/health.hpp"

#include <algorithm>

namespace landfall::protocol {

Health::Health(Config config, HealthHost& host, SharedState& shared,
               std::span<const wire::Member> members)
    : config_(std::move(config)),
      host_(host),
      shared_(shared),
      clock_(host.clock(), 10 * config_.pace()),
      roster_(config_.rank, members),
      // Ranks start together. If they also beat together, each hop would take a whole period.
      next_tick_(clock_.awake() + config_.pace() * host.random_nonce().front() / 256) {
  shared_.presence.begin(clock_.wall());
  if (config_.needs_a_majority) shared_.presence.set_end_of_lease(lease_.ends_at());
}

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
    router_.stop();
    handshakes_.clear();
    return overlay_.drop_all();
  }
  pass_on_revocations();
  if (!questions_.empty()) pass_on_questions();
  router_.pathfinder().handle_turn();
  if (!is_engine_stuck()) dial();
  const Time running_until = engine_running_until();
  gossip_.set_running_until(running_until);
  if (running_until < clock_.wall() - gossip_.shortest_timeout() / 3)
    engine_late_at_ = clock_.wall();
  spread_news();
  overlay_.flush();
}

void Health::handle_tick() {
  // It keeps its phase, so that the period of the heartbeats does not stretch.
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
  detector_.note_heartbeats(gossip_.proofs());
  shared_.round_trip = detector_.round_trip();
  shared_.longest_timeout = gossip_.longest_timeout();
  router_.handle_tick();
  judge_peers();
  if (clock_.awake() >= next_notices_) {
    next_notices_ = clock_.awake() + 7 * config_.pace() / 2;
    notices_.repeat([this](auto& notice, auto why) { overlay_.route(notice, why); });
  }
  for (; !enclosed_notices_.empty() && enclosed_notices_.front().first <= clock_.awake();
       enclosed_notices_.pop_front()) {
    handle_notice(enclosed_notices_.front().second, "only handshakes get through from there");
  }
  overlay_.handle_tick();
  // With no socket for a rival, a dial that a relay has swallowed would wait for ever. It must go
  // in the time that is left between a hiccup's end and the verdict, unless the hosts are busy.
  const Duration patience =
      std::min(20 * config_.pace() + 4 * handshakes_.slowness(), 50 * config_.pace());
  handshakes_.abandon([this, patience](const Handshakes::Attempt& attempt) {
    if (attempt.was_dialled && attempt.age > patience && !has_room()) return true;
    if (!attempt.was_dialled || attempt.stage > wire::Handshake::Stage::challenge) return false;
    if (attempt.rank == config_.rank) return false;
    // Dials to the dead would otherwise hold their sockets for most of the time.
    return topology_.has_working_link(*attempt.rank) ||
           (!attempt.is_connected && detector_.is_long_gone(*attempt.rank) &&
            attempt.age > 4 * config_.pace() + 2 * detector_.round_trip());
  });
  handshakes_.handle_tick();
  // A rank that is closing looks for an heir instead of substitutes.
  const std::size_t substitutes =
      stage_ == Stage::running ? overlay_.substitutes() : roster_.size();
  topology_.handle_tick(substitutes, handshakes_.stretch(config_.suspect_after()), [this] {
    return wire::load<std::uint64_t>(
        std::as_bytes(std::span<const std::uint8_t>(host_.random_nonce())));
  });
}

void Health::judge_peers() {
  if (config_.needs_a_majority) {
    if (lease_.renew([this](Rank rank) { return newest_proof_of(rank); }))
      host_.tell_engine(std::mem_fn(&HealthClient::ask_keeper));
    shared_.presence.set_end_of_lease(lease_.ends_at());
  }
  auto findings = detector_.poll(config_.needs_a_majority ? lease_.held_since() : never);
  if (findings.empty()) return;
  host_.tell_engine(
      [findings = std::move(findings)](HealthClient& engine) { engine.handle_findings(findings); });
}

Time Health::newest_proof_of(Rank rank) const {
  return std::max({join_began_, gossip_.proof_of(rank), detector_.direct_proof_of(rank)});
}

Time Health::deadline() const {
  if (is_finished()) return never;
  Time deadline = next_tick_;
  if (is_replaced_) return clock_.to_wall(deadline);
  if (version_spread_ < gossip_.version()) deadline = std::min(deadline, next_news_);
  // Whatever is due already is waiting for a socket.
  const Time dial = topology_.deadline();
  deadline = std::min(deadline, dial > clock_.awake() ? dial : clock_.awake() + shortest_dial / 2);
  return clock_.to_wall(std::min(deadline, router_.deadline()));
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
  next_news_ = clock_.awake() + std::min<Duration>(2ms + 100us * roster_.size(), 400ms);
  overlay_.send_heartbeats();
}

void Health::handle_socket(Token token, bool readable) {
  if (!overlay_.handle_socket(token, readable) && !router_.handle_socket(token, readable)) {
    handshakes_.handle_socket(token, readable);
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

void Health::set_awaited(std::span<const Interest> changes) {
  for (const auto& [rank, epoch, since] : changes) detector_.set_awaited(rank, epoch, since);
}

void Health::note_word_from(Rank rank, std::uint64_t life) {
  if (roster_.is_current(rank, life)) {
    heard_at_[rank] = clock_.wall();
  } else {
    shared_.heard_the_ended_at = clock_.wall();
  }
}

void Health::note_sign(const Sign& sign) {
  if (sign.kind != Sign::Kind::drain) note_word_from(sign.rank, sign.life);
  if (!roster_.is_current(sign.rank, sign.life)) return;
  router_.note_traffic(sign.rank);
  if (sign.kind == Sign::Kind::stream) router_.pathfinder().note_stream(sign.rank);
  if (sign.kind != Sign::Kind::round_trip) {
    // A stopped process's kernel still sends what was queued.
    if (!handshakes_.is_ignored_by(sign.rank))
      detector_.note_progress(sign.rank, sign.at, sign.kind == Sign::Kind::drain);
    return;
  }
  detector_.note_running(sign.rank, sign.at);
}

void Health::handle_round_trip(Rank /*rank*/, Time asked_at, Duration took) {
  detector_.note_round_trip(took);
  if (asked_at > engine_late_at_)
    shared_.presence.note_proof_held(asked_at, clock_.wall(), gossip_.shortest_timeout() * 14 / 15);
}

/// A higher rank that is closing takes this node's echo as leave to go.
void Health::handle_heartbeat(Rank rank) {
  heard_at_[rank] = clock_.wall();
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

Precedence Health::learn(const wire::Member& member) {
  if (member.rank == config_.rank) {
    if (member.supersedes(roster_.self())) be_replaced();
    return Precedence::same;
  }
  const Precedence precedence = roster_.learn(member);
  if (precedence != Precedence::newer) return precedence;
  shared_.heard_the_ended_at =
      std::max(shared_.heard_the_ended_at.load(), std::exchange(heard_at_[member.rank], {}));
  handshakes_.abandon([&](const Handshakes::Attempt& attempt) {
    return attempt.was_dialled && attempt.rank == member.rank;
  });
  detector_.note_replaced(member.rank);
  topology_.note_replaced(member.rank);
  router_.note_replaced(member.rank);
  gossip_.note_replaced(member.rank);
  gossip_.note_news();
  host_.tell_engine([=](HealthClient& engine) { engine.handle_member(member); });
  return precedence;
}

void Health::be_replaced() {
  fall_silent();
  host_.tell_engine(std::mem_fn(&HealthClient::handle_replaced));
}

void Health::note_departure(const wire::Member& member) {
  if (member.rank != config_.rank && roster_.is_current(member.rank, member.life) &&
      !roster_.has_left(member.rank))
    handle_departures({&member.rank, 1});
}

void Health::handle_departures(std::span<const Rank> ranks) {
  std::vector<std::pair<Rank, std::uint64_t>> lives;
  lives.reserve(ranks.size());
  for (const Rank rank : ranks) {
    roster_.note_departure(rank);
    router_.pathfinder().note_departure(rank);
    lives.emplace_back(rank, roster_[rank].life);
  }
  gossip_.note_news();
  host_.tell_engine([lives = std::move(lives)](HealthClient& engine) {
    for (const auto& [rank, life] : lives) engine.handle_departure({.life = life, .rank = rank});
  });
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
  // The ranks that it relays for need a moment to find another route, or to close too.
  const bool is_done = has_handed_over() && !router_.is_relaying();
  const bool may_go = is_replaced_ || is_done || closing_for >= config_.longest_close();
  if (stage_ != Stage::handing_over || !may_go) return;
  // Two closing ranks with a dead link between them may have no other way to hear of each other.
  if (version_spread_ < gossip_.version()) overlay_.send_heartbeats();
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
