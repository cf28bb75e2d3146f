#pragma once

#include <set>
#include <vector>

#include "bootstrap/join/joiner.hpp"
#include "bootstrap/shuffled_ranks.hpp"

namespace landfall::bootstrap {

/// Chooses the ranks that are asked to pass on a report which does not reach this rank's parent.
///
/// Links fail between hosts. So each lap through the job takes one rank of every host, at random.
class GoBetweens {
 public:
  explicit GoBetweens(const Joiner& joiner) : joiner_(joiner) {}

  /// The few for one round.
  std::vector<Rank> next(bool may_be_on_this_host);

 private:
  const Joiner& joiner_;
  ShuffledRanks lap_{0};
  std::set<Address> hosts_;       ///< That have had their turn in this lap.
  std::vector<Rank> unresolved_;  ///< Their hosts' names were still being looked up.
};

}  // namespace landfall::bootstrap
