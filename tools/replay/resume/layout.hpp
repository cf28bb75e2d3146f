#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "replay/plan/consumers.hpp"
#include "replay/plan/part.hpp"

namespace landfall::replay {

/// A rank that runs tasks of a part, and its share of that part's work among the others that do.
struct Hand {
  Rank rank = 0;
  std::uint64_t weight = 1;
};
using Hands = std::vector<Hand>;

/// Says who runs each part. `owners` deals them whole, and `work_us` gives each one's work, or 0 if
/// that is not known. A part whose own rank is missing is spread over the members with the least to
/// do, since one alone would hold up all the others. The `helpers` are members that have no part of
/// their own, as in a job that has grown. They relieve the heaviest parts, if that pays.
std::vector<Hands> deal_hands(std::span<const Rank> owners, std::vector<std::uint64_t> work_us,
                              std::span<const Rank> helpers = {});

/// What `deal_hands` counts for a part.
std::uint64_t work_of(const Part& part);

/// Which rank runs each task in one view. Every rank works out the same, from the parts alone.
class Layout {
 public:
  /// `load` gives a part that outlives this object. It is called for this rank's own, and for the
  /// spread ones with which they trade blocks.
  Layout(std::vector<Hands> hands, std::function<const Part&(Rank)> load)
      : hands_(std::move(hands)), load_(std::move(load)) {}

  [[nodiscard]] const std::vector<Hands>& hands() const { return hands_; }
  [[nodiscard]] bool is_spread(Rank part) const { return hands_[part].size() > 1; }
  /// Those of which it runs some or all tasks, in rising order.
  [[nodiscard]] std::vector<Rank> parts_of(Rank rank) const;
  [[nodiscard]] const Part& part(Rank part) const { return load_(part); }

  Rank runner_of(Rank part, Position task);
  /// One for each rank that runs a consumer of the block in a spread part.
  std::vector<Part::Send> sends_into(Rank part, Position block);

 private:
  struct Spread {
    Spread(const Part& its_part, const Hands& hands);

    const Part& part;
    Consumers consumers;
    absl::flat_hash_map<Position, BlockIndex> block_at;
    std::vector<Rank> runners;  ///< Of each task.
  };

  const Spread& spread(Rank part);

  std::vector<Hands> hands_;
  std::function<const Part&(Rank)> load_;
  std::map<Rank, Spread> spreads_;
};

}  // namespace landfall::replay
