// Which operations each kind of ending fails.
//
// An ending takes effect at once: from then on, nothing that it concerns can match or succeed. A
// task then fails those operations one by one, oldest first.

#include <fmt/format.h>

#include <cassert>

#include "protocol/messaging/messaging.hpp"

namespace landfall::protocol {
namespace {

using Kind = Operation::Kind;

constexpr std::size_t ranks_per_step = 64;

Operation* take_first(PeerList& operations) {
  if (operations.empty()) return nullptr;
  Operation& first = operations.front();
  operations.pop_front();
  return &first;
}

}  // namespace

CauseRef Messaging::obstacle_on(ChannelId channel) const {
  const CauseRef& end_cause = context_.sessions.end_cause();
  return end_cause || revocations_.empty() ? end_cause : revocations_.cause_for(channel);
}

Obstacle Messaging::obstacle_to(const Operation& operation) const {
  if (CauseRef cause = obstacle_on(operation.channel)) return {std::move(cause)};
  if (Obstacle late = earlier_session_of(operation); late.cause) return late;
  return {operation.names_one_peer() ? context_.peer(operation.peer()).cause : nullptr};
}

Obstacle Messaging::earlier_session_of(const Operation& operation) const {
  if (const Peer* const peer = operation.is_bound ? &context_.peer(operation.peer()) : nullptr;
      peer != nullptr && !peer->cause && operation.epoch != peer->in.epoch) {
    return {make_cause(ErrorCode::peer_lost, "the session that it belongs to has ended")};
  }
  const bool is_transfer = operation.kind == Kind::send || operation.kind == Kind::receive;
  const std::uint64_t post_number = posts_done_ + 1;
  if (post_number > posts_before_newest_session_ || !is_transfer) return {};
  for (const auto& [rank, posts] : posts_before_session_) {
    if (post_number > posts || !operation.sources.contains(rank)) continue;
    return {
        make_cause(ErrorCode::peer_lost, fmt::format("rank {} had not been readmitted yet", rank)),
        rank};
  }
  return {};
}

void Messaging::set_failure(Operation& operation, CauseRef cause) {
  if (operation.failure) return;
  operation.failure = std::move(cause);
  if (operation.names_one_peer()) {
    Peer& peer = context_.peer(operation.peer());
    operation.address = peer.member.endpoint;
    // The program has posted neither a guard nor what a standing receive takes.
    if (!operation.is_guard && !operation.unannounced) ++peer.counters().failures;
  }
  if (operation.is_guard && operation.failure->code == ErrorCode::revoked)
    await_verdicts_on(operation.sources);
  const Shards::Guard guard(context_.shards, operation.alarm != nullptr);
  operation.is_later_failure = operation.alarm != nullptr && *operation.alarm &&
                               !operation.is_guard && operation.failure->code == ErrorCode::revoked;
  if (operation.alarm != nullptr && revocations_.handle_failed_step(operation)) {
    backlog_.defer([this] {
      revocations_.revoke_for_failed_steps();
      return false;
    });
  }
}

/// The first member to lose a silent one revokes the channel, just before the others' verdicts are
/// due. If they stopped waiting, it would wake up with sessions, and could revoke their next
/// channel.
void Messaging::await_verdicts_on(const Sources& members) {
  // Suspicion takes 25 paces, so this spares a silence that may still be a hiccup.
  const Time long_ago = context_.now() - 30 * context_.config.pace();
  for (const auto& [rank, since] : suspects_) {
    if (since <= long_ago && members.contains(rank) && context_.peer(rank).is_live())
      silent_members_.insert(rank);
  }
  backlog_.charge(suspects_.size() / ranks_per_step);
}

void Messaging::handle_suspicion(const Peer& peer) {
  if (peer.is_suspected()) {
    suspects_.emplace(peer.rank(), context_.now());
  } else {
    suspects_.erase(peer.rank());
    silent_members_.erase(peer.rank());
  }
}

void Messaging::end_session(Peer& peer, const CauseRef& cause, bool certain) {
  silent_members_.erase(peer.rank());
  usher_.forget(peer);
  peer.out.refused = peer.out.probed = false;
  peer.out.window = {};
  peer.out.stale_before = 0;
  inbox_.backpressure().forget(peer);
  fail_operations_of(peer, cause, certain);
}

void Messaging::fail_operations_of(Peer& peer, const CauseRef& cause, bool certain) {
  const auto step = [this, &peer, cause, certain] {
    if (fail_one_from(peer, cause)) return true;
    Operation* const send = take_first(peer.out.sends);
    if (send != nullptr) outbox_.fail(*send, cause, certain);
    return send != nullptr;
  };
  assert(!peer.is_live());
  usher_.recall();
  ++peer.in.epoch;
  inbox_.matcher().sets().note_change(peer.rank());
  // If an earlier ending is still at work, its cause is the right one.
  if (!std::exchange(peer.out.failing, true)) {
    backlog_.run([this, &peer, step] {
      if (step()) return true;
      peer.out.failing = false;
      return false;
    });
  }
  review_sets();
  complete_readmits(peer.rank(), cause);
}

void Messaging::fail_tiles_to_self(const CauseRef& cause) {
  for (Operation& receive : context_.peer(context_.self().rank()).in.receives) {
    if (receive.stage != Operation::Stage::pulling || !receive.with_movers) continue;
    // The confirmation that ends the send has room only for the code.
    if (Operation* const send = context_.ledger.find(receive.message_id)) set_failure(*send, cause);
    inbox_.deliveries().give_up_pulling(receive, cause);
  }
}

/// Drops an arrival or fails a receive. False if there is neither.
bool Messaging::fail_one_from(Peer& peer, const CauseRef& cause) {
  if (Operation* const receive = take_first(peer.in.receives)) {
    inbox_.fail(*receive, {cause});
    return true;
  }
  if (peer.in.arrivals.empty()) return false;
  inbox_.take_out(peer.in.arrivals.front());
  return true;
}

/// Fails the receives from several sources that can no longer succeed.
void Messaging::review_sets() {
  SourceSets& sets = inbox_.matcher().sets();
  sets.begin_review();
  if (std::exchange(is_reviewing_, true)) return;
  backlog_.run([this, &sets] {
    SourceSet* const set = sets.under_review();
    if (set == nullptr) return is_reviewing_ = false;
    // Judging a large set, or forgetting it, is the work of several steps.
    if (set->receives.empty() || &set->receives.front() == &set->receives.back()) {
      backlog_.charge(set->sources.ranks().size() / ranks_per_step);
    }
    const Obstacle obstacle = local_ending_ ? Obstacle{local_ending_} : sets.obstacle_to(*set);
    if (!obstacle.cause || set->receives.empty()) {
      sets.pass(*set);
    } else {
      inbox_.fail(set->receives.front(), obstacle);
    }
    return true;
  });
}

void Messaging::fail_local_operations(const CauseRef& cause) {
  usher_.recall();
  local_ending_ = cause;
  backlog_.run([this, cause, rank = Rank{0}]() mutable {
    if (rank == context_.size()) return standing_.end_one(cause);
    Peer* const peer = context_.peers.find(rank);
    if (peer == nullptr || !fail_one_from(*peer, cause)) rank = context_.peers.next_in_use(rank);
    return true;
  });
  review_sets();
}

void Messaging::handle_memory_shortage() {
  const std::string why = fmt::format("rank {} ran out of memory", context_.self().rank());
  for (Peer& peer : context_.peers.in_use()) context_.sessions.recall(peer);
  for (const Peer& peer : context_.peers.look_at_all()) {
    if (peer.is_live() && awaits(peer)) context_.sessions.lose(context_.peer(peer.rank()), why);
  }
}

void Messaging::fail_operations_on(ChannelId channel, const CauseRef& cause) {
  usher_.note_revoked(channel);
  backlog_.run([this, channel, cause] {
    if (Operation* const operation = context_.ledger.take_next_on(channel)) {
      fail_revoked(*operation, cause);
      return true;
    }
    Arrival* const arrival = inbox_.matcher().first_arrival_from({0, channel});
    if (arrival != nullptr) inbox_.take_out(*arrival);
    return arrival != nullptr;
  });
}

void Messaging::fail_operations_on_every_channel(const CauseRef& cause) {
  fail_local_operations(cause);
  backlog_.run([this, cause, rank = Rank{0}]() mutable {
    Operation* const send = take_first(context_.peer(rank).out.sends);
    if (send != nullptr) fail_revoked(*send, cause);
    if (send == nullptr) rank = context_.peers.next_in_use(rank);
    return rank < context_.size();
  });
}

void Messaging::fail_revoked(Operation& operation, const CauseRef& cause) {
  if (operation.kind == Kind::receive) return inbox_.fail(operation, {cause});
  if (operation.kind == Kind::standing) return standing_.end(operation, cause);
  assert(operation.kind == Kind::send);
  if (operation.stage == Operation::Stage::decided) return;
  // Its receiver may have no connection to hear of it on.
  revocations_.tell(context_.peer(operation.peer()));
  outbox_.fail(operation, cause, false);
}

}  // namespace landfall::protocol
