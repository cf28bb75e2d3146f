#include <absl/strings/str_split.h>

#include <algorithm>
#include <memory>

#include "bootstrap/launched.hpp"
#include "cli/commands.hpp"
#include "launch/commands/detached.hpp"
#include "launch/commands/lasting_job.hpp"
#include "launch/commands/launched_agent.hpp"
#include "launch/commands/local_job.hpp"
#include "launch/commands/remote_job.hpp"
#include "launch/commands/task_job.hpp"
#include "launch/output/output_folder.hpp"
#include "launch/process/inheritance.hpp"
#include "launch/process/job_id.hpp"
#include "launch/shaping/link_rate.hpp"
#include "launch/shaping/path_options.hpp"
#include "launch/shaping/time_slice.hpp"

namespace landfall::cli {
namespace {

struct RunArguments {
  Rank ranks = 0;
  launch::Command program;
  std::optional<std::string> link;
  launch::Paths paths;
  bool short_slice = true;
  unsigned cores = 0;
  std::string job_dir;
  std::string stage;
  bool restart = false;
  std::optional<unsigned> max_restarts;
  launch::Recovery recovery;
  std::optional<std::string> hosts_file;
  std::optional<std::string> remote_start;
  std::uint16_t keeper_port = 0;
  std::optional<bool> agents;
  std::optional<unsigned> fan_out;
  std::string host;
  std::string link_format;
  bool detach = false;
  std::string detached_in;
  unsigned restarts_per_task = 0;
};

constexpr unsigned usual_restarts = 10;

/// A local job needs only its recovery and its variables.
launch::RemoteJobSpec spec_of(const RunArguments& arguments) {
  if (!launch::variable("LANDFALL_SPARES").empty())
    throw std::invalid_argument("LANDFALL_SPARES is for other launchers: use --spare-hosts");
  launch::RemoteJobSpec spec{.hosts_file = arguments.hosts_file.value_or(""),
                             .ranks = arguments.ranks,
                             .command = arguments.program,
                             .keeper_port = arguments.keeper_port,
                             .job_dir = arguments.job_dir,
                             .recovery = arguments.recovery,
                             .scales_restarts = arguments.restart && !arguments.max_restarts};
  if (arguments.restart) spec.recovery.restarts = arguments.max_restarts.value_or(usual_restarts);
  const bool recovers = spec.recovery.is_on();
  if (recovers) spec.environment["LANDFALL_RECOVERS"] = "1";
  if (!arguments.stage.empty()) spec.environment["LANDFALL_STAGE"] = arguments.stage;
  const std::string stage =
      arguments.stage.empty() ? launch::variable("LANDFALL_STAGE") : arguments.stage;
  spec.environment[bootstrap::shared_stage_variable] = recovers ? "" : stage;
  return spec;
}

launch::Reach reach_of(const RunArguments& arguments) {
  const launch::Command remote_start =
      arguments.remote_start
          ? launch::Command(absl::StrSplit(*arguments.remote_start, ' ', absl::SkipEmpty()))
          : launch::default_remote_start();
  if (remote_start.empty()) throw CLI::ValidationError("--remote-start", "names no command");
  // Another command may do something for each rank, such as making its container.
  const bool is_ssh = launch::is_ssh(remote_start);
  return {remote_start, arguments.agents.value_or(arguments.fan_out || is_ssh), arguments.fan_out,
          arguments.detached_in};
}

void become_a_launcher() {
  launch::forget_outer_job();
  launch::leave_orphans_to_a_parent();
}

int run(const RunArguments& given) {
  become_a_launcher();
  RunArguments arguments = given;
  if (!arguments.hosts_file && arguments.ranks == 0) throw CLI::RequiredError("-n");
  if (!arguments.detached_in.empty()) {
    launch::tie_streams_to(arguments.detached_in, /*term=*/1);
    arguments.job_dir = launch::job_dir_in(arguments.detached_in);
    if (arguments.hosts_file) arguments.hosts_file = launch::hosts_file_in(arguments.detached_in);
  } else if (arguments.detach) {
    const launch::Command words = launch::own_command_line();
    return launch::start_detached({{words.begin() + 2, words.end()},
                                   arguments.job_dir,
                                   arguments.hosts_file,
                                   reach_of(arguments).remote_start,
                                   spec_of(arguments).recovery.is_on()});
  }
  const launch::RemoteJobSpec spec = spec_of(arguments);
  if (arguments.hosts_file) return launch::run_remote_job(spec, reach_of(arguments));
  spec.recovery.check(arguments.ranks);
  launch::LocalJob job({
      .ranks = arguments.ranks,
      .environment = spec.environment,
      .link_bits_per_second = arguments.link ? launch::parse_link_rate(*arguments.link) : 0,
      .paths = arguments.paths,
      .cores_per_rank = arguments.cores,
      .job_dir = arguments.job_dir,
  });
  if (!arguments.short_slice) launch::ignore_slice_requests();
  return job.run(arguments.program, spec.recovery);
}

int be_an_agent(const RunArguments& arguments) {
  if (arguments.link_format == launch::link_of_supervisor) return launch::serve_as_supervisor();
  become_a_launcher();
  if (!arguments.link_format.empty()) {
    if (arguments.link_format != launch::link_format)
      throw std::runtime_error("this host has another release of Landfall than the launcher");
    launch::serve_launcher();
    return EXIT_SUCCESS;
  }
  if (arguments.program.empty()) throw CLI::RequiredError("program");
  if (arguments.hosts_file) return launch::run_as_listed_agent(spec_of(arguments), arguments.host);
  if (!launch::is_a_supervised_task()) throw CLI::RequiredError("--hosts");
  if (arguments.ranks != 0 || arguments.restart || arguments.recovery.is_on() ||
      !arguments.stage.empty() || !arguments.job_dir.empty())
    throw CLI::ValidationError("under `landfall supervise`, an agent takes no options");
  return launch::run_as_task(arguments.program);
}

int supervise(const RunArguments& arguments) {
  become_a_launcher();
  return launch::supervise_tasks(
      {arguments.program, arguments.job_dir, arguments.ranks, arguments.restarts_per_task});
}

/// Those that say what the job is. Returns `--hosts`.
CLI::Option* add_job_options(CLI::App& command, RunArguments& arguments) {
  command
      .add_option("-n,--ranks", arguments.ranks,
                  "The number of ranks (default with --hosts: one for each slot)")
      ->check(CLI::Range(Rank{1}, max_ranks));
  command
      .add_option("--job-dir", arguments.job_dir,
                  "The folder by which status, top, trace, retire and abort find the job")
      ->type_name("DIR");
  command
      .add_option("--stage", arguments.stage,
                  "Any name. It is needed if a wrapper, such as perf, starts the program")
      ->type_name("NAME");
  auto* restart = command.add_flag("--restart", arguments.restart,
                                   "Replace a rank that fails or stays stopped");
  command
      .add_option("--max-restarts", arguments.max_restarts,
                  "The most restarts in an hour (default: 10, or one for every ten ranks on hosts)")
      ->needs(restart);
  command
      .add_option("--min-ranks", arguments.recovery.min_ranks,
                  "Go on without ranks that fail, down to this many")
      ->check(CLI::Range(Rank{1}, max_ranks));
  auto* hosts = command.add_option("--hosts", arguments.hosts_file, "Run the ranks on these hosts")
                    ->type_name("FILE");
  command
      .add_option("--spare-hosts", arguments.recovery.spare_hosts,
                  "Keep this many of the last hosts free, to replace lost ones")
      ->needs(hosts);
  command
      .add_option("--max-ranks", arguments.recovery.max_ranks,
                  "Let the job grow to this many, as hosts are added")
      ->check(CLI::Range(Rank{1}, max_ranks))
      ->needs(hosts);
  command
      .add_option("--keeper-port", arguments.keeper_port,
                  "The port on which ranks call their keeper. Agents call at the next")
      ->check(CLI::Range(0, 65'534))
      ->needs(hosts);
  return hosts;
}

void add_launch_options(CLI::App& command, CLI::Option* hosts, RunArguments& arguments) {
  auto* link =
      command.add_option("--link", arguments.link, "A shaped link for each rank, such as 10gbit")
          ->type_name("RATE");
  auto* cores =
      command.add_option("--cores", arguments.cores, "Cores that each rank has to itself")
          ->check(CLI::Range(1U, 1024U));
  hosts->excludes(link, cores);
  command
      .add_flag("--detach", arguments.detach,
                "Return once the job has joined, and leave it to its hosts")
      ->needs("--job-dir");
  command.add_option(launch::detached_option, arguments.detached_in)->group("");
  for (CLI::Option* option : launch::add_path_options(command, arguments.paths)) {
    hosts->excludes(option);
  }
  hosts->excludes(launch::add_short_slice_option(command, arguments.short_slice));
  command.add_option("--remote-start", arguments.remote_start, "A command that works as ssh does")
      ->type_name("CMD")
      ->needs(hosts);
  auto* agents = command
                     .add_option("--agents", arguments.agents,
                                 "One agent for all of a host's ranks (default: yes with ssh)")
                     ->needs(hosts);
  command
      .add_option("--fan-out", arguments.fan_out,
                  "Start the hosts in a tree, in which each starts this many others")
      ->check(CLI::Range(2U, max_ranks))
      ->needs(hosts)
      ->excludes(agents);
}

/// The command's last words, after which `work` runs.
CLI::Option* add_program(CLI::App& command, std::span<char*> words,
                         const std::shared_ptr<RunArguments>& arguments,
                         int (*work)(const RunArguments&)) {
  CLI::Option* program =
      command.add_option("program", arguments->program, "The program and its arguments");
  command.positionals_at_end();
  command.callback([=, &command] {
    // CLI11 would split an argument such as "[a,b]", so take the words as they were typed.
    const auto typed = words.last(std::ranges::count(command.parse_order(), program));
    arguments->program.assign(typed.begin(), typed.end());
    exit_with(work(*arguments));
  });
  return program;
}

}  // namespace

void add_run_command(CLI::App& app, std::span<char*> words) {
  const auto arguments = std::make_shared<RunArguments>();
  CLI::App& command = *app.add_subcommand("run", "Start a program as the ranks of a job");
  add_launch_options(command, add_job_options(command, *arguments), *arguments);
  add_program(command, words, arguments, run)->required();

  CLI::App& attach =
      *app.add_subcommand("attach", "Print a detached job's output, and exit with its status");
  attach.add_option("JOB_DIR", arguments->job_dir, "Its folder, or a copy")->required();
  attach.callback([arguments] { exit_with(launch::attach(arguments->job_dir)); });

  CLI::App& agent =
      *app.add_subcommand("agent", "Run this host's ranks of a job. Start it alike on every host");
  add_job_options(agent, *arguments);
  agent.add_option("--host", arguments->host, "This host's name in the file (default: found)")
      ->type_name("NAME");
  agent.add_option("--link", arguments->link_format)->group("");
  add_program(agent, words, arguments, be_an_agent);

  CLI::App& batch =
      *app.add_subcommand("supervise", "Run an srun whose tasks are agents, and supervise the job");
  batch.add_option("--job-dir", arguments->job_dir, "A new folder that all nodes share")
      ->type_name("DIR")
      ->required();
  batch.add_option("-n,--tasks", arguments->ranks, "The step's tasks (default: the job's)")
      ->check(CLI::Range(Rank{1}, max_ranks));
  batch.add_option("--restarts-per-task", arguments->restarts_per_task,
                   "The job may have so many restarts in an hour for each task");
  add_program(batch, words, arguments, supervise)->required();
}

}  // namespace landfall::cli
