#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/base/shared_state.hpp"
#include "protocol/node_context.hpp"

namespace landfall::protocol {

/// Tells a replacement for how long a process that the log has ended may still have a `Lease`.
///
/// A rank's proofs help it until that rank hears of its end, or closes or dies without having done
/// so. So the time counts from the last news of any end.
class Endings {
 public:
  Endings(const NodeContext& context, const SharedState& shared)
      : context_(context), shared_(shared) {}

  /// The log has ended that process, or one that followed that vacancy.
  void note_end(const wire::Member& member) {
    last_at_ = context_.wall_time();
    if (!member.is_vacancy()) joined_generations_[member.rank] = member.generation;
  }
  void note_departure() { last_at_ = context_.wall_time(); }

  /// Of the processes of that rank before the generation `bound`.
  [[nodiscard]] Duration rest_of_leases(Rank rank, std::uint64_t bound) const {
    // A later process that has been through `join` has waited for them already.
    const auto joined = joined_generations_.find(rank);
    if (bound == 0 || last_at_ == never ||
        (joined != joined_generations_.end() && joined->second >= bound)) {
      return {};
    }
    const Duration timeout = std::max(context_.config.peer_timeout, shared_.longest_timeout.load());
    // It is a little more than `Config::lose_after`, since news takes a moment to reach `Health`.
    return std::max(last_at_ + timeout * 4 / 3 - context_.wall_time(), Duration{});
  }

 private:
  const NodeContext& context_;
  const SharedState& shared_;
  Time last_at_ = never;
  absl::flat_hash_map<Rank, std::uint32_t> joined_generations_;  ///< The last that has ended.
};

}  // namespace landfall::protocol
