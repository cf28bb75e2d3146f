#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/base/shared_state.hpp"
#include "protocol/node_context.hpp"

namespace landfall::protocol {

/// Tells a replacement for how long a process that the log has ended may still have a `Lease`.
///
/// A rank's proofs help it until that rank hears of its end, or closes or dies without having done
/// so. So the time counts from the last news of any end. But proofs reach only a process that is
/// heard, so for one that had fallen silent it may count from its last word.
class Endings {
 public:
  Endings(const NodeContext& context, const SharedState& shared)
      : context_(context), shared_(shared) {}

  /// The log has ended that process, or one that followed that vacancy.
  void note_end(const wire::Member& member, bool was_in_session) {
    last_at_ = context_.wall_time();
    if (was_in_session) in_touch_at_ = last_at_;
    if (!member.is_vacancy()) joined_generations_[member.rank] = member.generation;
  }
  void note_departure() { in_touch_at_ = last_at_ = context_.wall_time(); }

  /// Of the processes of the asker's rank.
  [[nodiscard]] Duration rest_of_leases(Rank rank, wire::Doubt doubt) const {
    // A later process that has been through `join` has waited for them already.
    const auto joined = joined_generations_.find(rank);
    if (doubt.bound == 0 || (joined != joined_generations_.end() && joined->second >= doubt.bound))
      return {};
    return rest_of_leases(doubt.have_only_the_ranks != 0);
  }

  /// Of the processes of any rank.
  [[nodiscard]] Duration rest_of_leases(bool have_only_the_ranks) const {
    if (last_at_ == never) return {};
    const Duration timeout = std::max(context_.config.peer_timeout, shared_.longest_timeout.load());
    Time since = last_at_;
    if (have_only_the_ranks) {
      const Time last_word = shared_.heard_the_ended_at.load() + longest_hold(timeout);
      since = std::min(since, std::max(in_touch_at_, last_word));
    }
    // News takes a moment to reach `Health`, and so a lease is a little shorter than this.
    const Time end = std::max(since + timeout * 4 / 3, last_at_ + timeout / 20);
    return std::max(end - context_.wall_time(), Duration{});
  }

 private:
  const NodeContext& context_;
  const SharedState& shared_;
  Time last_at_ = never;
  Time in_touch_at_{};  ///< The last end or close of a process that may have been heard until then.
  absl::flat_hash_map<Rank, std::uint32_t> joined_generations_;  ///< The last that has ended.
};

}  // namespace landfall::protocol
