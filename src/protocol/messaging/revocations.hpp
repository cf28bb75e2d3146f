#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "protocol/peer.hpp"

namespace landfall::protocol {

/// The revoked channels. Each session hears of all of them ahead of any later message, so
/// revocations flood the job, and a straggler can be dropped without a reply.
///
/// None can be forgotten or refused, or an operation on it would hang. So all but the latest shrink
/// to their ids, and the one that reaches the limit stands for every channel.
class Revocations {
 public:
  explicit Revocations(Engine& engine) : engine_(engine) {}

  void revoke(ChannelId channel, Rank origin, std::string_view reason);
  /// False if the frame makes no sense.
  bool handle_frame(const wire::Frame& frame, std::span<const std::byte> payload);
  void revoke_on_restart(ChannelId channel, const Sources& peers);
  void handle_restart(Rank rank);
  void handle_closing();
  /// Null unless the channel is revoked.
  [[nodiscard]] CauseRef cause_for(ChannelId channel) const;
  [[nodiscard]] bool empty() const { return order_.empty(); }

  [[nodiscard]] bool are_known_to(const Peer& peer) const {
    return peer.revocations_told == order_.size();
  }
  void tell(Peer& peer);
  /// Adds any queued frame to `writer`, and to a `revoke` what is still known of it.
  void write(wire::Frame frame, wire::FrameWriter& writer) const;

 private:
  struct Reason {
    Rank origin;
    std::string text;
    CauseRef cause;
  };

  static Reason make_reason(Rank origin, std::string_view text);
  void add(ChannelId channel, std::optional<Reason> reason);
  [[nodiscard]] std::size_t count_without_reasons() const;

  Engine& engine_;
  absl::flat_hash_set<ChannelId> revoked_;
  std::vector<ChannelId> order_;
  absl::flat_hash_map<ChannelId, Reason> reasons_;
  CauseRef forgotten_ =
      make_cause(ErrorCode::revoked, "the channel was revoked, too long ago to say why");
  CauseRef exhausted_;
  std::map<ChannelId, Sources> ended_by_restart_of_;
};

}  // namespace landfall::protocol
