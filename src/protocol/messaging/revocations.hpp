#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string_view>
#include <vector>

#include "protocol/peer.hpp"

namespace landfall::protocol {

/// The revoked channels. Each session hears of all of them ahead of any later message, so
/// revocations flood the job, and a straggler can be dropped without a reply.
class Revocations {
 public:
  explicit Revocations(Engine& engine) : engine_(engine) {}

  void revoke(ChannelId channel, Rank origin, std::string_view reason);
  void revoke_on_restart(ChannelId channel, const Sources& peers);
  void handle_restart(Rank rank);
  /// Null unless the channel is revoked.
  [[nodiscard]] CauseRef cause_for(ChannelId channel) const;
  [[nodiscard]] bool empty() const { return order_.empty(); }

  [[nodiscard]] bool are_known_to(const Peer& peer) const {
    return peer.revocations_told == order_.size();
  }
  void tell(Peer& peer);
  /// Empty for any frame but `revoke`.
  [[nodiscard]] std::span<const std::byte> payload_of(const wire::Frame& frame) const;

 private:
  struct Revocation {
    Rank origin;
    std::string reason;
    CauseRef cause;
  };

  Engine& engine_;
  absl::flat_hash_map<ChannelId, Revocation> revoked_;
  std::vector<ChannelId> order_;
  std::map<ChannelId, Sources> ended_by_restart_of_;
};

}  // namespace landfall::protocol
