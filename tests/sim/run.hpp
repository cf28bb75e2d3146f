#pragma once

#include "tests/sim/checkers/history.hpp"

namespace landfall::sim {

struct Outcome {
  std::vector<Violation> violations;
  Wait longest_wait;
  std::uint64_t operations = 0;
  std::uint64_t failed_operations = 0;
  std::uint64_t events = 0;
  Duration simulated{};
};

/// Plays the schedule that `seed` stands for, and checks it. With `trace`, also tells the story.
Outcome run_schedule(std::uint64_t seed, std::string* trace = nullptr);

}  // namespace landfall::sim
