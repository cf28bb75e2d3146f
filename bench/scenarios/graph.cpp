#include <algorithm>
#include <filesystem>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "bench/floors/hub.hpp"
#include "bench/floors/shared_memory.hpp"
#include "bench/harness/graph_run.hpp"
#include "bench/scenarios/scenario.hpp"
#include "replay/graph/benchmarks.hpp"
#include "replay/graph/graph_file.hpp"
#include "replay/graph/patterns.hpp"

namespace landfall::bench {
namespace {

/// Empty unless `--graph` names a benchmark graph.
std::optional<replay::Recipe> recipe_of(const Parameters& p) {
  const auto graphs = replay::benchmark_graphs();
  const auto chosen = std::ranges::find(graphs, p.graph, &replay::BenchmarkGraph::name);
  if (chosen == graphs.end()) return std::nullopt;
  replay::Recipe recipe = chosen->recipe;
  if (p.seed != 0) recipe.seed = p.seed;
  if (p.tasks != 0) recipe.tasks = p.tasks;
  return recipe;
}

bool names_a_pattern(const Parameters& p) {
  return std::ranges::count(replay::pattern_names(), p.graph) > 0;
}

bool names_parts(const Parameters& p) {
  if (recipe_of(p) || names_a_pattern(p) || !std::filesystem::is_directory(p.graph)) return false;
  if (!p.floor.empty() || !p.broadcast.empty()) {
    throw std::invalid_argument("--floor and --broadcast need the whole graph, and not its parts");
  }
  return true;
}

replay::Graph read_file(const Parameters& p) {
  if (!std::filesystem::exists(p.graph)) {
    throw std::invalid_argument(fmt::format(
        "no benchmark graph is named {}, and there is no such file or pattern. The patterns are {}",
        p.graph, fmt::join(replay::pattern_names(), ", ")));
  }
  if (!std::filesystem::is_regular_file(p.graph)) {
    throw std::invalid_argument(
        fmt::format("{} is not a regular file, and every rank must read the graph", p.graph));
  }
  return replay::read_graph(p.graph);
}

replay::Graph graph_of(const Parameters& p) {
  if (const auto recipe = recipe_of(p)) return replay::generate(*recipe);
  if (!names_a_pattern(p)) return read_file(p);
  return replay::generate(replay::PatternRecipe{.name = p.graph,
                                                .ranks = p.active_ranks(),
                                                .cores = cores_of(p),
                                                .bytes = p.block_bytes,
                                                .steps = p.steps,
                                                .seed = p.seed});
}

Figures figures_of(const replay::Report& report, const Parameters& p) {
  const double bound_seconds = report.totals.lower_bound_seconds();
  if (bound_seconds == 0) throw std::invalid_argument(p.graph + " has no work to measure");
  Figures figures{{"times_bound", report.seconds / bound_seconds}};
  if (report.totals.ideal_seconds > 0) {
    figures["ideal_times_bound"] = report.totals.ideal_seconds / bound_seconds;
  }
  figures.update(replay::to_json(report));
  return figures;
}

Figures hub_floor(Session& session) {
  return {{"floor_seconds", run_hub_alone(session, graph_of(session.parameters()))}};
}

/// Shared memory ignores the link's rate, so the simulation with ideal links may be the longer.
Figures shared_memory_floor(const Parameters& p) {
  const replay::Report report = run_over_shared_memory(p, graph_of(p));
  Figures figures = figures_of(report, p);
  figures["floor_seconds"] = std::max(report.seconds, report.totals.ideal_seconds);
  return figures;
}

Figures run_rank(const System& system, const Parameters& p) {
  if (names_parts(p)) {
    const auto report = run_parts(system, p, p.graph);
    return report ? figures_of(*report, p) : Figures{};
  }
  if (p.floor == "hub") return in_session(hub_floor)(system, p);
  if (!p.floor.empty()) throw std::invalid_argument("the ranks of a job share no memory");
  const auto report = run_graph(system, p, graph_of(p), p.baseline_seconds > 0);
  return report ? figures_of(*report, p) : Figures{};
}

/// A faulty file is reported once, and not by every rank.
Figures check_and_run(const Parameters& p, const RunJob& run_job) {
  if (names_parts(p)) return run_job({});
  if (p.floor == "shared-memory") return shared_memory_floor(p);
  if (recipe_of(p) || names_a_pattern(p)) return run_job({});
  const Rank highest = read_file(p).highest_rank();
  Figures figures = run_job({});
  if (highest >= p.active_ranks()) {
    figures["folded"] = fmt::format("the file's ranks 0 to {} ran on {}; --senders sets how many",
                                    highest, p.active_ranks());
  }
  return figures;
}

std::string machine(Rank ranks, unsigned cores) {
  return fmt::format(" --senders {0} --cores {1} --workers {1}", ranks - 1, cores);
}

void add_pattern_cases(std::vector<Case>& cases) {
  const auto add = [&](const std::string& graph, const std::string& variant,
                       const std::string& options) {
    cases.push_back({graph + variant, "--graph " + graph + options});
  };
  const std::string eight = machine(8, 4);
  for (const char* solver :
       {"halo", "sweep", "multigrid", "cg", "tiled-cholesky", "multifrontal"}) {
    add(solver, "-8x4", eight);
    add(solver, "-2x16", machine(2, 16));
  }

  add("record-chain", "", eight);
  // Fewer hops for larger blocks, so that each chain takes about as long.
  for (const auto& [size, hops] :
       {std::pair{"16k", 5'000}, {"70k", 3'000}, {"200k", 2'000}, {"1m", 600}, {"4m", 160}}) {
    const std::string blocks = fmt::format("{} --block-bytes {}", eight, size);
    add("block-chain", fmt::format("-{}", size), fmt::format("{} --steps {}", blocks, hops));
    add("block-chain", fmt::format("-{}-2ms", size),
        fmt::format("{} --steps {} --delay-us 1000", blocks, std::min(hops / 2, 400)));
  }
  add("open-chain", "", " --senders 65 --cores 0 --workers 1");
  add("chain-beside-tiles", "-2x12", machine(2, 12));
  add("chain-beside-tiles", "-3x10", machine(3, 10));

  for (const char* hub : {"star", "star-50us", "loom", "bursts", "volleys"})
    add(hub, "-fat", " --fat yes --senders 16 --cores 24 --workers 24 --link none");
  add("incast", "-2", machine(3, 4));
  add("incast", "-7", eight);
  add("incast", "-15", machine(16, 2));
  add("incast", "-31", machine(32, 1));
  add("busy-sink", "", eight);
  add("ranked-fan-out", "", eight);
  add("ranked-fan-out", "-paths", eight + " --path-rate 2.5gbit");
  add("ranked-fan-out", "-flows", eight + " --flow-rate 1gbit");
  add("popular-tiles", "-8x4", eight);
  add("popular-tiles", "-32", machine(32, 1) + " --link 1gbit --steps 8 --seed 3");
  add("transpose", "-32", machine(32, 1) + " --link 2gbit");
  add("transpose", "-32-warm", machine(32, 1) + " --link 2gbit --steps 5");
  add("all-pairs", "-128", " --senders 127 --cores 0 --workers 1 --link none");
}

}  // namespace

Scenario graph_scenario() {
  std::vector<Case> cases;
  for (const replay::BenchmarkGraph& graph : replay::benchmark_graphs()) {
    cases.push_back(
        {std::string(graph.name),
         fmt::format("--graph {}{}", graph.name, machine(graph.recipe.ranks, graph.cores))});
  }
  // The headline: long enough to run for over 5 s.
  cases.push_back({"seismic-8x4-long", "--graph seismic-8x4 --tasks 520000" + machine(8, 4)});
  cases.push_back({"seismic-2x16-long", "--graph seismic-2x16 --tasks 720000" + machine(2, 16)});
  const std::string urgent = " --urgent-channel yes --urgent-every ";
  cases.push_back({"seismic-8x4-urgent", "--graph seismic-8x4" + urgent + "101" + machine(8, 4)});
  cases.push_back({"seismic-2x16-urgent", "--graph seismic-2x16" + urgent + "41" + machine(2, 16)});
  add_pattern_cases(cases);
  return {
      .name = "graph",
      .description = "The run time of task graphs over their lower bounds",
      .metric = "times_bound",
      .options = fmt::format("--link {}gbit", replay::benchmark_link_bits_per_second / 1e9),
      .cases = std::move(cases),
      .run_rank = run_rank,
      .run_case = check_and_run,
  };
}

}  // namespace landfall::bench
