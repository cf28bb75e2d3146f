#include <absl/strings/str_split.h>

#include <algorithm>
#include <memory>

#include "bootstrap/launched.hpp"
#include "cli/commands.hpp"
#include "launch/agent.hpp"
#include "launch/job_id.hpp"
#include "launch/link_rate.hpp"
#include "launch/local_job.hpp"
#include "launch/path_options.hpp"
#include "launch/remote_job.hpp"
#include "launch/time_slice.hpp"
#include "launch/trunk.hpp"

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
  launch::Recovery recovery{.restarts = 10};
  std::optional<std::string> hosts_file;
  std::optional<std::string> remote_start;
  std::uint16_t keeper_port = 0;
  std::optional<bool> agents;
  unsigned fan_out = 0;
};

int run(const RunArguments& arguments) {
  if (!launch::variable("LANDFALL_SPARES").empty())
    throw std::invalid_argument("LANDFALL_SPARES is for other launchers: use --spare-hosts");
  launch::Recovery recovery = arguments.recovery;
  if (!arguments.restart) recovery.restarts = 0;
  launch::Environment environment;
  if (recovery.is_on()) environment["LANDFALL_RECOVERS"] = "1";
  if (!arguments.stage.empty()) environment["LANDFALL_STAGE"] = arguments.stage;
  const std::string stage =
      arguments.stage.empty() ? launch::variable("LANDFALL_STAGE") : arguments.stage;
  environment[bootstrap::shared_stage_variable] = recovery.is_on() ? "" : stage;
  if (arguments.hosts_file) {
    const launch::Command remote_start =
        arguments.remote_start
            ? launch::Command(absl::StrSplit(*arguments.remote_start, ' ', absl::SkipEmpty()))
            : launch::default_remote_start();
    if (remote_start.empty()) throw CLI::ValidationError("--remote-start", "names no command");
    // Another command may do something for each rank, such as making its container.
    const bool uses_agents = arguments.agents.value_or(
        arguments.fan_out > 0 || std::filesystem::path(remote_start.front()).filename() == "ssh");
    return launch::run_remote_job({.hosts_file = *arguments.hosts_file,
                                   .ranks = arguments.ranks,
                                   .command = arguments.program,
                                   .remote_start = remote_start,
                                   .keeper_port = arguments.keeper_port,
                                   .environment = environment,
                                   .job_dir = arguments.job_dir,
                                   .agent = uses_agents ? launch::this_program() : "",
                                   .fan_out = arguments.fan_out},
                                  recovery);
  }
  if (arguments.ranks == 0) throw CLI::RequiredError("-n");
  recovery.check(arguments.ranks);
  launch::LocalJob job({
      .ranks = arguments.ranks,
      .environment = environment,
      .link_bits_per_second = arguments.link ? launch::parse_link_rate(*arguments.link) : 0,
      .paths = arguments.paths,
      .cores_per_rank = arguments.cores,
      .job_dir = arguments.job_dir,
  });
  if (!arguments.short_slice) launch::ignore_slice_requests();
  return job.run(arguments.program, recovery);
}

void add_options(CLI::App& command, RunArguments& arguments) {
  command
      .add_option("-n,--ranks", arguments.ranks,
                  "The number of ranks (default with --hosts: one for each slot)")
      ->check(CLI::Range(Rank{1}, max_ranks));
  auto* link =
      command.add_option("--link", arguments.link, "A shaped link for each rank, such as 10gbit")
          ->type_name("RATE");
  auto* cores =
      command.add_option("--cores", arguments.cores, "Cores that each rank has to itself")
          ->check(CLI::Range(1U, 1024U));
  command
      .add_option("--job-dir", arguments.job_dir,
                  "The folder by which status, top, trace, retire and abort find the job")
      ->type_name("DIR");
  command
      .add_option("--stage", arguments.stage,
                  "Any name. It is needed if a wrapper, such as perf, starts the program")
      ->type_name("NAME");
  auto* restart =
      command.add_flag("--restart", arguments.restart, "Replace a rank that fails or hangs");
  command
      .add_option("--max-restarts", arguments.recovery.restarts,
                  "The most restarts in the whole job")
      ->capture_default_str()
      ->needs(restart);
  command
      .add_option("--min-ranks", arguments.recovery.min_ranks,
                  "Go on without ranks that fail, down to this many")
      ->check(CLI::Range(Rank{1}, max_ranks));
  auto* hosts =
      command.add_option("--hosts", arguments.hosts_file, "Start the ranks on these hosts")
          ->type_name("FILE")
          ->excludes(link, cores);
  for (CLI::Option* option : launch::add_path_options(command, arguments.paths)) {
    hosts->excludes(option);
  }
  hosts->excludes(launch::add_short_slice_option(command, arguments.short_slice));
  command.add_option("--remote-start", arguments.remote_start, "A command that works as ssh does")
      ->type_name("CMD")
      ->needs(hosts);
  command
      .add_option("--spare-hosts", arguments.recovery.spare_hosts,
                  "Keep this many of the last hosts free, to replace lost ones")
      ->needs(hosts);
  command
      .add_option("--keeper-port", arguments.keeper_port,
                  "The port on which ranks call this launcher (default: any)")
      ->needs(hosts);
  auto* agents = command
                     .add_option("--agents", arguments.agents,
                                 "One connection for all of a host's ranks (default: yes with ssh)")
                     ->needs(hosts);
  command
      .add_option("--fan-out", arguments.fan_out,
                  "Start the hosts in a tree, in which each starts this many others")
      ->check(CLI::Range(2U, max_ranks))
      ->needs(hosts)
      ->excludes(agents);
}

}  // namespace

void add_run_command(CLI::App& app, std::span<char*> words) {
  auto arguments = std::make_shared<RunArguments>();
  CLI::App* command = app.add_subcommand("run", "Start a program as the ranks of a job");
  add_options(*command, *arguments);
  const CLI::Option* program =
      command->add_option("program", arguments->program, "The program and its arguments")
          ->required();
  command->positionals_at_end();
  command->callback([=] {
    // CLI11 would split an argument such as "[a,b]", so take the words as they were typed.
    const auto typed = words.last(std::ranges::count(command->parse_order(), program));
    arguments->program.assign(typed.begin(), typed.end());
    exit_with(run(*arguments));
  });

  CLI::App* agent = app.add_subcommand("agent", "What `landfall run` starts on a host")->group("");
  agent->add_option("format")->required()->check(CLI::IsMember({launch::Trunk::format}));
  agent->callback(launch::serve_as_agent);
}

}  // namespace landfall::cli
