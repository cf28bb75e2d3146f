#include "cli/prepare.hpp"

#include <algorithm>
#include <atomic>
#include <future>
#include <memory>
#include <thread>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/commands.hpp"
#include "launch/process/cores.hpp"
#include "launch/shaping/link_rate.hpp"
#include "launch/shaping/star.hpp"
#include "os/affinity.hpp"
#include "replay/graph/graph_file.hpp"
#include "replay/plan/part_file.hpp"
#include "replay/plan/simulation.hpp"
#include "replay/run/replay.hpp"
#include "replay/run/usage.hpp"

namespace landfall::cli {
namespace {

constexpr unsigned max_workers = 1024;
/// The simulation holds every part at once, and takes several times as long as the rest.
constexpr std::uint64_t most_tasks_simulated_unasked = 2'000'000;

unsigned usable_cores() { return replay::usable_cores(os::allowed_cores().size()); }

Rank ranks_for(const GraphArguments& arguments, const replay::Graph& graph) {
  if (arguments.ranks != 0) return arguments.ranks;
  if (graph.highest_rank() < max_ranks) return graph.highest_rank() + 1;
  throw std::invalid_argument(
      fmt::format("{} names rank {}, and a job has at most {} ranks: fold them with --ranks",
                  arguments.path, graph.highest_rank(), max_ranks));
}

}  // namespace

void GraphArguments::add_to(CLI::App& command) {
  command.add_option("--ranks", ranks, "A task's rank is taken modulo this (default: as the file)")
      ->check(CLI::Range(Rank{1}, max_ranks));
  command.add_option("--workers", workers, "Workers of each rank (default: one for each core)")
      ->check(CLI::Range(1U, max_workers));
  command.add_option("--cores", cores, "Cores of each rank")->check(CLI::Range(1U, max_workers));
  command.add_option("--link", link, "The rate of each rank's link, such as 10gbit");
  command.add_option("--memory", memory_bytes, "What a rank may reserve for blocks, such as 2GiB")
      ->transform(CLI::AsSizeValue(true).description(""))
      ->check(CLI::Range(std::uint64_t{1}, max_message_bytes).description(""));
  command.add_flag_function(
      "--simulate,!--no-simulate", [this](std::int64_t votes) { simulate = votes > 0; },
      "Also schedule the graph over ideal links (default: up to 2 million tasks)");
  command.add_flag("--json", json, "Print one JSON object and nothing else");
}

std::uint64_t GraphArguments::link_bits_per_second() const {
  return link.empty() ? 0 : launch::parse_link_rate(link);
}

unsigned GraphArguments::workers_among(Rank ranks_on_host) const {
  if (workers != 0) return workers;
  if (cores != 0) return cores;
  const unsigned shared = starts_ranks ? usable_cores() : std::thread::hardware_concurrency();
  return std::clamp(shared / ranks_on_host, 1U, usable_cores());
}

unsigned GraphArguments::cores_among(Rank ranks_on_host) const {
  return cores != 0 ? cores : workers_among(ranks_on_host);
}

replay::Window GraphArguments::window_among(Rank ranks_on_host) const {
  if (memory_bytes != 0) return {.memory_bytes = memory_bytes};
  return replay::default_window(workers_among(ranks_on_host), ranks_on_host);
}

Preparation::Preparation(const GraphArguments& arguments, std::optional<Rank> ranks_on_host)
    : arguments_(arguments),
      graph_(replay::read_graph(arguments.path)),
      ranks_on_host_(ranks_on_host.value_or(ranks_for(arguments, graph_))),
      plan_(graph_,
            {.ranks = ranks_for(arguments, graph_),
             .cores = arguments.cores_among(ranks_on_host_),
             .link_bits_per_second = static_cast<double>(arguments.link_bits_per_second())},
            arguments.planners),
      totals_(arguments.on_star ? plan_.totals_with_burst(launch::Star::burst_bytes)
                                : plan_.totals()) {}

void Preparation::simulate() {
  if (!arguments_.simulate.value_or(totals_.tasks <= most_tasks_simulated_unasked)) return;
  totals_.ideal_seconds = simulate_ideal_links(plan_, arguments_.window_among(ranks_on_host_));
}

replay::Part Preparation::part(Rank rank) const {
  if (rank >= totals_.machine.ranks) {
    throw std::invalid_argument(
        fmt::format("there is no rank {} in a job of {}", rank, totals_.machine.ranks));
  }
  replay::Part part = plan_.part(rank);
  part.totals = totals_;
  return part;
}

void Preparation::write(const std::filesystem::path& folder) const {
  const Rank ranks = totals_.machine.ranks;
  std::atomic<Rank> next = 0;
  std::vector<std::future<void>> writers(std::min(usable_cores(), ranks));
  for (std::future<void>& writer : writers) {
    writer = std::async(std::launch::async, [&] {
      for (Rank rank = next++; rank < ranks; rank = next++) write_part(folder, part(rank));
    });
  }
  for (std::future<void>& writer : writers) writer.get();
}

void add_prepare_command(CLI::App& app) {
  struct Arguments : GraphArguments {
    std::filesystem::path folder;
    std::optional<Rank> only;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      *app.add_subcommand("prepare", "Check a graph and write each rank's part, for replay");
  command.add_option("file", arguments->path, "The graph, or - for standard input")->required();
  command.add_option("folder", arguments->folder, "Where to write the parts")->required();
  command.add_option("--only", arguments->only, "Write just this rank's part");
  arguments->add_to(command);

  command.callback([arguments] {
    const Clock::time_point began = Clock::now();
    // Any part may be made again later, on its own host.
    arguments->planners = replay::Plan::Planners::each_host;
    Preparation preparation(*arguments, 1);
    // The report is rank 0's, so no other part needs the simulated time.
    if (arguments->only.value_or(0) == 0) preparation.simulate();
    if (arguments->only) {
      write_part(arguments->folder, preparation.part(*arguments->only));
    } else {
      preparation.write(arguments->folder);
    }
    const replay::Totals& totals = preparation.totals();
    const double seconds = std::chrono::duration<double>(Clock::now() - began).count();
    if (arguments->json) {
      nlohmann::ordered_json json = to_json(totals);
      json["prepare_seconds"] = seconds;
      fmt::print("{}\n", json.dump());
    } else {
      fmt::print("{}prepared  in {:.2f} s\n", summary(totals), seconds);
    }
  });
}

}  // namespace landfall::cli
