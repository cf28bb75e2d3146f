#include "launch/commands/task_job.hpp"

#include <fmt/format.h>

#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/environment.hpp"
#include "launch/agent/agent.hpp"
#include "launch/commands/orphaned_job.hpp"
#include "launch/pool/remote_ranks.hpp"
#include "launch/process/guardian.hpp"
#include "launch/process/job_id.hpp"
#include "launch/process/signal_queue.hpp"
#include "launch/supervisor/supervisor.hpp"

namespace landfall::launch {
namespace {

/// From `landfall supervise` to its agents, and not for users. It names the job folder, whose file
/// `setup_name` tells them all but their command.
constexpr const char* folder_variable = "LANDFALL_SUPERVISED_AT";
constexpr const char* setup_name = "agents";

Rank count_in(const char* name, Rank otherwise) {
  const std::string text = variable(name);
  if (text.empty()) return otherwise;
  if (const auto count = bootstrap::parse_number<Rank>(text)) return *count;
  throw std::invalid_argument(
      fmt::format("{} is {}, but must be a whole number", name, bootstrap::quote(text)));
}

Rank tasks_of(const TaskJobSpec& spec) {
  if (spec.tasks != 0) return spec.tasks;
  const Rank tasks = count_in(
      "SLURM_NTASKS", count_in("SLURM_JOB_NUM_NODES", 0) * count_in("SLURM_NTASKS_PER_NODE", 1));
  if (tasks == 0 || tasks > max_ranks)
    throw std::invalid_argument("run this in a Slurm job, and give -n if that has no task count");
  return tasks;
}

/// It stands in for the hosts file.
std::string layout_of(Rank tasks) { return fmt::format("{} tasks", tasks); }

/// The ranks' output does not pass through srun, which may drop it without a word.
void print_as_srun_would(RemoteOutput& output, const Command& step, Rank tasks) {
  const auto is_given = [&](std::string_view letter, std::string_view name) {
    const auto end = std::ranges::find(step, "agent");
    return std::any_of(step.begin(), end, [&](const std::string& word) {
      return word.starts_with(letter) || word.starts_with(name);
    });
  };
  const bool has_labels = is_given("-l", "--label") || !variable("SLURM_LABELIO").empty();
  output.label_of = [has_labels, width = std::to_string(tasks - 1).size()](Rank, Place task) {
    return has_labels ? fmt::format("{:>{}}: ", task, width) : "";
  };
  if (is_given("-o", "--output") || is_given("-e", "--error")) {
    output.say(
        "the ranks' output appears here, and not where srun's --output and --error say: give "
        "those to sbatch, or redirect it in the ranks' command");
  }
}

}  // namespace

int supervise_tasks(const TaskJobSpec& spec) {
  const Rank tasks = tasks_of(spec);
  const Recovery recovery{.restarts = static_cast<unsigned>(std::min<std::uint64_t>(
                              std::uint64_t{spec.restarts_per_task} * tasks, UINT32_MAX)),
                          .spare_hosts = count_in("LANDFALL_SPARES", 0),
                          .min_ranks = 1};
  if (recovery.spare_hosts >= tasks) {
    throw std::invalid_argument(fmt::format("LANDFALL_SPARES is {}, but the job has only {} tasks",
                                            recovery.spare_hosts, tasks));
  }
  const Rank size = tasks - recovery.spare_hosts;
  std::vector<Berth> berths;
  std::vector<Berth> spares;
  for (Rank task = 0; task < tasks; ++task) {
    const Berth berth{{fmt::format("task-{}", task)}, task};
    task < size ? berths.push_back(berth) : spares.push_back(berth);
  }

  raise_descriptor_limit();
  const Guardian guardian(spec.job_dir);
  const std::string folder = guardian.job_dir();
  const std::string id = choose_job_id();
  AgentSetup setup;
  setup.variables = {{"LANDFALL_SIZE", std::to_string(size)},
                     {"LANDFALL_JOB_DIR", folder},
                     {"LANDFALL_JOB_ID", id},
                     {bootstrap::meeting_variable, size > 1 ? folder : ""},
                     {"LANDFALL_RECOVERS", recovery.replaces() ? "1" : ""},
                     {"LANDFALL_SPARES", ""},
                     {"LANDFALL_HOSTS", ""},  // An inherited one would lead into another job.
                     {folder_variable, ""}};
  setup.secret = bootstrap::make_secret_text();
  setup.hosts = layout_of(tasks);
  setup.patience = patience_with_silence().count();
  setup.launch = bootstrap::random_value<std::uint64_t>() | 1;
  setup.is_task = true;
  RemoteRanks ranks({setup, tasks, 0, guardian.registry()}, berths, spares);
  print_as_srun_would(ranks.output(), spec.step, tasks);
  bootstrap::PrivateFolder(folder).write(setup_name, ranks.agents().setup().encode());
  LaunchLog log({.job_dir = folder,
                 .secret_file = variable("LANDFALL_SECRET_FILE"),
                 .job_id = id,
                 .interface = variable("LANDFALL_INTERFACE")},
                keeper_settings_for(ranks, recovery));
  // Slurm's warnings must not end the wait for the step, after the supervisor has stopped catching
  // them. No child inherits this.
  for (const int number : slurms_warnings()) std::signal(number, SIG_IGN);
  ranks.agents().begin(
      {}, ProcessSpec{.command = spec.step,
                      .environment = {{folder_variable, folder},
                                      {supervisors_node_variable, variable("SLURMD_NODENAME")}},
                      .input = STDIN_FILENO,
                      .registry = guardian.registry()});
  return ranks.conclude(supervise(ranks, {.start = [&](Rank rank) { ranks.restart(rank); },
                                          .recovery = recovery,
                                          .must_be_joined = must_be_joined(size, {}, spec.step),
                                          .log = &log,
                                          .is_under_slurm = true}));
}

bool is_a_supervised_task() {
  return !variable(folder_variable).empty() && !variable("SLURM_STEP_NUM_TASKS").empty();
}

int run_as_task(const Command& command) {
  // Until the agent catches them, there is no rank to warn.
  for (const int number : slurms_warnings()) std::signal(number, SIG_IGN);
  bootstrap::PrivateFolder folder(variable(folder_variable));
  folder.claim();
  std::optional<std::string> text = folder.read(setup_name);
  if (!text) folder.catch_up();
  if (!text && !(text = folder.read(setup_name)))
    throw std::runtime_error("this node does not share the job folder " + folder.path());
  AgentSetup setup = AgentSetup::decode(*text);
  const std::string layout = layout_of(count_in("SLURM_STEP_NUM_TASKS", 0));
  if (layout != setup.hosts) {
    throw std::invalid_argument(
        fmt::format("the step has {}, but its supervisor expects {}: give sbatch --ntasks", layout,
                    setup.hosts));
  }
  setup.command = command;
  setup.place = count_in("SLURM_PROCID", 0);
  try {
    return serve_as_agent(std::move(setup));
  } catch (const LostSupervisor& loss) {
    end_orphaned_job(loss.has_refused);
    throw;
  }
}

}  // namespace landfall::launch
