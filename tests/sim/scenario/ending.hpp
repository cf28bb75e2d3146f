#pragma once

#include "tests/sim/scenario/cluster.hpp"

namespace landfall::sim {

struct Outcome {
  std::vector<Violation> violations;
  Wait longest_wait;
  std::uint64_t operations = 0;
  std::uint64_t failed_operations = 0;
  std::uint64_t events = 0;
  Duration simulated{};
};

/// Waits for the faults to end and for all that can complete, closes every process, and checks the
/// whole history against every rule.
Outcome conclude(Cluster& cluster);

}  // namespace landfall::sim
