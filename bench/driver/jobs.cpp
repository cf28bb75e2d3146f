#include "bench/driver/jobs.hpp"

#include <algorithm>
#include <fstream>
#include <stdexcept>

#include <fmt/format.h>

#include "bench/harness/graph_run.hpp"
#include "landfall/options.hpp"
#include "launch/shaping/time_slice.hpp"
#include "os/affinity.hpp"

namespace landfall::bench {
namespace {

using namespace std::chrono_literals;

constexpr const char* overtime = "the job ran past its time limit";

/// A namespace tracks connections once one of its rules asks for their state.
void track_connections(const launch::LocalJob& job, Rank rank) {
  launch::run_command(
      job.on_rank(rank, {"/usr/sbin/nft",
                         "table inet tracking { chain input { type filter hook input priority 0; "
                         "ct state established accept; }; }"}));
}

/// Throws as soon as any of the first `ranks` fails.
void await_ranks(launch::LocalJob& job, Rank ranks, Clock::time_point deadline) {
  for (Rank running = 0; running < ranks;) {
    if (Clock::now() > deadline) throw std::runtime_error(overtime);
    const bool ended = job.wait(running, 200ms).has_value();
    for (Rank rank = running; rank < (ended ? running + 1 : ranks); ++rank) {
      const auto exit = job.wait(rank);
      if (exit && !exit->ok()) {
        throw std::runtime_error(fmt::format("rank {} {}", rank, exit->describe()));
      }
    }
    if (ended) ++running;
  }
}

/// Announces the victim's crash when it comes, as `landfall run` would.
void await_crash(launch::LocalJob& job, Rank victim, Clock::time_point deadline) {
  job.start_keeper(std::filesystem::path(launch::this_program()).replace_filename("landfall"));
  while (Clock::now() < deadline && !job.wait(0)) {
    if (job.wait(victim, 200ms)) return job.retire({victim});
  }
}

void run_launcher(const launch::Command& command, Clock::time_point deadline) {
  try {
    launch::run_command(command);
  } catch (const std::exception& error) {
    if (Clock::now() > deadline) throw std::runtime_error(overtime);
    // The message opens with the command, which names every rank.
    const std::string_view message = error.what();
    throw std::runtime_error(fmt::format("the launcher{}", message.substr(message.find("` ") + 1)));
  }
}

void reserve_cores(Parameters& parameters) {
  if (parameters.reserved_cores == 0) return;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): there is no other thread yet
  setenv("LANDFALL_RESERVED_CORES", std::to_string(parameters.reserved_cores).c_str(), 1);
  parameters.workers =
      std::min<unsigned>(parameters.workers, Options::from_environment().worker_cores().size());
}

}  // namespace

Figures run_local_job(const System& system, const Scenario& scenario, const Parameters& parameters,
                      const std::vector<std::string>& options, std::chrono::seconds time_limit) {
  const Rank ranks = parameters.job_ranks();
  launch::LocalJob job({.ranks = ranks,
                        .link_bits_per_second = parameters.link_bits_per_second(),
                        .paths = parameters.paths,
                        .own_networks = parameters.own_networks(),
                        .cores_per_rank = parameters.fat ? 0 : parameters.cores});
  if (parameters.conntrack) track_connections(job, 0);
  const std::filesystem::path report = job.scratch() / "figures.json";
  launch::Command command = launch::own_command_line();
  command.insert(command.end(), options.begin(), options.end());
  command.insert(command.end(), {"--report", report});

  const Clock::time_point began = Clock::now();
  if (system.launcher) {
    run_launcher(system.launcher(job, command, time_limit), began + time_limit);
  } else {
    for (Rank rank = 0; rank < ranks; ++rank) job.start(rank, command);
    const Rank survivors = scenario.loses_a_rank  ? parameters.senders
                           : parameters.recovered ? parameters.active_ranks()
                                                  : ranks;
    if (survivors < ranks) await_crash(job, survivors, began + time_limit);
    await_ranks(job, survivors, began + time_limit);
  }
  const std::chrono::duration<double> lasted = Clock::now() - began;

  std::ifstream file(report);
  if (!file) throw std::runtime_error("the job ended without a result");
  Figures figures = Figures::parse(file);
  figures["job_seconds"] = lasted.count();
  return figures;
}

Figures run_as_rank(const System& system, const Scenario& scenario, Parameters parameters) {
  if (!parameters.short_slice) launch::ignore_slice_requests();
  const Rank rank = parameters.fat ? Options::from_environment().rank : 0;
  const bool is_thin = rank != 0;
  if (parameters.fat) parameters = take_place_in_fat_job(parameters, rank);
  std::vector<unsigned> cores = os::allowed_cores();
  if (system.place) system.place(cores, is_thin);
  if (!is_thin && system.reserved_cores > 0 && system.reserved_cores < cores.size()) {
    cores.resize(cores.size() - system.reserved_cores);
    os::confine_this_thread(cores);
    parameters.workers = std::min<unsigned>(parameters.workers, cores.size());
  }
  if (system.is_landfall) reserve_cores(parameters);
  return scenario.run_rank(system, parameters);
}

}  // namespace landfall::bench
