#include "protocol/base/revocation_log.hpp"

#include <algorithm>

namespace landfall::protocol {
namespace {

/// Few enough for one short turn, and to hold up no heartbeat.
constexpr std::size_t max_channels_in_a_frame = 1024;

}  // namespace

bool RevocationLog::add(const Revocation& revocation) {
  if (is_full() || !revoked_[revocation.channel % shards].insert(revocation.channel).second)
    return false;
  order_.push_back(revocation.channel);
  if (revocation.reason) reasons_.emplace(revocation.channel, *revocation.reason);
  if (count_without_reasons() > 0) reasons_.erase(order_[count_without_reasons() - 1]);
  return true;
}

std::size_t RevocationLog::count_without_reasons() const {
  return size() - std::min<std::size_t>(size(), config_.kept_reasons);
}

Revocation RevocationLog::at(std::size_t index) const {
  const Revocation::Reason* const reason = reason_for(order_[index]);
  return {order_[index], reason != nullptr ? std::optional(*reason) : std::nullopt};
}

const Revocation::Reason* RevocationLog::reason_for(ChannelId channel) const {
  const auto found = reasons_.find(channel);
  return found == reasons_.end() ? nullptr : &found->second;
}

/// It names a run of `order_`, which starts at `id` and is `tag` long.
wire::Frame RevocationLog::next_frame(std::uint32_t& told) const {
  const std::size_t first = told;
  told = std::clamp(count_without_reasons(), first + 1, first + max_channels_in_a_frame);
  return {.type = wire::FrameType::revoke, .tag = told - first, .id = first};
}

void RevocationLog::write(const wire::Frame& stand_in, wire::FrameWriter& writer,
                          std::uint64_t id) const {
  const auto channels = std::span(order_).subspan(stand_in.id, stand_in.tag);
  if (const Revocation::Reason* reason = reason_for(channels.front())) {
    return writer.add({.type = stand_in.type,
                       .channel = channels.front(),
                       .id = id,
                       .size = reason->text.size(),
                       .extra = reason->origin},
                      std::as_bytes(std::span(reason->text)));
  }
  writer.add({.type = stand_in.type, .tag = 1, .id = id, .size = channels.size_bytes()},
             std::as_bytes(channels));
}

bool RevocationLog::parse(const wire::Frame& frame, std::span<const std::byte> payload,
                          absl::FunctionRef<void(const Revocation&)> visit) {
  if (frame.tag == 0) {
    const std::size_t length = std::min(payload.size(), wire::max_reason_bytes);
    visit(
        {frame.channel, {{frame.extra, {reinterpret_cast<const char*>(payload.data()), length}}}});
    return true;
  }
  if (payload.size() % sizeof(ChannelId) != 0) return false;
  for (; !payload.empty(); payload = payload.subspan(sizeof(ChannelId))) {
    visit({wire::load<ChannelId>(payload), std::nullopt});
  }
  return true;
}

}  // namespace landfall::protocol
