// The commands that keep a job's log, or write to it.

#include <fmt/format.h>

#include <cstdio>
#include <memory>
#include <stdexcept>
#include <thread>
#include <utility>

#include "bootstrap/text.hpp"
#include "cli/commands.hpp"
#include "cli/job_argument.hpp"
#include "launch/job_id.hpp"
#include "launch/system.hpp"
#include "membership/abort.hpp"
#include "membership/keeper.hpp"
#include "membership/keeper_line.hpp"

namespace landfall::cli {
namespace {

using namespace std::chrono_literals;

[[noreturn]] void keep(const std::string& job_dir, const membership::KeeperSettings& settings) {
  Options launch = reach_job(job_dir);
  launch.interface = launch::variable("LANDFALL_INTERFACE");
  launch::raise_descriptor_limit();
  membership::Keeper keeper(launch, membership::storage_for_keeper(launch), settings);
  fmt::print("LANDFALL_KEEPER={}\n", keeper.address());
  std::fflush(stdout);
  // A disk that is full for a while must not leave the job without a keeper for good.
  for (std::string last_problem;;) {
    try {
      keeper.take_turn();
    } catch (const Exception& error) {
      if (std::exchange(last_problem, error.what()) != error.what())
        std::fprintf(stderr, "landfall: %s; the keeper goes on trying\n", error.what());
      std::this_thread::sleep_for(50ms);
    }
  }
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

/// Has `write` make an entry in a running job's log, and tells the ranks.
void enter(const std::string& job_dir, const std::function<void(membership::Log&)>& write) {
  const Options job = reach_job(job_dir);
  bootstrap::RpcLoop rpc(membership::secret_of(job));
  membership::Log log(membership::storage_of(job));
  log.refresh();
  if (log.jobs().empty()) throw std::runtime_error("the job has not started: its log is empty");
  write(log);
  // The job may have no keeper to do this.
  for (membership::Announcer announcer(log, rpc); announcer.take_turn();) rpc.wait_for(10ms);
}

}  // namespace

void add_keeper_command(CLI::App& app) {
  const auto job_dir = std::make_shared<std::string>();
  const auto port = std::make_shared<std::uint16_t>();
  const auto wait = std::make_shared<unsigned>();
  CLI::App* command =
      app.add_subcommand("keeper", "Keep the log of a job that `landfall run` does not start");
  add_job_argument(*command, *job_dir);
  command->add_option("--port", *port, "The port to listen on (default: any)");
  command
      ->add_option("--await-restarts", *wait, "How long a view waits for a retired rank's restart")
      ->type_name("SECONDS");
  const CLI::Option* ignores =
      command->add_flag("--ignore-crashes")
          ->description("Leave a crashed rank to the parent that restarts or retires it");
  command->callback([=] {
    keep(*job_dir, {*port, std::chrono::seconds(*wait), ignores->empty()});
  });
}

void add_retire_command(CLI::App& app) {
  const auto job_dir = std::make_shared<std::string>();
  const auto ranks = std::make_shared<std::string>();
  CLI::App* command =
      app.add_subcommand("retire", "Take ranks out of a job, so that nothing waits for them");
  add_job_argument(*command, *job_dir);
  command->add_option("--ranks", *ranks, "The ranks to retire, such as 3,8-11")
      ->type_name("LIST")
      ->required();
  command->callback([=] {
    enter(*job_dir, [&](membership::Log& log) {
      log.end_ranks(membership::Entry::Kind::retire, parse_ranks(*ranks, log.jobs().back().size()));
    });
  });
}

void add_abort_command(CLI::App& app) {
  const auto job_dir = std::make_shared<std::string>();
  const auto code = std::make_shared<int>(1);
  const auto cause = std::make_shared<std::string>("`landfall abort` was run");
  CLI::App* command = app.add_subcommand("abort", "End every rank of a job, and restart none");
  add_job_argument(*command, *job_dir);
  command->add_option("--code", *code, "The job's exit status")
      ->capture_default_str()
      ->check(CLI::Range(1, 255));
  command->add_option("--cause", *cause, "The reason, which the launcher prints");
  command->callback([=] {
    enter(*job_dir, [&](membership::Log& log) { membership::enter_abort(log, {}, *code, *cause); });
  });
}

}  // namespace landfall::cli
