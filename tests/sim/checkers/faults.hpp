#pragma once

#include <absl/container/flat_hash_map.h>

#include "tests/sim/checkers/history.hpp"

namespace landfall::sim {

/// Finds the faults of a pair or of a process. A large partition is thousands of faults.
class FaultIndex {
 public:
  using Faults = std::vector<const Fault*>;

  explicit FaultIndex(const History& history);

  /// What was done to the paths between the two, and their pauses, in the order of their starts.
  [[nodiscard]] Faults between(const Life& one, const Life& other) const;
  /// How much of that time counts against the process's deadlines.
  [[nodiscard]] Duration time_awake(const Life& life, Time start, Time end) const;

 private:
  absl::flat_hash_map<std::pair<Rank, Rank>, Faults> of_pair_;
  absl::flat_hash_map<const Life*, Faults> of_life_;
};

}  // namespace landfall::sim
