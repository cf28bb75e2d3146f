#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "landfall/types.hpp"
#include "wire/rank_set.hpp"

namespace landfall::membership {

using wire::RankSet;

/// The ranks to which one process has no route, and since when each of its reports has said so.
class Gaps {
 public:
  /// Returns whether that differs from the last report.
  bool note(RankSet lost, Clock::time_point now);
  void keep_only(const RankSet& ranks);

  [[nodiscard]] const RankSet& since(Clock::time_point time) const;
  [[nodiscard]] const RankSet& all() const { return since(Clock::time_point::max()); }

 private:
  struct Step {
    Clock::time_point since;
    RankSet lost;
  };

  std::vector<Step> steps_;  ///< Each is later than the one before it, and has more ranks.
};

/// Takes the rank with the most gaps, until none is left `among` these that was known at
/// `confirmed_since`. `gaps` is by rank, and `is_heard` only breaks ties.
std::vector<Rank> fewest_to_retire(std::span<const Gaps> gaps, RankSet among,
                                   Clock::time_point confirmed_since,
                                   absl::FunctionRef<bool(Rank)> is_heard);

/// Decides when running ranks must go, so that the rest can reach each other.
///
/// Pauses spread the ranks' verdicts on one cut over many seconds, and a count of only some of them
/// can blame the larger side. So the keeper asks in *rounds*. A rank answers a round once it has
/// either lost each holder, or has proof that the holder has run since it heard of the round.
class Dispute {
 public:
  /// Names the open round, or is 0. No two keepers use one name.
  [[nodiscard]] std::uint64_t round() const { return round_; }
  /// A rank has reported other gaps than before.
  void note_change() { has_changed_ = true; }

  struct Standing {
    Clock::time_point now;
    std::uint64_t fresh_name;  ///< For a round that begins now.
    bool has_gaps;
    bool have_all_answered;
    Clock::duration patience;  ///< How long a round must stay open.
  };

  /// Returns the ranks to retire, once a whole round has confirmed the gaps. `choose` gives those,
  /// for the time at which that round began.
  std::vector<Rank> settle(const Standing& standing,
                           absl::FunctionRef<std::vector<Rank>(Clock::time_point)> choose);

 private:
  std::uint64_t round_ = 0;
  unsigned rounds_ = 0;
  Clock::time_point opened_at_{};
  bool has_changed_ = false;
};

}  // namespace landfall::membership
