#include "bootstrap/launched.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>

#include "bootstrap/environment.hpp"
#include "bootstrap/notes.hpp"
#include "bootstrap/secret.hpp"

namespace landfall::bootstrap {
namespace {

bool is_set(const char* name) { return !launchers_variable(name).empty(); }

bool names_another_process(const char* name) {
  return is_set(name) && launchers_variable(name) != std::to_string(::getpid());
}

/// mpirun tells no process id, but makes each rank the leader of a process group. A script can do
/// that for its child too, and is then known by a variable that mpirun gives only to ranks.
bool is_child_of_an_mpi_rank() {
  if (::getpgrp() != ::getpid()) return true;
  std::ifstream parents(fmt::format("/proc/{}/environ", ::getppid()));
  for (std::string entry; std::getline(parents, entry, '\0');) {
    if (entry.starts_with("OMPI_COMM_WORLD_RANK=") || entry.starts_with("MPI_LOCALRANKID="))
      return true;
  }
  return false;
}

}  // namespace

std::string make_unnamed_stage() {
  return fmt::format("{}{:016x}", unnamed_stage, random_value<std::uint64_t>());
}

Options with_a_free_stage(Options options) {
  if (options.size > 1 || is_set(meeting_variable) || !is_set(notes_variable) ||
      !is_set(shared_stage_variable) || options.stage != launchers_variable(shared_stage_variable))
    return options;
  // The job's own marks would not do, since two programs may start at once.
  const std::string claim = launchers_variable(notes_variable) + ".stage";
  if (::mkdir(claim.c_str(), S_IRWXU) != 0 && errno == EEXIST) options.stage = make_unnamed_stage();
  return options;
}

bool is_child_of_a_rank() {
  if (is_set(pid_variable)) return names_another_process(pid_variable);
  if (is_under_another_launcher()) return is_child_of_an_mpi_rank();
  return is_set("SLURM_STEP_NUM_TASKS") && launchers_variable("SLURM_STEP_NUM_TASKS") != "1" &&
         names_another_process("SLURM_TASK_PID");
}

}  // namespace landfall::bootstrap
