#include "replay/graph/shapes.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <stdexcept>

#include <fmt/format.h>

#include "replay/graph/builder.hpp"
#include "replay/graph/seismic.hpp"

namespace landfall::replay {
namespace {

std::uint64_t whole_root(std::uint64_t value) {
  return static_cast<std::uint64_t>(std::sqrt(static_cast<double>(value)));
}

/// A five-point stencil on a torus of patches. One patch in 16 is refined.
void build_stencil(Builder& graph) {
  struct Patch {
    std::uint64_t work_us;
    std::uint64_t bytes;
  };
  const std::uint64_t side = whole_root(graph.lanes() - 1) + 1;
  const std::uint64_t count = side * side;
  std::vector<Patch> patches;
  while (patches.size() < count) {
    const bool refined = graph.below(16) == 0;
    patches.push_back(
        refined ? Patch{4'000, graph.size_between(256 * kib, 2 * mib)}
                : Patch{2'000, std::max(record_bytes, graph.size_between(1 * kib, 128 * kib))});
  }

  // Rows are staggered where each would otherwise have the same owners as the last.
  const std::uint64_t stagger = graph.owner(0) == graph.owner(side) ? 1 : 0;
  std::vector<Output> now(count);
  for (std::uint64_t step = 0; !graph.full(); ++step) {
    if (step % 64 == 0) graph.add_checkpoint();
    const std::vector<Output> before = now;
    for (std::uint64_t at = 0; at < count; ++at) {
      const auto beside = [&](std::uint64_t offset) { return before[(at + offset) % count]; };
      now[at] =
          graph.add(graph.owner(at + at / side * stagger), graph.around(patches[at].work_us),
                    patches[at].bytes,
                    {beside(0), beside(1), beside(count - 1), beside(side), beside(count - side)});
    }
  }
}

/// Right-looking Cholesky of a tile low-rank matrix, whose tiles shrink away from the diagonal.
/// What remains of the matrix is dealt out afresh every fourth panel.
void build_cholesky(Builder& graph) {
  std::uint64_t side = 1;
  while (side * (side + 1) * (side + 2) / 6 < graph.tasks()) ++side;
  std::vector<Output> tiles(side * side);
  const auto tile = [&](std::uint64_t row, std::uint64_t column) -> Output& {
    return tiles[row * side + column];
  };
  const std::uint64_t grid_rows = whole_root(graph.ranks()) + 1;
  std::uint64_t panel = 0;
  const auto update = [&](std::uint64_t row, std::uint64_t column, std::uint64_t dense_work_us,
                          Output left, Output right) {
    const std::uint64_t halvings = std::min<std::uint64_t>(row - column, 8);
    const std::uint64_t work_us = graph.around(20 + (dense_work_us >> halvings));
    tile(row, column) = graph.add(graph.owner(row + column * grid_rows + panel / 4), work_us,
                                  mib >> halvings, {tile(row, column), left, right});
  };

  for (; !graph.full(); ++panel) {
    if (panel % 32 == 0) graph.add_checkpoint();
    update(panel, panel, 8'000, {}, {});
    for (std::uint64_t row = panel + 1; row < side; ++row) {
      update(row, panel, 8'000, tile(panel, panel), {});
    }
    for (std::uint64_t column = panel + 1; column < side && !graph.full(); ++column) {
      for (std::uint64_t row = column; row < side; ++row) {
        update(row, column, column == panel + 1 ? 4'000 : 500, tile(row, panel),
               tile(column, panel));
      }
    }
  }
}

/// Each task takes one to four of the recent blocks. Most are records, and a few are huge.
void build_random(Builder& graph) {
  std::vector<Output> recent(2 * graph.lanes());
  std::vector<Output> inputs;
  for (std::uint64_t turn = 0; !graph.full(); ++turn) {
    if (turn % 16'384 == 0) graph.add_checkpoint();
    inputs.resize(1 + graph.below(4));
    for (Output& input : inputs) input = recent[graph.below(recent.size())];
    const std::uint64_t kind = graph.below(1'000);
    const std::uint64_t bytes = kind < 750   ? record_bytes
                                : kind < 995 ? graph.size_between(4 * kib, 1 * mib)
                                             : graph.size_between(1 * mib, 32 * mib);
    const Rank rank = graph.owner(graph.below(graph.lanes()));
    recent[turn % recent.size()] = graph.add(rank, graph.around(800), bytes, inputs);
  }
}

/// Tiles fill a hub's link in one direction. A chain of records, back and forth over the same
/// link, decides when each tile may be made, as a solver's convergence tests would.
void build_funnel(Builder& graph, bool outwards) {
  constexpr std::uint64_t records_per_tile = 16;
  constexpr std::uint64_t lag_tiles = 48;
  struct Chain {
    Output last;
    std::array<Output, lag_tiles> permits;
    std::array<Output, lag_tiles> results;
  };
  std::vector<Chain> chains(graph.hubs());
  for (std::uint64_t turn = 0; !graph.full(); ++turn) {
    const Rank hub = graph.hub(turn);
    const Rank member = graph.member_near(hub);
    Chain& chain = chains[Builder::group_of(hub)];
    const std::uint64_t slot = turn / graph.hubs() % lag_tiles;
    const bool largest = turn % 256 == std::min<std::uint64_t>(32, graph.tasks() / 128);
    const std::uint64_t bytes =
        largest ? largest_tile_bytes : graph.size_between(256 * kib, 32 * mib);

    const Output tile = graph.add(outwards ? hub : member, 100, bytes, {chain.permits[slot]});
    const Output result = graph.add(outwards ? member : hub, 100, record_bytes, {tile});
    for (std::uint64_t hop = 0; hop < records_per_tile; ++hop) {
      chain.last = graph.add(hop % 2 == 0 ? member : hub, graph.around(60), record_bytes,
                             {chain.last, hop == 0 ? chain.results[slot] : Output{}});
    }
    chain.permits[slot] = chain.last;
    chain.results[slot] = result;
  }
}

/// Rounds of 50,000 records from short tasks, which a hub stacks. Two rounds overlap.
void build_traces(Builder& graph) {
  constexpr std::uint64_t traces_per_stack = 50;
  constexpr std::uint64_t stacks_per_round = 1'000;
  std::vector<Output> misfits(2 * std::size_t{graph.hubs()});
  for (std::size_t round = 0; round < misfits.size(); ++round) {
    misfits[round] = graph.add(graph.hub(round), 10, record_bytes, {});
  }
  std::vector<Output> traces(traces_per_stack);
  std::vector<Output> stacks(std::clamp<std::uint64_t>(
      graph.tasks() / graph.hubs() / traces_per_stack / 4, 1, stacks_per_round));
  graph.add_checkpoint();
  for (std::uint64_t round = 0; !graph.full(); ++round) {
    const Rank hub = graph.hub(round);
    Output& misfit = misfits[round % misfits.size()];
    for (Output& stack : stacks) {
      for (Output& trace : traces) {
        const Rank rank = graph.member_near(hub);
        trace = graph.add(rank, graph.around(150), record_bytes, {misfit});
      }
      stack = graph.add(hub, graph.around(300), record_bytes, traces);
    }
    misfit = graph.add(hub, 500, record_bytes, stacks);
  }
}

struct Shape {
  ShapeInfo info;
  void (*build)(Builder&);
};

constexpr std::array all_shapes{
    Shape{{"seismic", "waveform inversion: halos, snapshots and gradients at once"}, build_seismic},
    Shape{{"stencil", "five-point stencil with refined patches"}, build_stencil},
    Shape{{"cholesky", "tile low-rank Cholesky, with a long critical path"}, build_cholesky},
    Shape{{"random", "random sparse graph with heavy-tailed blocks"}, build_random},
    Shape{{"scatter", "tiles leave a hub while records steer them"},
          [](Builder& graph) { build_funnel(graph, true); }},
    Shape{{"gather", "tiles enter a hub while records steer them"},
          [](Builder& graph) { build_funnel(graph, false); }},
    Shape{{"traces", "floods of 50,000 records into a hub"}, build_traces},
};

void require(bool condition, const std::string& problem) {
  if (!condition) throw std::invalid_argument(problem);
}

}  // namespace

std::vector<ShapeInfo> shapes() {
  std::vector<ShapeInfo> infos(all_shapes.size());
  std::ranges::transform(all_shapes, infos.begin(), &Shape::info);
  return infos;
}

void generate(const Recipe& recipe, const TaskSink& sink) {
  const auto* const shape = std::ranges::find_if(
      all_shapes, [&](const Shape& known) { return known.info.name == recipe.shape; });
  require(shape != all_shapes.end(), fmt::format("there is no shape \"{}\"", recipe.shape));
  require(recipe.ranks >= 1 && recipe.ranks <= max_ranks,
          fmt::format("ranks must be from 1 to {}", max_ranks));
  require(recipe.tasks >= 1 && recipe.tasks <= max_tasks,
          fmt::format("tasks must be from 1 to {}", max_tasks));
  for (const double scale : {recipe.work_scale, recipe.block_scale}) {
    require(std::isfinite(scale) && scale >= 0, "a scale must be zero or more");
  }
  Builder builder(recipe, sink);
  shape->build(builder);
}

Graph generate(const Recipe& recipe) {
  Graph graph;
  generate(recipe, [&](const Task& task, std::span<const Row> inputs) { graph.add(task, inputs); });
  return graph;
}

}  // namespace landfall::replay
