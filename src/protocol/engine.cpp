#include "protocol/engine.hpp"

#include "protocol/bulk/bulk.hpp"

namespace landfall::protocol {
namespace {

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
  messaging_.take_turn(is_tick);
  overlay_.handle_turn();
  if (is_tick || host_.open_sockets() > config_.max_sockets * 3 / 4) links_.retire_spare_links();

  messaging_.deliver();
  links_.flush();
  dialler_.handle_turn();
  overlay_.handle_turn();
  closed_ = sessions_.finish_closing();
  messaging_.deliver();
  return (!closed_ && links_.has_work()) || messaging_.has_deferred_work();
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
  if (frame.type == FrameType::revoke) return revocations().handle_frame(frame, payload);
  if (frame.type == FrameType::leave) {
    messaging_.settle_receives();
    sessions_.handle_leave(peer, frame);
  } else if (peer.is_live()) {
    messaging_.handle_frame(peer, frame, payload);
  }
  return true;
}

bool Engine::holds_lease(const Peer& /*peer*/, Time /*now*/) const { return true; }

bool Engine::is_undisturbed(const Peer& peer) const {
  return peer.is_live() && !sessions_.end_cause() && messaging_.revocations().are_known_to(peer) &&
         !overlay_.has_news_for(peer);
}

void Engine::handle_stall(Rank rank) {
  Peer& peer = peers_[rank];
  if (!messaging_.is_pulling_from(peer)) return;
  const std::string why = "a large message has made no headway for too long" +
                          (peer.trouble ? " (" + peer.trouble->text + ")" : "");
  if (!is_self(peer)) return sessions_.lose(peer, why);
  messaging_.fail_operations_of(peer, make_cause(ErrorCode::peer_lost, why), false);
}

}  // namespace landfall::protocol
