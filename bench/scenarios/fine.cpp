#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>

#include "bench/harness/graph_run.hpp"
#include "bench/scenarios/scenario.hpp"

namespace landfall::bench {
namespace {

using replay::Row;

constexpr double work_seconds = 0.2;
constexpr std::uint64_t first_task_us = 64;
constexpr std::uint64_t longest_task_us = 32'768;

/// The columns of the step before whose blocks a task takes. Its own is always among them.
std::vector<Row> inputs_of(const std::string& pattern, Row step, Row column, Row columns) {
  const auto beside = [&](int offset) { return (column + 2 * columns + offset) % columns; };
  if (pattern == "stencil") return {beside(-1), column, beside(1)};
  if (pattern == "nearest") return {beside(-2), beside(-1), column, beside(1), beside(2)};
  if (pattern == "fft")
    return {column, (column ^ 1U << step % std::bit_width(columns - 1)) % columns};
  if (pattern == "tree") return {column, column / 2};
  std::vector<Row> all(columns);
  std::iota(all.begin(), all.end(), 0);
  return all;
}

/// Columns are dealt out in turn, so that a task's nearest neighbours are on other ranks.
replay::Graph make_columns(const Parameters& p) {
  const Rank ranks = p.active_ranks();
  const std::uint32_t columns_per_core = std::max(p.depth, 1U);
  const Row columns = std::max(3U, ranks * cores_of(p) * columns_per_core);
  const Row steps = std::max<Row>(
      16, std::lround(work_seconds * 1e6 / static_cast<double>(p.work_us * columns_per_core)));
  replay::Graph graph;
  for (Row row = 0; row < steps * columns; ++row) {
    const Row step = row / columns;
    const Row column = row % columns;
    std::vector<Row> inputs;
    if (step > 0) inputs = inputs_of(p.pattern, step, column, columns);
    std::ranges::sort(inputs);
    inputs.erase(std::unique(inputs.begin(), inputs.end()), inputs.end());
    for (Row& input : inputs) input += (step - 1) * columns;
    graph.add({.id = row, .rank = column % ranks, .work_us = p.work_us, .bytes = p.bytes}, inputs);
  }
  return graph;
}

Figures run_columns(const System& system, const Parameters& p) {
  if (p.work_us == 0) throw std::invalid_argument("inside a running job, fine needs --work-us");
  const auto report = run_graph(system, p, make_columns(p), false);
  if (!report) return {};
  Figures figures{{"efficiency", report->totals.compute_seconds / report->seconds}};
  figures.update(replay::to_json(*report));
  return figures;
}

/// Halves or doubles the task length until efficiency crosses one half, then interpolates.
Figures find_shortest_task(const Parameters& p, const RunJob& run_job) {
  if (p.work_us > 0) return run_job({});
  std::map<std::uint64_t, double> efficiency;
  const auto efficient = [&](std::uint64_t work_us) {
    efficiency[work_us] = run_job({"--work-us", std::to_string(work_us)})["efficiency"];
    return efficiency[work_us] >= 0.5;
  };

  std::uint64_t enough_us = first_task_us;
  if (efficient(enough_us)) {
    while (enough_us > 1 && efficient(enough_us / 2)) enough_us /= 2;
  } else {
    do {
      if (enough_us == longest_task_us) throw std::runtime_error("efficiency never reaches 50%");
    } while (!efficient(enough_us *= 2));
  }
  const double above = efficiency[enough_us];
  const double below = enough_us > 1 ? efficiency[enough_us / 2] : 0;
  Figures figures{
      {"task_us", static_cast<double>(enough_us) * std::exp2((0.5 - above) / (above - below))}};
  for (const auto& [work_us, share] : efficiency) {
    figures["efficiency_by_task_us"][std::to_string(work_us)] = share;
  }
  return figures;
}

}  // namespace

Scenario fine_scenario() {
  return {
      .name = "fine",
      .description =
          "The task length at which columns of tasks keep half of the cores' time at work",
      .metric = "task_us",
      .options = "--senders 7 --cores 4 --workers 4 --depth 3",
      .cases = {{"8x4", ""},
                {"8x4-narrow", "--depth 1"},
                {"2x16", "--senders 1 --cores 16 --workers 16"},
                {"2x16-narrow", "--senders 1 --cores 16 --workers 16 --depth 1"},
                {"8x1-narrow", "--cores 1 --workers 1 --depth 1"},
                {"2x4-narrow", "--senders 1 --depth 1"}},
      .run_rank = run_columns,
      .run_case = find_shortest_task,
  };
}

}  // namespace landfall::bench
