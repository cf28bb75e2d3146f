#pragma once

#include <string>

#include "landfall/types.hpp"
#include "launch/process/command.hpp"

// A job whose agents are the tasks of a Slurm step, one for each rank or spare. Its ranks meet in a
// shared job folder. Slurm gives them their cores and their signals.
namespace landfall::launch {

struct TaskJobSpec {
  Command step;  ///< srun, with `landfall agent` as its task.
  std::string job_dir;
  Rank tasks = 0;  ///< 0: as many as srun starts by default.
  unsigned restarts_per_task = 0;
};

/// For the batch script. Runs the step, supervises its ranks, and returns the job's status. The
/// last LANDFALL_SPARES tasks are spares.
int supervise_tasks(const TaskJobSpec& spec);

/// Whether this process is a task of such a step.
bool is_a_supervised_task();
/// For that task. Returns the job's status.
int run_as_task(const Command& command);

}  // namespace landfall::launch
