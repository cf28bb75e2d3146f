#include "launch/commands/orphaned_job.hpp"

#include <algorithm>
#include <thread>

#include "bootstrap/text.hpp"
#include "landfall/types.hpp"
#include "launch/process/command.hpp"
#include "launch/process/job_id.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

/// Slurm gives up a silent node after SlurmdTimeout, which is 5 minutes by default.
constexpr auto time_for_a_silent_node = 30min;
constexpr auto time_for_a_node_that_answers = 20s;
constexpr auto shortest_pause = 2s;

/// The first command has Slurm signal this task, and hold the job back for two minutes.
constexpr const char* requeue =
    R"(trap '' TERM; scontrol requeue "$0" && { scontrol update JobId="$0" StartTime=now+10; true; })";

/// An array's own number would name all of its jobs.
std::string own_job() {
  const std::string index = variable("SLURM_ARRAY_TASK_ID");
  return index.empty() ? variable("SLURM_JOB_ID") : variable("SLURM_ARRAY_JOB_ID") + '_' + index;
}

bool runs_without(const std::string& job, const std::string& node) try {
  const std::string text =
      run_command({"squeue", "--noheader", "--states=RUNNING", "--format=%N", "--jobs", job});
  const std::string list(bootstrap::trim(text));
  if (list.empty()) return false;
  const std::string names = run_command({"scontrol", "show", "hostnames", list});
  const auto has = [&](const std::string& name) {
    return std::ranges::count(bootstrap::split(names, '\n'), name) > 0;
  };
  // This node's own name shows that the list has been understood.
  return has(variable("SLURMD_NODENAME")) && !has(node);
} catch (const std::runtime_error&) {
  return false;  // The controller may answer next time.
}

bool succeeds(const Command& command) try {
  run_command(command);
  return true;
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

void end_orphaned_job(bool has_refused) {
  const std::string node = variable(supervisors_node_variable);
  if (node.empty() || variable("SLURM_LOCALID") != "0") return;
  // Each node asks less often than the one before, so a large job does not flood the controller.
  const unsigned index = bootstrap::parse_number<unsigned>(variable("SLURM_NODEID")).value_or(0);
  const Clock::duration pause = shortest_pause * std::max(index, 1U);
  const Clock::time_point end =
      Clock::now() + (has_refused ? time_for_a_node_that_answers : time_for_a_silent_node);
  const std::string job = own_job();
  while (Clock::now() + pause < end) {
    std::this_thread::sleep_for(pause);
    if (!runs_without(job, node)) continue;
    if (succeeds({"/bin/sh", "-c", requeue, job})) return;
    // Another node may have been the first to requeue it.
    if (succeeds({"scancel", "--state=RUNNING", job})) return;
  }
}

}  // namespace landfall::launch
