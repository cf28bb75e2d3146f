#include "protocol/messaging/revocations.hpp"

#include <fmt/format.h>

#include "protocol/engine.hpp"

namespace landfall::protocol {

void Revocations::revoke(ChannelId channel, Rank origin, std::string_view reason) {
  if (revoked_.contains(channel) || engine_.sessions().end_cause()) return;
  engine_.links().mark_all_dirty();
  reason = reason.substr(0, wire::max_reason_bytes);
  const CauseRef cause = make_cause(ErrorCode::revoked,
                                    fmt::format("rank {} revoked the channel: {}", origin, reason));
  revoked_[channel] = {origin, std::string(reason), cause};
  order_.push_back(channel);

  engine_.fail_operations_on(channel, cause);
}

void Revocations::revoke_on_restart(ChannelId channel, const Sources& peers) {
  ended_by_restart_of_.erase(channel);
  if (peers.is_any() || !peers.ranks().empty()) ended_by_restart_of_.emplace(channel, peers);
}

void Revocations::handle_restart(Rank rank) {
  for (const auto& [channel, peers] : ended_by_restart_of_) {
    if (!peers.contains(rank)) continue;
    revoke(channel, engine_.self().rank(),
           fmt::format("rank {} was restarted, and knows nothing of what was done on it", rank));
  }
}

CauseRef Revocations::cause_for(ChannelId channel) const {
  if (revoked_.empty()) return nullptr;
  const auto found = revoked_.find(channel);
  return found == revoked_.end() ? nullptr : found->second.cause;
}

void Revocations::tell(Peer& peer) {
  if (!peer.is_live() || peer.leave_sent) return;
  for (; !are_known_to(peer); ++peer.revocations_told) {
    const ChannelId channel = order_[peer.revocations_told];
    const Revocation& revocation = revoked_.at(channel);
    engine_.links().send(peer, {.type = wire::FrameType::revoke,
                                .channel = channel,
                                .size = revocation.reason.size(),
                                .extra = revocation.origin});
  }
}

std::span<const std::byte> Revocations::payload_of(const wire::Frame& frame) const {
  if (frame.type != wire::FrameType::revoke) return {};
  return std::as_bytes(std::span(revoked_.at(frame.channel).reason));
}

}  // namespace landfall::protocol
