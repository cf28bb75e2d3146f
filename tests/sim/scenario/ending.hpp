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

/// Whether a run idles before it closes, to check the rule `settles`. That takes 4 s or more.
enum class Idleness { skipped, checked };

/// Waits for the faults to end and for all that can complete, closes every process, and checks the
/// whole history against every rule.
Outcome conclude(Cluster& cluster, Idleness idleness);

}  // namespace landfall::sim
