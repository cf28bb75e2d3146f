#include "protocol/engine.hpp"

#include "protocol/bulk/bulk.hpp"

namespace landfall::protocol {
namespace {

using Kind = Operation::Kind;
using Stage = Operation::Stage;
using wire::FrameType;

std::vector<Peer> peers_of(std::span<const wire::Member> roster) {
  std::vector<Peer> peers(roster.size());
  for (std::size_t rank = 0; rank < roster.size(); ++rank) peers[rank].member = roster[rank];
  return peers;
}

}  // namespace

Engine::Engine(Config config, EngineHost& host, std::span<const wire::Member> roster)
    : config_(std::move(config)),
      host_(host),
      wall_time_(host.clock()),
      now_(wall_time_),
      next_tick_(now_ + config_.tick()),
      peers_(peers_of(roster)) {}

void Engine::begin_turn() {
  const Time before = std::exchange(wall_time_, host_.clock());
  now_ += std::min(wall_time_ - before, config_.longest_turn());
}

bool Engine::end_turn() {
  const bool is_tick = now_ >= next_tick_ && !closed_;
  if (is_tick) handle_tick();
  standing_.use_new_room(is_tick);
  inbox_.resume_a_sender();
  overlay_.handle_turn();
  if (is_tick || host_.open_sockets() > config_.max_sockets * 3 / 4) links_.retire_spare_links();

  ledger_.deliver(host_);
  links_.flush();
  dialler_.handle_turn();
  overlay_.handle_turn();
  closed_ = sessions_.finish_closing();
  ledger_.deliver(host_);
  return !closed_ && (links_.has_work() || standing_.has_new_room());
}

void Engine::handle_tick() {
  dialler_.handle_tick(now_ - next_tick_);
  next_tick_ = now_ + config_.tick();
  links_.recall_used_lanes();
  overlay_.handle_tick();
  liveness_.handle_tick();
  warn_of_old_operations();
  tell_bulk([](Bulk& bulk) { bulk.handle_tick(); });
}

Time Engine::deadline() const {
  const Time own = std::min(next_tick_, dialler_.deadline());
  return closed_ ? never : std::min(wall_time_ + (own - now_), links_.deadline());
}

bool Engine::could_use_a_receive() const {
  const bool all_live = sessions_.count(PeerState::lost) + sessions_.count(PeerState::left) +
                            sessions_.count(PeerState::readmitting) ==
                        0;
  return inbox_.could_use_a_receive() || !all_live || !revocations_.empty() ||
         sessions_.end_cause();
}

void Engine::post(Operation& operation) {
  // What posting threads wrote themselves came first.
  if (operation.kind == Kind::send) links_.recall(peers_[operation.peer()]);
  if (operation.kind == Kind::drain) links_.recall_used_lanes();
  ledger_.open(operation);
  switch (operation.kind) {
    case Kind::send:
      return outbox_.post(operation);
    case Kind::receive:
      return inbox_.post(operation);
    case Kind::standing:
      return standing_.post(operation);
    case Kind::readmit:
      return sessions_.readmit(operation);
    case Kind::drain:
      return;
  }
}

void Engine::cancel(std::uint64_t id) {
  if (ledger_.find(id) == nullptr) links_.recall_used_lanes();
  Operation* const operation = ledger_.find(id);
  if (operation == nullptr || operation->stage == Stage::decided) return;
  if (operation->kind == Kind::send) {
    Peer& peer = peers_[operation->peer()];
    links_.recall(peer);
    if (!peer.leave_sent) outbox_.cancel(*operation);
  } else if (operation->kind == Kind::receive) {
    inbox_.cancel(*operation);
  } else if (operation->kind == Kind::standing) {
    standing_.end(*operation, make_cause(ErrorCode::cancelled));
  }
}

void Engine::watch(const Sources& peers) {
  for (Peer& peer : peers_)
    peer.vitals.watched = peer.vitals.watched || peers.contains(peer.rank());
}

std::span<const std::byte> Engine::claim_express_lane(Operation& send, std::span<std::byte> space) {
  ExpressLane& lane = peers_[send.peer()].lane;
  if (!lane.is_open(send.posted_at) || send.size > config_.eager_bytes ||
      sizeof(wire::Frame) + send.size > space.size()) {
    return {};
  }
  // The copy comes first, since the send may complete at any moment after the claim.
  wire::FrameWriter writer(space);
  writer.add_gathered(Outbox::header_of(send, FrameType::eager), send.pieces);
  return lane.claim(send) ? writer.bytes() : std::span<const std::byte>();
}

void Engine::handle_socket(Token token, bool readable) {
  if (!links_.handle_socket(token, readable)) dialler_.handle_socket(token, readable);
}

bool Engine::handle_frame(Peer& peer, const wire::Frame& frame,
                          std::span<const std::byte> payload) {
  if (frame.type > FrameType::leave) return false;
  if (frame.type == FrameType::leave) sessions_.handle_leave(peer, frame);
  if (frame.type == FrameType::revoke) return revocations_.handle_frame(frame, payload);
  if (!peer.is_live()) return true;
  switch (frame.type) {
    case FrameType::eager:
    case FrameType::announce:
    case FrameType::cancel:
    case FrameType::rewound:
    case FrameType::probe:
    case FrameType::caught_up:
      inbox_.handle_frame(peer, frame, payload);
      break;
    case FrameType::confirm:
    case FrameType::refuse:
    case FrameType::probe_again:
    case FrameType::want:
    case FrameType::resume:
      outbox_.handle_frame(peer, frame);
      break;
    default:
      break;
  }
  return true;
}

bool Engine::is_undisturbed(const Peer& peer) const {
  return peer.is_live() && !sessions_.end_cause() && revocations_.are_known_to(peer) &&
         !overlay_.has_news_for(peer);
}

void Engine::handle_released(Operation& operation) {
  operation.with_movers = false;
  if (operation.kind == Kind::send) return outbox_.handle_released(operation);
  inbox_.handle_released(operation);
}

void Engine::handle_stall(Rank rank) {
  Peer& peer = peers_[rank];
  const auto is_pulling = [](const Operation& operation) {
    return operation.stage == Stage::pulling;
  };
  if (std::ranges::none_of(peer.operations, is_pulling)) return;
  const std::string why = "a large message has made no headway for too long" +
                          (peer.trouble ? " (" + peer.trouble->text + ")" : "");
  if (!is_self(peer)) return sessions_.lose(peer, why);
  fail_operations_of(peer, make_cause(ErrorCode::peer_lost, why), false);
}

}  // namespace landfall::protocol
