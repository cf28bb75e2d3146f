#pragma once

#include <functional>
#include <span>
#include <vector>

#include "landfall/types.hpp"

namespace landfall::membership {

/// Two processes, of which the first has no route to the second.
struct Gap {
  Rank from;
  Rank to;
  Clock::time_point since;  ///< Every report from the first has said so since then.
};

/// Chooses which running ranks must go, so that the rest can reach each other.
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
    bool have_all_answered;
    Clock::duration patience;  ///< How long a round must stay open.
  };

  /// Returns the ranks to retire, once a whole round has confirmed the gaps. `is_heard` only breaks
  /// ties. It takes time in proportion to the gaps, and to `size` for each rank that it returns.
  std::vector<Rank> settle(std::span<const Gap> gaps, Rank size, const Standing& standing,
                           const std::function<bool(Rank)>& is_heard);

 private:
  std::uint64_t round_ = 0;
  unsigned rounds_ = 0;
  Clock::time_point opened_at_{};
  bool has_changed_ = false;
};

}  // namespace landfall::membership
