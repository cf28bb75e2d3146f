#include "protocol/messaging/messaging.hpp"

#include "protocol/engine.hpp"

namespace landfall::protocol {

using Kind = Operation::Kind;
using Stage = Operation::Stage;
using wire::FrameType;

Messaging::Messaging(Engine& engine)
    : engine_(engine), inbox_(engine, engine.config().early_budget_bytes) {
  for (Peer& peer : engine.peers()) peer.in.rank = peer.rank();
}

bool Messaging::take_turn(bool is_tick) {
  if (is_tick) inbox_.retry_leases();
  standing_.use_new_room(is_tick);
  inbox_.resume_a_sender();
  return has_deferred_work();
}

bool Messaging::has_deferred_work() const {
  return standing_.has_new_room() || inbox_.has_receives_to_settle();
}

void Messaging::settle_receives() { inbox_.settle_receives(); }

void Messaging::deliver() {
  settle_receives();
  engine_.ledger().deliver(engine_.host());
}

void Messaging::finish_late_work() { deliver(); }

void Messaging::post(Operation& operation) {
  // What posting threads wrote themselves came first.
  if (operation.kind == Kind::send) engine_.links().recall(engine_.peer(operation.peer()));
  if (operation.kind == Kind::drain) engine_.links().recall_used_lanes();
  engine_.ledger().open(operation);
  switch (operation.kind) {
    case Kind::send:
      return outbox_.post(operation);
    case Kind::receive:
      return inbox_.post(operation);
    case Kind::standing:
      return standing_.post(operation);
    case Kind::readmit:
      return engine_.sessions().readmit(operation);
    case Kind::drain:
      return;
  }
}

void Messaging::cancel(std::uint64_t id) {
  if (engine_.ledger().find(id) == nullptr) engine_.links().recall_used_lanes();
  Operation* const operation = engine_.ledger().find(id);
  if (operation == nullptr || operation->stage == Stage::decided) return;
  if (operation->kind == Kind::send) {
    Peer& peer = engine_.peer(operation->peer());
    engine_.links().recall(peer);
    if (!peer.leave_sent) outbox_.cancel(*operation);
  } else if (operation->kind == Kind::receive) {
    inbox_.cancel(*operation);
  } else if (operation->kind == Kind::standing) {
    standing_.end(*operation, make_cause(ErrorCode::cancelled));
  }
}

void Messaging::adopt(Operation& send) {
  engine_.ledger().open(send);
  outbox_.adopt(send);
}

void Messaging::handle_frame(Peer& peer, const wire::Frame& frame,
                             std::span<const std::byte> payload) {
  switch (frame.type) {
    case FrameType::eager:
    case FrameType::announce:
    case FrameType::cancel:
    case FrameType::rewound:
    case FrameType::probe:
    case FrameType::caught_up:
      return inbox_.handle_frame(peer, frame, payload);
    case FrameType::confirm:
    case FrameType::refuse:
    case FrameType::probe_again:
    case FrameType::want:
    case FrameType::resume:
      return outbox_.handle_frame(peer, frame);
    default:
      return;
  }
}

void Messaging::handle_acknowledged(Peer& /*peer*/) {}

void Messaging::handle_released(Operation& operation) {
  operation.with_movers = false;
  if (operation.kind == Kind::send) return outbox_.handle_released(operation);
  inbox_.handle_released(operation);
}

void Messaging::handle_leases_renewed() { inbox_.retry_leases(); }

void Messaging::await_session(Operation& readmit) {
  engine_.peer(readmit.peer()).operations.push_back(readmit);
}

void Messaging::begin_session(Peer& peer) {
  for (auto next = peer.operations.begin(); next != peer.operations.end();) {
    Operation& operation = *next++;
    if (operation.kind == Kind::readmit) engine_.ledger().complete(operation);
  }
}

void Messaging::end_session(Peer& peer, const CauseRef& cause, bool certain) {
  fail_operations_of(peer, cause, certain);
  peer.out.refused = peer.out.probed = peer.in.discarding = false;
  peer.in.awaits_wants.unlink();
  peer.in.awaits_resume.unlink();
}

bool Messaging::awaits(const Peer& peer) const {
  return has_operations_with(peer) || inbox_.awaits(peer);
}

bool Messaging::has_operations_with(const Peer& peer) const { return !peer.operations.empty(); }

bool Messaging::keeps_waiting(const Peer& peer) const {
  return !peer.in.arrivals.empty() || peer.in.awaits_wants.is_linked();
}

bool Messaging::is_pulling_from(const Peer& peer) const {
  return std::ranges::any_of(peer.operations, [](const Operation& operation) {
    return operation.stage == Stage::pulling;
  });
}

bool Messaging::could_use_a_receive() const {
  const Sessions& sessions = engine_.sessions();
  const bool all_live = sessions.count(PeerState::lost) + sessions.count(PeerState::left) +
                            sessions.count(PeerState::readmitting) ==
                        0;
  return inbox_.could_use_a_receive() || !all_live || !revocations_.empty() || sessions.end_cause();
}

}  // namespace landfall::protocol
