#include <absl/strings/str_join.h>

#include <iostream>
#include <memory>

#include "cli/commands.hpp"
#include "launch/commands/detached.hpp"
#include "launch/commands/remote_folder.hpp"
#include "launch/pool/pool_request.hpp"

namespace landfall::cli {
namespace {

using Kind = launch::PoolRequest::Kind;

struct PoolArguments {
  std::string job_dir;
  std::vector<std::string> hosts;
  double within_seconds = 120;
};

void ask(Kind kind, const PoolArguments& arguments) {
  const std::string& given = arguments.job_dir;
  const std::string folder =
      launch::is_folder_of_detached(given) ? launch::job_dir_in(given) : given;
  if (folder != given) launch::require_no_status(given);
  if (!launch::is_folder_of_remote_job(folder)) {
    throw std::invalid_argument(given +
                                " is not the folder of a running job that was started with --hosts "
                                "and --job-dir");
  }
  const std::string hosts = absl::StrJoin(arguments.hosts, "\n");
  const std::vector<HostSlot> slots = parse_hosts(hosts, "the list of hosts");
  if (kind == Kind::add && folder != given) launch::note_added_hosts(given, slots);
  const auto within_ms = static_cast<std::uint64_t>(arguments.within_seconds * 1000);
  const launch::PoolAnswer answer = launch::ask_pool(
      {.kind = kind, .hosts = hosts, .within_ms = within_ms, .job = launch::job_in(folder)},
      [&] { return launch::call_any_supervisor(folder); });
  // A copy of the folder learns of the new hosts.
  if (Options job{.job_dir = folder}; kind == Kind::add) launch::find_remote_job(job);
  if (!answer.text.empty()) std::cerr << "landfall: " << answer.text << '\n';
}

void add_pool_command(CLI::App& app, Kind kind, const char* name, const char* purpose) {
  const auto arguments = std::make_shared<PoolArguments>();
  CLI::App& command = *app.add_subcommand(name, purpose);
  command.add_option("JOB_DIR", arguments->job_dir, "The job's folder")->required();
  command.add_option("HOST", arguments->hosts, "Each as a line of a hosts file, such as node[1-4]")
      ->required();
  command.add_option("--within", arguments->within_seconds, "Fail after so many seconds")
      ->transform(CLI::AsNumberWithUnit(
                      std::map<std::string, double>{{"s", 1}, {"m", 60}, {"min", 60}, {"h", 3600}})
                      .description(""))
      ->check(CLI::Range(0.001, 1e7).description(""))
      ->type_name("SECONDS")
      ->capture_default_str();
  command.callback([kind, arguments] { ask(kind, *arguments); });
}

}  // namespace

void add_pool_commands(CLI::App& app) {
  add_pool_command(app, Kind::drain, "drain",
                   "Move a job off these hosts, and return once they may be switched off");
  add_pool_command(app, Kind::add, "add", "Give a job these hosts, for vacant ranks or as spares");
}

}  // namespace landfall::cli
