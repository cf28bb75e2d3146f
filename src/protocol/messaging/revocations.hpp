#pragma once

#include <map>
#include <string_view>

#include "protocol/base/revocation_log.hpp"
#include "protocol/messaging/failures.hpp"
#include "protocol/messaging/revocation_relay.hpp"
#include "protocol/peer.hpp"

namespace landfall::protocol {

class Deliveries;

/// The revoked channels. The relay spreads them over the job. Each session also hears of all of
/// them ahead of any later message, so a straggler can be dropped without a reply.
class Revocations {
 public:
  static constexpr std::uint64_t are_all_flooded = std::uint64_t{1} << 63;

  Revocations(const Context& context, Failures& failures, Deliveries& deliveries);

  void revoke(ChannelId channel, Rank origin, std::string_view reason);
  /// For one that Health has heard of.
  void handle_flooded(const Revocation& revocation);
  /// False if the frame makes no sense.
  bool handle_frame(const wire::Frame& frame, std::span<const std::byte> payload);
  void revoke_on_restart(ChannelId channel, const Sources& peers);
  void handle_restart(Rank rank);
  /// Raises the alarm of the step's collective. True if its channel is now due to be revoked, which
  /// `revoke_for_failed_steps` does: that fails other operations, so it cannot be done from here.
  bool handle_failed_step(const Operation& step);
  void revoke_for_failed_steps();
  void take_turn(bool is_tick);
  void handle_closing();
  /// Null unless the channel is revoked.
  [[nodiscard]] CauseRef cause_for(ChannelId channel) const;
  [[nodiscard]] std::size_t size() const { return log_.size(); }
  [[nodiscard]] bool empty() const { return size() == 0; }
  /// For a replacement: how many channels this node knows to be revoked, whether or not it has
  /// heard which. The replacement waits for the highest answer. It might never hear of those that
  /// an isolated rank withholds, so any other rank's answer has `are_all_flooded` added.
  [[nodiscard]] std::uint64_t count() const;
  /// False while a replacement has yet to hear of revocations that came before it. Any channel may
  /// be among those, so no receive succeeds and no send is written meanwhile.
  [[nodiscard]] bool are_caught_up() const;

  [[nodiscard]] bool are_known_to(const Peer& peer) const {
    return peer.revocations_told == log_.size();
  }
  void tell(Peer& peer);
  /// Adds any queued frame to `writer`, and to a `revoke` what is still known of it.
  void write(const wire::Frame& frame, wire::FrameWriter& writer) const;

  RevocationRelay& relay() { return relay_; }

 private:
  /// False if it is nothing new.
  bool take(const Revocation& revocation, bool counts);
  void add(const Revocation& revocation);

  const Context& context_;
  Failures& failures_;
  Deliveries& deliveries_;
  RevocationLog log_;
  /// A replacement counts to tell when it has heard all the old revocations. So it counts only what
  /// comes by the flood, which begins with those. To keep the flood so, it adds nothing to it
  /// meanwhile. A session's frames carry their sender's count.
  absl::flat_hash_set<ChannelId> uncounted_;
  std::size_t unsure_entries_ = 0;  ///< Fewer of the log than this may lack an old one.
  RevocationRelay relay_{context_, *this, log_};
  /// By then, the ranks that knew of the missing ones are out of reach.
  Time catch_up_by_;
  /// Operations fail in runs on one channel, and share its cause.
  mutable std::pair<ChannelId, CauseRef> last_cause_;
  CauseRef forgotten_ =
      make_cause(ErrorCode::revoked, "the channel was revoked, too long ago to say why");
  CauseRef exhausted_;
  std::map<ChannelId, Sources> ended_by_restart_of_;
  std::map<ChannelId, std::string> failed_steps_;  ///< With the reason to give.
};

}  // namespace landfall::protocol
