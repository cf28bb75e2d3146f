// The commands that keep a job's log, or write to it.

#include <fmt/format.h>

#include <cstdio>
#include <memory>
#include <stdexcept>

#include "bootstrap/text.hpp"
#include "cli/commands.hpp"
#include "cli/job_argument.hpp"
#include "launch/job_id.hpp"
#include "membership/keeper.hpp"
#include "membership/keeper_line.hpp"

namespace landfall::cli {
namespace {

using namespace std::chrono_literals;

[[noreturn]] void keep(const std::string& job_dir, std::uint16_t port) {
  Options launch = reach_job(job_dir);
  launch.interface = launch::variable("LANDFALL_INTERFACE");
  membership::Keeper keeper(launch, membership::storage_for_keeper(launch), port);
  fmt::print("LANDFALL_KEEPER={}\n", keeper.address());
  std::fflush(stdout);
  for (;;) keeper.take_turn();
}

/// Such as "3,8-11".
std::vector<Rank> parse_ranks(const std::string& text, Rank size) {
  std::vector<Rank> ranks;
  for (const std::string_view item : bootstrap::split(text, ',')) {
    const auto range = bootstrap::parse_range(item);
    if (!range || range->last >= size) {
      throw std::invalid_argument(
          fmt::format("--ranks is {}, but must list ranks under {}, such as 0,2-3",
                      bootstrap::quote(text), size));
    }
    for (Rank rank = range->first; rank <= range->last; ++rank) ranks.push_back(rank);
  }
  return ranks;
}

void retire(const std::string& job_dir, const std::string& list) {
  const Options job = reach_job(job_dir);
  bootstrap::RpcLoop rpc(membership::secret_of(job));
  membership::Log log(membership::storage_of(job));
  log.refresh();
  if (log.jobs().empty()) throw std::runtime_error("the job has not started: its log is empty");
  log.end_ranks(membership::Entry::Kind::retire, parse_ranks(list, log.jobs().back().size()));
  // The job may have no keeper to do this.
  for (membership::Announcer announcer(log, rpc); announcer.take_turn();) rpc.wait_for(10ms);
}

}  // namespace

void add_keeper_command(CLI::App& app) {
  const auto job_dir = std::make_shared<std::string>();
  const auto port = std::make_shared<std::uint16_t>();
  CLI::App* command =
      app.add_subcommand("keeper", "Keep the log of a job that `landfall run` does not start");
  add_job_argument(*command, *job_dir);
  command->add_option("--port", *port, "The port to listen on (default: any)");
  command->callback([=] { keep(*job_dir, *port); });
}

void add_retire_command(CLI::App& app) {
  const auto job_dir = std::make_shared<std::string>();
  const auto ranks = std::make_shared<std::string>();
  CLI::App* command =
      app.add_subcommand("retire", "Take ranks out of a job, so that nothing waits for them");
  add_job_argument(*command, *job_dir);
  command->add_option("--ranks", *ranks, "Such as 3,8-11")->type_name("LIST")->required();
  command->callback([=] { retire(*job_dir, *ranks); });
}

}  // namespace landfall::cli
