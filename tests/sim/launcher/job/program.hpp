#pragma once

#include "tests/sim/launcher/job/witness.hpp"

namespace landfall::sim::launcher {

/// The same for every rank of a job.
struct Habits {
  Duration step_time = 500ms;
  std::uint64_t steps_per_save = 5;
  bool has_checkpoints = false;  ///< In memory. Otherwise it only commits.
  bool is_to_finish = false;
};

/// The `main` of a rank, which uses only the public interface and its launcher's variables. It
/// prints a line for each step, and saves now and then, and at once when it has a notice.
int run_program(const Habits& habits, Witness& witness);

}  // namespace landfall::sim::launcher
