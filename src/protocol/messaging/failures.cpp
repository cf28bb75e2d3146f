// Which operations each kind of ending fails.

#include "protocol/engine.hpp"

namespace landfall::protocol {
namespace {

using Kind = Operation::Kind;

/// A send whose result is known keeps it. A receive may not, as it has confirmed nothing yet.
bool can_fail(const Operation& operation) {
  return operation.kind != Kind::send || operation.stage != Operation::Stage::decided;
}

/// Those of one kind that can still fail, on one channel or on all.
std::vector<Operation*> collect(auto& operations, Kind kind,
                                std::optional<ChannelId> channel = {}) {
  std::vector<Operation*> found;
  for (Operation& operation : operations) {
    if (operation.kind == kind && can_fail(operation) &&
        operation.channel == channel.value_or(operation.channel)) {
      found.push_back(&operation);
    }
  }
  return found;
}

/// Visits ranks until `visit` returns true.
bool any_source(const Sources& sources, Rank job_size, auto visit) {
  if (!sources.is_any()) return std::ranges::any_of(sources.ranks(), visit);
  for (Rank rank = 0; rank < job_size; ++rank) {
    if (visit(rank)) return true;
  }
  return false;
}

}  // namespace

CauseRef Messaging::obstacle_on(ChannelId channel) const {
  return engine_.sessions().end_cause() ? engine_.sessions().end_cause()
                                        : revocations_.cause_for(channel);
}

CauseRef Messaging::obstacle_to(const Operation& operation) {
  if (CauseRef cause = obstacle_on(operation.channel)) return cause;
  if (operation.kind == Kind::standing) return nullptr;
  if (operation.names_one_peer()) return engine_.peer(operation.peer()).cause;

  const Sources& sources = operation.sources;
  const Rank left = engine_.sessions().count(PeerState::left);
  const Rank lost =
      engine_.sessions().count(PeerState::lost) + engine_.sessions().count(PeerState::readmitting);
  const std::size_t others =
      sources.is_any() ? engine_.size() - 1
                       : sources.ranks().size() - (sources.contains(engine_.config().rank) ? 1 : 0);
  if (lost == 0 && (left == 0 || left < others)) return nullptr;

  CauseRef cause;
  bool one_remains = false;
  const bool one_is_lost = any_source(sources, engine_.size(), [&](Rank rank) {
    const Peer& peer = engine_.peer(rank);
    if (peer.is_live()) {
      one_remains = one_remains || !engine_.is_self(peer);
      return false;
    }
    cause = peer.cause;
    return peer.state != PeerState::left;
  });
  return one_is_lost || !one_remains ? cause : nullptr;
}

std::optional<Rank> Messaging::culprit_among(const Sources& sources, const CauseRef& cause) {
  std::optional<Rank> culprit;
  if (cause->code != ErrorCode::peer_lost && cause->code != ErrorCode::peer_left) return culprit;
  any_source(sources, engine_.size(), [&](Rank rank) {
    if (engine_.peer(rank).cause == cause) culprit = rank;
    return culprit.has_value();
  });
  return culprit;
}

void Messaging::set_failure(Operation& operation, CauseRef cause) {
  if (operation.failure) return;
  operation.failure = std::move(cause);
  if (!operation.names_one_peer()) return;
  Peer& peer = engine_.peer(operation.peer());
  operation.address = peer.member.endpoint;
  ++peer.counters.failures;
}

void Messaging::fail_operations_of(Peer& peer, const CauseRef& cause, bool certain) {
  inbox_.drop_arrivals_from(peer);
  outbox_.fail(collect(peer.operations, Kind::send), cause, certain);

  std::vector<Operation*> receives = collect(peer.operations, Kind::receive);
  for (Operation& receive : inbox_.wildcards()) {
    if (receive.sources.contains(peer.rank()) && obstacle_to(receive)) receives.push_back(&receive);
  }
  inbox_.fail(receives, cause);

  for (Operation* readmit : collect(peer.operations, Kind::readmit)) {
    set_failure(*readmit, cause);
    engine_.ledger().complete(*readmit);
  }
}

void Messaging::fail_local_operations(const CauseRef& cause) {
  for (Peer& peer : engine_.peers()) {
    inbox_.drop_arrivals_from(peer);
    inbox_.fail(collect(peer.operations, Kind::receive), cause);
  }
  inbox_.fail(collect(inbox_.wildcards(), Kind::receive), cause);
  standing_.end_all(std::nullopt, cause);
}

void Messaging::fail_operations_on(ChannelId channel, const CauseRef& cause) {
  inbox_.drop_arrivals_on(channel);
  inbox_.fail(collect(engine_.ledger().near(channel), Kind::receive, channel), cause);
  standing_.end_all(channel, cause);
  fail_revoked_sends(collect(engine_.ledger().near(channel), Kind::send, channel), cause);
}

void Messaging::fail_operations_on_every_channel(const CauseRef& cause) {
  fail_local_operations(cause);
  for (Peer& peer : engine_.peers())
    fail_revoked_sends(collect(peer.operations, Kind::send), cause);
}

void Messaging::fail_revoked_sends(const std::vector<Operation*>& sends, const CauseRef& cause) {
  // Their receivers may have no connection to hear of it on.
  for (const Operation* send : sends) revocations_.tell(engine_.peer(send->peer()));
  outbox_.fail(sends, cause, false);
}

}  // namespace landfall::protocol
