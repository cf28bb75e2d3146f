#pragma once

#include <filesystem>
#include <string>

#include "launch/job_status.hpp"

// Under Slurm no process sees every task end, so the tasks leave files in the job folder:
// `failed-TASK` has a line for each failure, and `ended-LIFE` says that the task of the process
// with that life has ended for good, as `over-TASK` does by its number, with its code and node.
// `succeeded-TASK-LIFE-TASKS` says that it ended with 0, and how many tasks there are.
// `stopped-TASK` is there while a signal keeps a restarted task stopped, which only its own host
// can see.
namespace landfall::launch {

/// `notes` is the text of the process's notes. Returns whether a restart may make up for it.
bool record_failure(const std::filesystem::path& job_dir, Rank task, int status,
                    const std::string& notes);

/// Keeps `stopped-TASK` up to date, for as long as the task's `shell`, its parent, lives.
/// It also touches `failed-TASK` each second, as a sign of life.
void report_stops(const std::filesystem::path& job_dir, Rank task, pid_t shell);

/// `step_status` is that of srun, which knows only how each task's last process has ended.
/// If it `has_seen_all` of them end, their marks are not needed.
JobStatus status_of_tasks(const std::filesystem::path& job_dir, int step_status, bool has_seen_all);

/// Returns once only the tasks of spares and of retired processes can be left, and the spares have
/// had time to exit.
void await_tasks_of_ranks(const std::filesystem::path& job_dir);

}  // namespace landfall::launch
