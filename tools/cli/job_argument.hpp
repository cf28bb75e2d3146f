#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "landfall/status.hpp"
#include "launch/commands/detached.hpp"
#include "launch/commands/local_job.hpp"
#include "launch/commands/remote_folder.hpp"

namespace landfall::cli {

/// For the commands that act on a running job.
inline void add_job_argument(CLI::App& command, std::string& job_dir) {
  command.add_option("JOB_DIR", job_dir,
                     "The job's folder. Without it, the LANDFALL_* variables say where the job is");
}

/// The job that `job_dir` names, or else the environment. If its ranks have networks of their own,
/// this starts the command again where it reaches them.
inline Options reach_job(const std::string& job_dir) {
  Options job = job_from_environment();
  if (!job_dir.empty()) {
    job.job_dir = job_dir;
    job.hosts_file.clear();
  }
  if (!job.hosts_file.empty() || job.job_dir.empty()) return job;
  if (launch::is_folder_of_detached(job.job_dir)) {
    launch::require_no_status(job.job_dir);
    job.job_dir = launch::job_dir_in(job.job_dir);
  }
  launch::move_to_network_of(job.job_dir);
  launch::find_remote_job(job);
  return job;
}

}  // namespace landfall::cli
