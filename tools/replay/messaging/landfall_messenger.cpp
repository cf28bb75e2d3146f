#include "replay/messaging/landfall_messenger.hpp"

#include <limits>
#include <thread>

#include <fmt/format.h>

#include "landfall/block_on.hpp"

namespace landfall::replay {
namespace {

constexpr Tag never_sent = std::numeric_limits<Tag>::max();
constexpr std::chrono::milliseconds revocation_head_start{250};

/// Lets a rank that has nothing else pending hear of a revocation.
void on_revocation(const Channel& channel, std::function<void(const Error&)> handler) {
  channel.subscribe(
      never_sent, {}, [](const Message&) {},
      [handler = std::move(handler)](const Completion& ended) {
        if (ended.error.code == ErrorCode::revoked) handler(ended.error);
      });
}

}  // namespace

void LandfallMessenger::on_failure(std::function<void(const Error&)> handler) {
  on_revocation(node_, handler);
  node_.on_peer_event([handler = std::move(handler)](const PeerEvent& event) {
    if (event.kind != PeerEvent::Kind::lost) return;
    handler({ErrorCode::peer_lost, fmt::format("rank {}: {}", event.peer, event.cause)});
  });
  node_.watch(Sources::any());
}

void LandfallMessenger::abort(std::string_view reason) {
  node_.revoke(reason);
  if (has_urgent_channel_) urgent_channel_.revoke(reason);
  // Peers must get the abort's reason before this rank leaves, or they would report it as the
  // cause.
  std::this_thread::sleep_for(revocation_head_start);
  std::ignore = Error(node_.close());  // The caller reports `reason`, which explains any loss.
}

void LandfallMessenger::open_urgent_channel() {
  urgent_channel_.make_urgent();
  has_urgent_channel_ = true;
}

std::string LandfallMessenger::host() {
  const std::string address = snapshot().peers.at(rank()).address;
  const std::string host = address.substr(0, address.rfind(':'));
  return host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
}

Snapshot LandfallMessenger::snapshot() const {
  return block_on<Snapshot>([this](auto then) { node_.inspect(std::move(then)); });
}

}  // namespace landfall::replay
