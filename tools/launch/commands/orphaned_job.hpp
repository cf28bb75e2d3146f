#pragma once

#include <string>

// With --no-kill, Slurm 22.05 keeps a job running that has lost its batch script's node.
namespace landfall::launch {

/// From `landfall supervise` to its agents: the node on which Slurm has started it, if any.
inline constexpr const char* supervisors_node_variable = "LANDFALL_SUPERVISED_ON";

/// For a task that has lost its supervisor, and has ended its rank. It waits for Slurm to take the
/// supervisor's node from the job, since this node may be the one that is cut off. Then it requeues
/// the job, or cancels it if that is not allowed. The wait is short if the supervisor
/// `has_refused`.
void end_orphaned_job(bool has_refused);

}  // namespace landfall::launch
