#include "tests/sim/plane/job/cluster.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "bootstrap/environment.hpp"
#include "membership/log.hpp"
#include "tests/sim/plane/host/socket.hpp"
#include "tests/sim/plane/job/commands.hpp"

namespace landfall::sim::plane {
namespace {

constexpr std::uint16_t keeper_port = 7100;
constexpr std::uint16_t first_rank_port = 24'600;
constexpr Duration look_period = 20ms;
constexpr int killed = 128 + SIGKILL;

Scheduler& world() { return Scheduler::instance(); }

}  // namespace

Cluster::Cluster(const Layout& layout, const std::filesystem::path& scratch,
                 Witness::Condemn condemn)
    : layout(layout),
      witness(std::move(condemn)),
      options_{.size = layout.size, .program = "plane"} {
  const auto add_host = [&] {
    return &network.add_host(scratch / fmt::format("host{}", network.hosts().size()));
  };
  for (Rank rank = 0; rank < layout.size; rank += layout.ranks_per_host) add_host();
  keeper_hosts_ = {layout.keeper_has_ranks ? &home_of(0) : add_host(), add_host()};
  add_host();
  if (layout.has_folder) {
    options_.job_dir = scratch / "job";
    std::filesystem::create_directory(options_.job_dir);
    std::filesystem::permissions(options_.job_dir, std::filesystem::perms::owner_all);
    return;
  }
  options_.job_id = "job";
  options_.keeper = fmt::format("{0}:{2},{1}:{2}", keeper_hosts_[0]->address(),
                                keeper_hosts_[1]->address(), keeper_port);
  options_.secret_file = scratch / "secret";
  std::ofstream(options_.secret_file) << std::string(64, 'a');
  std::filesystem::permissions(options_.secret_file, std::filesystem::perms::owner_read);
}

Hosts Cluster::hosts() {
  Hosts all;
  for (Host& host : network.hosts()) all.push_back(&host);
  return all;
}

Process& Cluster::add_process(Host& host, const std::string& role) {
  const std::string name = fmt::format("{}/p{}@h{}", role, processes_.size(), host.number);
  return processes_.emplace_back(Process{host, name, {{"TMPDIR", host.temporary_folder}}});
}

void Cluster::start(Process& process, std::function<int()> main) {
  world().trace("{} starts", process.name);
  world().start_thread(process, [&process, main = std::move(main)] {
    int status = 1;
    try {
      status = main();
    } catch (const std::runtime_error& error) {
      world().trace("{} fails: {}", process.name, error.what());
    }
    world().end(process, status);
  });
}

Life& Cluster::start_program(Host& host, const std::string& role, const Options& given) {
  Options options = given;
  for (Rank rank = 0; rank < layout.size && !layout.has_folder; ++rank) {
    const Host& listed = rank == options.rank && !options.spare ? host : home_of(rank);
    options.host_list += fmt::format("{}:{}\n", listed.address(), first_rank_port + rank);
  }
  Life& life = witness.lives.emplace_back(
      Life{add_process(host, role), options.spare ? std::nullopt : std::optional(options.rank)});
  start(life.process, [this, options, &life] { return run_program(options, plan, life, witness); });
  return life;
}

Life& Cluster::start_rank(Rank rank, Host& host, bool is_restarted) {
  for (Life& life : witness.lives) life.is_unwanted |= life.rank == rank;
  Options options = options_;
  options.rank = rank;
  options.restarted = is_restarted;
  return start_program(host, fmt::format("rank{}", rank), options);
}

Life& Cluster::start_spare() {
  Options options = options_;
  options.spare = true;
  return start_program(spare_host(), "spare", options);
}

Life& Cluster::start_successor(Rank rank, Host& host) {
  Life& life = start_rank(rank, host, /*is_restarted=*/true);
  life.process.environment.emplace(bootstrap::successor_variable, "1");
  return life;
}

Process& Cluster::start_planning(std::vector<Rank> ranks, membership::Plan::Step step,
                                 unsigned wave) {
  world().trace("the plan takes step {} for {}", static_cast<int>(step), ranks);
  Process& process =
      add_process(*std::ranges::find(network.hosts(), true, &Host::is_up), "planner");
  start(process, [this, ranks = std::move(ranks), step, wave] {
    membership::Log(membership::storage_of(options_))
        .plan(ranks, step, membership::Plan::Deadline(std::chrono::hours(wave)));
    return 0;
  });
  return *commands_.emplace_back(&process);
}

Process& Cluster::start_command(Host& host, const std::string& command,
                                const std::string& options) {
  Process& process = add_process(host, command);
  if (!layout.has_folder) {
    process.environment.insert({{"LANDFALL_SECRET_FILE", options_.secret_file},
                                {"LANDFALL_JOB_ID", options_.job_id},
                                {"LANDFALL_KEEPER", options_.keeper}});
  }
  const std::string folder = layout.has_folder ? fmt::format("'{}'", options_.job_dir) : "";
  start(process, [arguments = fmt::format("{} {} {}", command, folder, options)] {
    run_command(arguments);
    return 0;
  });
  return process;
}

Process& Cluster::start_keeper(Host& host) {
  return *keepers_.emplace_back(
      &start_command(host, "keeper", fmt::format("--port {}", keeper_port)));
}

Process& Cluster::start_retiring(const std::set<Rank>& ranks, const std::string& options) {
  for (Life& life : witness.lives) life.is_unwanted |= life.rank && ranks.contains(*life.rank);
  const std::string arguments = fmt::format("--ranks {} {}", fmt::join(ranks, ","), options);
  world().trace("the operator retires {}", arguments);
  Host& host = *std::ranges::find(network.hosts(), true, &Host::is_up);
  return *commands_.emplace_back(&start_command(host, "retire", arguments));
}

bool Cluster::is_operator_busy() const {
  return std::ranges::any_of(commands_, [](const Process* command) { return !command->status; });
}

std::vector<Life*> Cluster::ranks() {
  std::vector<Life*> running;
  for (Life& life : witness.lives) {
    if (life.is_running() && life.rank) running.push_back(&life);
  }
  return running;
}

std::vector<Process*> Cluster::keepers() const {
  std::vector<Process*> running = keepers_;
  std::erase_if(running, [](const Process* keeper) { return keeper->status.has_value(); });
  return running;
}

std::vector<Process*> Cluster::processes() {
  std::vector<Process*> running;
  for (Process& process : processes_) {
    if (!process.status) running.push_back(&process);
  }
  return running;
}

void Cluster::kill(Process& process) { world().end(process, killed); }

void Cluster::set_paused(Process& process, bool is_paused) {
  if (process.is_paused != is_paused)
    world().trace("{} {}", process.name, is_paused ? "is paused" : "goes on");
  world().set_paused(process, is_paused);
}

void Cluster::reset_connections(Process& process) {
  world().trace("the connections of {} are reset", process.name);
  for (const auto& [number, file] : process.files) {
    if (auto* const socket = dynamic_cast<Socket*>(file.get())) socket->reset_both_ends();
  }
}

void Cluster::cut_power(Host& host) {
  world().trace("h{} loses its power", host.number);
  host.is_up = false;
  for (Process* const process : processes()) {
    if (&process->host == &host) kill(*process);
  }
}

void Cluster::separate(const Hosts& side, Path path) {
  std::string names;
  for (const Host* const host : side) {
    names += fmt::format(" h{}", host->number);
    for (const Host& other : network.hosts()) {
      if (std::ranges::count(side, &other) == 0) network.set_path(*host, other, path);
    }
  }
  constexpr std::array words{"reachable", "cut off", "behind a firewall"};
  world().trace("{}:{}", words.at(static_cast<std::size_t>(path)), names);
}

void Cluster::back_up_or_restore_folder() {
  namespace fs = std::filesystem;
  if (!layout.has_folder) return;
  const fs::path backup = options_.job_dir + ".old";
  const bool restores = fs::exists(backup);
  world().trace("the job folder is {}", restores ? "an old copy" : "backed up");
  if (!restores) return fs::copy(options_.job_dir, backup, fs::copy_options::recursive);
  fs::remove_all(options_.job_dir);
  fs::rename(backup, options_.job_dir);
}

void Cluster::heal() {
  world().trace("all faults end");
  network.open_all_paths();
  network.loss_odds = 0;
  for (Host& host : network.hosts()) host.is_up = true;
  for (Process* const process : processes()) set_paused(*process, false);
}

bool Cluster::await(Duration limit, const std::function<bool()>& is_done) {
  for (const Time end = world().now() + limit; !is_done(); world().sleep_for(look_period)) {
    if (world().now() >= end) return false;
  }
  return true;
}

bool Cluster::are_working(const std::vector<Life*>& lives, Time since) const {
  const auto is_working = [&](const Life* life) {
    return life->is_running() && life->view == witness.newest_view() &&
           life->step_began >= std::max(since, life->view_began);
  };
  return !lives.empty() && std::ranges::all_of(lives, is_working);
}

}  // namespace landfall::sim::plane
