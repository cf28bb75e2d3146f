#include "protocol/engine.hpp"

#include "protocol/bulk/bulk.hpp"

namespace landfall::protocol {

Engine::Engine(Config config, EngineHost& host, SharedState& shared,
               std::span<const wire::Member> roster)
    : config_(std::move(config)),
      host_(host),
      shared_(shared),
      shards_(config_.shards, static_cast<Rank>(roster.size())),
      clock_(shards_, host.clock(), config_.longest_turn()),
      next_tick_(now() + config_.pace()),
      peers_(roster) {
  sessions_.start();
}

void Engine::begin_turn() {
  // A shard's clock goes on from the node's, which is therefore never behind it.
  if (shards_.are_lent()) *clock_ = clock_.of_node();
  clock_->advance(host_.clock());
  // After a shard's pause, records also wait for their workers for longer than a cache keeps them.
  copies_.set_streaming(links_.has_served_a_stream() ||
                        (shards_.are_lent() && links_.expects_a_group()));
  links_.begin_turn();
  if (!shards_.are_lent()) shared_.turn_began.store(wall_time(), std::memory_order_relaxed);
}

bool Engine::end_turn_of_shard() {
  messaging_.take_turn(false);
  messaging_.deliver();
  links_.flush();
  messaging_.deliver();
  balancer_.note_turn(host_.clock() - wall_time());
  return links_.has_work() || messaging_.has_deferred_work();
}

bool Engine::end_turn() {
  if (shards_.are_lent()) return end_turn_of_shard();
  shards_.run_errands();
  const bool is_tick = now() >= next_tick_ && !closed_;
  if (usher().lane() != nullptr) usher().take_leftovers(is_tick);
  if (is_tick) handle_tick();
  if (views_.has_work()) views_.take_turn();
  messaging_.take_turn(is_tick);
  if (watchlist_.is_sweeping()) sweep_peers();
  if (is_tick || connector_.excess_sockets() > 0) links_.retire_spare_links();

  messaging_.deliver();
  links_.flush();
  if (usher().lane() != nullptr) pipes_.take_turn(is_tick);
  connector_.handle_turn();
  signs_.pass_on();
  closed_ = sessions_.finish_closing();
  if (closed_) ledger_.give_up_holds(sessions_.end_cause());
  messaging_.deliver();
  if (usher().lane() != nullptr) usher().end_turn(is_tick, messaging_.is_settled());
  shared_.turn_began.store(never, std::memory_order_relaxed);
  return (!closed_ && links_.has_work()) || messaging_.has_deferred_work() ||
         watchlist_.is_sweeping() || views_.has_work();
}

bool Engine::lend_shards(bool has_posts_left) {
  // Meanwhile nobody reads the sockets.
  constexpr unsigned most_turns_without_lending = 16;
  if (shards_.count() == 0) return false;
  balancer_.note_turn(host_.clock() - wall_time());
  if (standing().take_news_of_room()) balancer_.end_rest();
  const bool has_new_owners = balancer_.review(wall_time());
  if (!shards_.are_wanted() && !shards_.is_split()) return false;

  bool may_split =
      shards_.are_wanted() && messaging_.suits_shards() && shared_.copy_watch.is_calm();
  for (ShardIndex shard = 1; shard <= shards_.count(); ++shard)
    may_split = may_split && shards_.copy_watch(shard).is_calm();
  const bool is_needed = has_posts_left || messaging_.has_deferred_work() || views_.has_work() ||
                         watchlist_.is_sweeping();
  if (shards_.is_split() &&
      (!may_split || (is_needed && ++turns_without_lending_ > most_turns_without_lending))) {
    if (shards_.are_wanted()) balancer_.note_merge(wall_time());
    assign_slices({});
    return false;
  }
  if (!may_split) return false;
  if (!shards_.is_split() && !host_.make_shards()) {
    balancer_.note_merge(wall_time());
    return false;
  }
  // An overloaded node always has posts waiting. They stop coming to it only once it is split.
  if (!shards_.is_split() || has_new_owners) assign_slices(balancer_.owners());
  if (is_needed) return false;
  turns_without_lending_ = 0;
  must_wake_all_ = must_wake_all_ || could_use_a_receive();
  ledger_.lend_shards();
  links_.lend_shards();
  shards_.lend();
  return true;
}

void Engine::assign_slices(std::span<const ShardIndex> owners) {
  turns_without_lending_ = 0;
  must_wake_all_ = true;
  shards_.assign(owners);
  links_.follow_owners();
}

void Engine::recall_shards(Duration waited) {
  must_wake_all_ = false;
  shards_.recall();
  balancer_.note_turn(waited);
  ledger_.recall_shards();
  links_.recall_shards();
  inbox().deliveries().recall_shards();
}

void Engine::take_over(Operation& held, ShardIndex shard) {
  Copies::begin(peers_[held.peer()], held);
  outbox().bundler().close();
  links_.abandon_turn(shard);
  log(LogLevel::info, held.describe() + " waits for its buffer, or its thread for a core");
}

void Engine::handle_tick() {
  next_tick_ = now() + config_.pace();
  shared_.ticks.fetch_add(1, std::memory_order_relaxed);
  // A link that has been heard withdraws its retry, before that can take its place.
  links_.handle_tick();
  connector_.handle_tick();
  watchlist_.begin_sweep(wall_time());
  warn_of_old_operations();
  if (printer_->needs_help()) host_.run_aside([printer = printer_] { printer->print_all(); });
  tell_bulk([](Bulk& bulk) { bulk.handle_tick(); });
}

void Engine::sweep_peers() {
  auto changes = watchlist_.continue_sweep([this](Rank rank) -> Watchlist::Review {
    if (peers_.find(rank) == nullptr) {
      const Peer& peer = peers_.look_at(rank);
      // Only a replacement has to call a peer for no other reason than that.
      if (!sessions_.must_ask_for_admission(peer)) return {sessions_.is_awaited(peer), false};
    }
    return {sessions_.review(peers_[rank]), sessions_.needs_attention(peers_[rank])};
  });
  if (changes.empty()) return;
  host_.tell_health([changes = std::move(changes)](Health& health) { health.set_awaited(changes); },
                    false);
}

Time Engine::deadline() const {
  if (shards_.current() != whole_node) return links_.deadline();
  const Time own = std::min(next_tick_, connector_.deadline());
  return closed_ ? never : std::min(clock_->to_wall(own), links_.deadline());
}

void Engine::handle_socket(Token token, bool readable) {
  if (!links_.handle_socket(token, readable) && !pipes_.handle_socket(token))
    connector_.handle_socket(token, readable);
}

void Engine::handle_stall(Rank rank, const std::string& why) {
  Peer& peer = peers_[rank];
  if (!peer.is_live() || !messaging_.has_transfers_with(peer)) return;
  if (!is_self(peer)) return sessions_.give_up(peer, why);
  messaging_.fail_tiles_to_self(make_cause(ErrorCode::peer_lost, why));
}

void Engine::report_tile_trouble(Rank rank, const wire::TileTrouble& trouble,
                                 const std::string& why) {
  const Peer& peer = peers_[rank];
  if (!peer.is_live()) return;
  connector_.note_trouble(rank);
  context_.tell_health(
      [member = peer.member, session = peer.session, trouble, why](Health& health) {
        health.report_tile_trouble(member, session, trouble, why);
      });
}

Duration Engine::unanswered_for(const Peer& peer) const {
  const Time since = std::min(peer.suspected_since, peer.stall.started_at());
  return peer.is_live() && since < now() ? now() - since : Duration::zero();
}

Peer* Engine::find(const wire::Member& member) {
  const bool is_current = peers_.member_of(member.rank).life == member.life && !closed_;
  return is_current ? &peers_[member.rank] : nullptr;
}

void Engine::handle_caller(Caller caller) {
  if (!closed_) connector_.accept(std::move(caller));
}

void Engine::handle_question_about_call(Rank asker, Token call) {
  if (connector_.has_challenged_all())
    context_.tell_health([=](Health& health) { health.deny_call(asker, call); });
}

void Engine::handle_route(const wire::Member& member, const Route& route, bool is_news) {
  if (Peer* const peer = find(member)) sessions_.reroute(*peer, route, is_news);
}

void Engine::handle_trial_step(const wire::Member& member, Duration round_trip,
                               bool has_reached_peer) {
  if (Peer* const peer = find(member))
    sessions_.handle_trial_step(*peer, round_trip, has_reached_peer);
}

void Engine::handle_stripe(const wire::Member& member, const Route& route) {
  if (Peer* const peer = find(member)) sessions_.add_stripe(*peer, route);
}

void Engine::handle_findings(const FailureDetector::Findings& findings) {
  revocations().relay().review_isolation();
  std::vector<std::pair<Rank, bool>> changes;
  for (const Rank rank : findings.suspicion_changed) {
    Peer& peer = peers_[rank];
    peer.suspected_since = peer.is_suspected() ? never : now() - config_.suspect_after();
    if (!peer.is_suspected()) views_.handle_return(rank);
    watchlist_.attend(rank);
    connector_.set_suspected(rank, peer.is_suspected());
    messaging_.handle_suspicion(peer);
    changes.emplace_back(rank, peer.is_suspected());
    if (peer.link) links_.mark_dirty(peer);
  }
  tell_bulk([changes = std::move(changes)](Bulk& bulk) {
    for (const auto& [rank, is_suspected] : changes) bulk.set_suspected(rank, is_suspected);
  });
  for (const auto& [rank, epoch, why] : findings.losses) {
    if (watchlist_.is_current(rank, epoch)) sessions_.lose(peers_[rank], why);
  }
  if (findings.unproven) views_.handle_proofs(findings.unproven->round, findings.unproven->ranks);
}

void Engine::handle_crash(const wire::Member& member, const std::string& why) {
  Peer* const peer = find(member);
  if (peer != nullptr && peer->is_live()) sessions_.lose(*peer, why);
}

void Engine::handle_session_ended(const wire::Member& member, std::uint64_t session,
                                  const std::string& why) {
  Peer* const peer = find(member);
  if (peer != nullptr && peer->session == session) sessions_.lose(*peer, why);
}

void Engine::handle_member(const wire::Member& member) {
  if (!closed_) sessions_.learn(member);
}

void Engine::handle_departure(const wire::Member& member) {
  if (Peer* const peer = find(member)) sessions_.handle_departure(*peer);
}

void Engine::handle_tile_trouble(const wire::Member& member, std::uint64_t session,
                                 const wire::TileTrouble& trouble, const std::string& why) {
  const Peer* const peer = find(member);
  if (peer != nullptr && peer->is_live() && peer->session == session)
    sessions_.tile_troubles().note_report(member.rank, trouble, why, now());
}

void Engine::handle_arrivals(const wire::Member& member, std::uint64_t session,
                             const wire::Arrivals& arrivals, bool is_question) {
  Peer* const peer = find(member);
  if (peer == nullptr || peer->session != session || !peer->link || !peer->link->synced) return;
  is_question ? links_.report_arrivals(*peer, arrivals) : links_.take_arrivals(*peer, arrivals);
}

void Engine::handle_loss_notice(const wire::Member& member, std::uint64_t session,
                                const std::string& why) {
  if (Peer* const peer = find(member)) sessions_.handle_loss_notice(*peer, session, why);
}

}  // namespace landfall::protocol
