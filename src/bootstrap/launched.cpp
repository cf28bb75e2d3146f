#include "bootstrap/launched.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <utility>

#include "bootstrap/environment.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/notes.hpp"
#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"

namespace landfall::bootstrap {
namespace {

/// The parents of ranks under `landfall run`, Open MPI and MPICH. They have no rank of their own.
constexpr std::array launchers{"landfall", "mpirun",  "mpiexec", "orterun",        "orted",
                               "prte",     "prterun", "prted",   "hydra_pmi_proxy"};

/// As /proc shows it. Whatever this user may not read is left empty.
struct Process {
  explicit Process(std::string process_id) : id(std::move(process_id)) {
    std::ifstream status("/proc/" + id + "/status");
    for (std::string key, value; status >> key && std::getline(status, value);) {
      if (key == "Name:") name = trim(value);
      if (key == "PPid:") parent = trim(value);
      if (key == "SigIgn:") ignored_signals = std::strtoull(value.c_str(), nullptr, 16);
    }
    std::getline(std::ifstream("/proc/" + id + "/cmdline"), title, '\0');
    std::ifstream environment("/proc/" + id + "/environ");
    for (std::string key; std::getline(environment, key, '=');)
      std::getline(environment, variables[key], '\0');
  }

  /// Slurm's daemon has the title "slurmstepd: [JOB.STEP]", with a number only for srun's steps.
  [[nodiscard]] bool is_launcher() const {
    if (name != "slurmstepd") return std::ranges::count(launchers, split(name, '.').front()) > 0;
    return parse_number<std::uint32_t>(trim(split(title, '.').back(), "] ")).has_value();
  }

  /// A shell that takes a person's commands does not let Ctrl-Z stop it.
  [[nodiscard]] bool is_interactive() const { return (ignored_signals >> (SIGTSTP - 1) & 1) != 0; }

  std::string id;
  std::string name;
  std::string parent = "0";
  std::string title;
  std::uint64_t ignored_signals = 0;
  std::map<std::string, std::string> variables;
};

bool is_set(const char* name) { return !launchers_variable(name).empty(); }

bool names_another_process(const char* name) {
  return is_set(name) && launchers_variable(name) != std::to_string(::getpid());
}

/// mpirun tells no process id, but makes each rank the leader of a process group. A script can do
/// that for its child too, and is then known by a variable that mpirun gives only to ranks.
bool is_child_of_an_mpi_rank() {
  const Process parent(Process("self").parent);
  return ::getpgrp() != ::getpid() || parent.variables.contains("OMPI_COMM_WORLD_RANK") ||
         parent.variables.contains("MPI_LOCALRANKID");
}

bool holds_a_rank_mark() {
  namespace fs = std::filesystem;
  std::error_code error;
  for (fs::directory_iterator entry("/proc/self/fd", error), end; entry != end;
       entry.increment(error)) {
    // The kernel adds " (deleted)" if the file has been removed.
    const std::string name = fs::read_symlink(*entry, error).filename();
    if (name.substr(0, name.find(" (")) == rank_mark) return true;
  }
  return false;
}

[[noreturn]] void refuse_as_cleared(std::string_view sign) {
  refuse(
      "this process runs under a launcher or one of its ranks ({}), but has no rank or size: a "
      "wrapper has cleared its environment. Have the wrapper pass the variables on, or set "
      "LANDFALL_SIZE=1 to run this program by itself",
      sign);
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

/// A daemon starts a container's first process from outside. Or it starts a process with no shell's
/// variables, and returns its output by a named pipe or a socket. A shell's own pipes have no name.
bool may_be_a_daemons() {
  namespace fs = std::filesystem;
  if (::getppid() == 0) return true;
  const fs::path own = "/proc/self/fd/2";
  std::error_code ignored;
  const fs::path errors = fs::read_symlink(own, ignored);
  const bool is_a_terminal = ::isatty(STDERR_FILENO) == 1;
  if (!is_a_terminal && !fs::is_socket(own, ignored) && !fs::is_fifo(own, ignored)) return false;
  const bool is_a_shells = is_a_terminal || (fs::is_fifo(own, ignored) && !errors.is_absolute());
  for (Process process("self");
       fs::read_symlink("/proc/" + process.id + "/fd/2", ignored) == errors;
       process = Process(process.parent)) {
    if (is_a_terminal && process.is_interactive()) return false;
    if (process.parent == "0" || (!is_a_shells && !process.variables.contains("PWD"))) return true;
  }
  return false;
}

void refuse_cleared_environment() {
  for (Process process("self"); process.parent != "0";) {
    process = Process(process.parent);
    std::string size;
    for (const char* name :
         {"LANDFALL_SIZE", "OMPI_COMM_WORLD_SIZE", "PMI_SIZE", "SLURM_STEP_NUM_TASKS"}) {
      if (size.empty()) size = trim(process.variables[name]);
    }
    if (process.is_launcher() || (!size.empty() && size != "1"))
      refuse_as_cleared(fmt::format("{}, process {}", quote(process.name), process.id));
    if (!size.empty()) return;
  }
  if (holds_a_rank_mark()) refuse_as_cleared("it has inherited a rank's open file");
}

}  // namespace landfall::bootstrap
