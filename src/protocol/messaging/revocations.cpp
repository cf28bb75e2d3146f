#include "protocol/messaging/revocations.hpp"

#include <fmt/format.h>

#include "protocol/engine.hpp"

namespace landfall::protocol {
namespace {

constexpr std::size_t max_channels_in_a_frame = wire::max_eager_bytes / sizeof(ChannelId);

}  // namespace

void Revocations::revoke(ChannelId channel, Rank origin, std::string_view reason) {
  if (!engine_.messaging().obstacle_on(channel)) add(channel, make_reason(origin, reason));
}

void Revocations::handle_closing() {
  for (const ChannelId channel : engine_.ledger().channels_to_revoke_on_close()) {
    if (cause_for(channel)) continue;
    add(channel, make_reason(engine_.self().rank(), "it closed its node before doing its part"));
  }
}

Revocations::Reason Revocations::make_reason(Rank origin, std::string_view text) {
  text = text.substr(0, wire::max_reason_bytes);
  return {
      origin, std::string(text),
      make_cause(ErrorCode::revoked, fmt::format("rank {} revoked the channel: {}", origin, text))};
}

bool Revocations::handle_frame(const wire::Frame& frame, std::span<const std::byte> payload) {
  if (frame.tag == 0) {
    revoke(frame.channel, frame.extra,
           {reinterpret_cast<const char*>(payload.data()), payload.size()});
    return true;
  }
  if (payload.size() % sizeof(ChannelId) != 0) return false;
  for (; !payload.empty(); payload = payload.subspan(sizeof(ChannelId))) {
    const auto channel = wire::load<ChannelId>(payload);
    if (!engine_.messaging().obstacle_on(channel)) add(channel, std::nullopt);
  }
  return true;
}

void Revocations::add(ChannelId channel, std::optional<Reason> reason) {
  engine_.messaging().settle_receives();
  engine_.links().mark_all_dirty();
  revoked_.insert(channel);
  order_.push_back(channel);
  if (reason) reasons_.emplace(channel, std::move(*reason));
  if (count_without_reasons() > 0) reasons_.erase(order_[count_without_reasons() - 1]);
  engine_.messaging().fail_operations_on(channel, engine_.messaging().obstacle_on(channel));
  if (order_.size() < engine_.config().max_revoked_channels) return;

  exhausted_ = make_cause(
      ErrorCode::revoked,
      fmt::format("the job has reached its limit of {} revoked channels, which revokes them all",
                  order_.size()));
  engine_.log(LogLevel::error, exhausted_->text);
  engine_.messaging().fail_operations_on_every_channel(exhausted_);
}

std::size_t Revocations::count_without_reasons() const {
  return order_.size() - std::min<std::size_t>(order_.size(), engine_.config().kept_reasons);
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
  if (!revoked_.contains(channel)) return exhausted_;
  const auto found = reasons_.find(channel);
  return found == reasons_.end() ? forgotten_ : found->second.cause;
}

/// A queued frame names a run of `order_`: it starts at `id`, and is `tag` long.
void Revocations::tell(Peer& peer) {
  if (!peer.is_live() || peer.leave_sent) return;
  while (!are_known_to(peer)) {
    const std::size_t first = peer.revocations_told;
    const std::size_t end =
        std::clamp(count_without_reasons(), first + 1, first + max_channels_in_a_frame);
    engine_.links().send(peer, {.type = wire::FrameType::revoke, .tag = end - first, .id = first});
    peer.revocations_told = end;
  }
}

void Revocations::write(wire::Frame frame, wire::FrameWriter& writer) const {
  if (frame.type != wire::FrameType::revoke) return writer.add(frame);
  const auto channels = std::span(order_).subspan(frame.id, frame.tag);
  const auto found = reasons_.find(channels.front());
  if (found == reasons_.end()) {
    return writer.add({.type = frame.type, .tag = 1, .size = channels.size_bytes()},
                      std::as_bytes(channels));
  }
  const Reason& reason = found->second;
  writer.add({.type = frame.type,
              .channel = found->first,
              .size = reason.text.size(),
              .extra = reason.origin},
             std::as_bytes(std::span(reason.text)));
}

}  // namespace landfall::protocol
