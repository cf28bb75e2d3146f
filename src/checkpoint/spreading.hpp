#pragma once

#include <set>

#include "checkpoint/copies.hpp"

namespace landfall::checkpoint {

/// The pairs of ranks that keep some part.
using Pairs = std::set<std::pair<Rank, Rank>>;

struct Spreading {
  Label label{};
  /// The checkpoint before, if any. A member is sent no block that it has of that.
  Label last{};
  std::span<const PartId> wanted{};  ///< By this member, in rising order.
  /// In a restore, which also drops the copies that are needed no more.
  bool drops_the_rest = false;
  std::span<const Rank> leaving{};          ///< The members whose copies do not count, likewise.
  std::function<void()> meanwhile = [] {};  ///< Runs while the blocks travel.
  /// Runs once this member has its parts, and before the call returns on any member.
  std::function<void()> last_step = [] {};
};

/// All members call it. Afterwards two hosts that stay have each part, and this member has those
/// that it wants. Throws `bad_checkpoint` if no member has some part, or if one that is passed on
/// is damaged.
Pairs spread(Group& group, Copies& copies, const Spreading& spreading);

}  // namespace landfall::checkpoint
