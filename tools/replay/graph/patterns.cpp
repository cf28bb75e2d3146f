#include "replay/graph/patterns.hpp"

#include <array>
#include <set>

#include <fmt/format.h>

#include "common/zipf.hpp"
#include "replay/graph/sketch.hpp"
#include "replay/graph/solvers.hpp"

namespace landfall::replay {
namespace {

/// So short that only the messages count.
constexpr std::uint64_t brief_us = 10;

void add_chain(Sketch& sketch, Rank ranks, Row last) {
  for (std::uint32_t hop = 0; hop < sketch.steps; ++hop) {
    last = sketch.add(hop % ranks, brief_us, sketch.bytes, {last});
  }
}

/// One block goes from rank to rank.
void draw_chain(Sketch& sketch) { add_chain(sketch, sketch.ranks, Sketch::none); }

/// The same between ranks 0 and 1, once every other rank has opened a connection to both.
void draw_open_chain(Sketch& sketch) {
  Rows greetings;
  for (Rank rank = 2; rank < sketch.ranks; ++rank) {
    greetings.push_back(sketch.add(rank, brief_us, 64));
  }
  Rows heard{sketch.add(1, brief_us, 64, greetings)};
  heard.push_back(sketch.add(0, brief_us, 64, greetings));
  add_chain(sketch, 2, sketch.add(0, brief_us, 64, heard));
}

/// Every rank hears from every other, while blocks of four sizes cross at random.
void draw_all_pairs(Sketch& sketch) {
  const std::array<std::uint64_t, 4> sizes{4096, sketch.bytes / 15, sketch.bytes / 5, sketch.bytes};
  Rows last;
  for (Rank rank = 0; rank < sketch.ranks; ++rank) {
    for (std::uint32_t step = 0; step < sketch.steps; ++step) {
      const Row block = sketch.add(rank, brief_us, sizes[sketch.dice.below(sizes.size())]);
      sketch.add(sketch.other_than(rank), brief_us, 0, {block});
    }
    last.push_back(sketch.add(rank, brief_us, 64));
  }
  for (Rank rank = 0; rank < sketch.ranks; ++rank) sketch.add(rank, brief_us, 0, last);
}

/// A block from every rank to every other. A rank starts a round when it has all of the last.
void draw_transpose(Sketch& sketch) {
  std::vector<Rows> arrived(sketch.ranks);
  for (std::uint32_t round = 0; round < sketch.steps; ++round) {
    const std::vector<Rows> before = std::exchange(arrived, std::vector<Rows>(sketch.ranks));
    for (Rank distance = 1; distance < sketch.ranks; ++distance) {
      for (Rank rank = 0; rank < sketch.ranks; ++rank) {
        const Rank to = (rank + distance) % sketch.ranks;
        const Row block = sketch.add(rank, brief_us, sketch.bytes, before[rank]);
        arrived[to].push_back(sketch.add(to, brief_us, 0, {block}));
      }
    }
  }
}

/// Rank 0 has tiles for each other rank, and the higher that rank, the more work waits for them.
void draw_ranked_fan_out(Sketch& sketch) {
  for (Rank rank = 1; rank < sketch.ranks; ++rank) {
    Rows tiles(sketch.steps);
    for (Row& tile : tiles) tile = sketch.add(0, brief_us, sketch.bytes);
    sketch.add(rank, std::uint64_t{20'000} * rank, 0, tiles);
  }
}

/// Blocks of five octaves of size converge on rank 0, which consumes them by the hundred.
void draw_incast(Sketch& sketch) {
  Rows blocks(sketch.steps);
  for (Row& block : blocks) {
    const std::uint64_t bytes = sketch.dice.log_uniform(0, sketch.bytes, 5);
    block = sketch.add(sketch.other_than(0), brief_us, bytes);
  }
  for (auto next = blocks.begin(); next != blocks.end();) {
    const auto first = std::exchange(next, std::ranges::next(next, 100, blocks.end()));
    sketch.add(0, brief_us, 0, {first, next});
  }
}

/// An incast while every worker of rank 0 has two seconds of long tasks to do.
void draw_busy_sink(Sketch& sketch) {
  Rows busy(sketch.cores, Sketch::none);
  for (int turn = 0; turn < 40; ++turn) {
    for (Row& task : busy) task = sketch.add(0, 50'000, 0, {task});
  }
  draw_incast(sketch);
}

/// Rank 0 owns a model's tiles, of eight octaves of size. Each other rank's tasks pick tiles by
/// Zipf's law, so a few tiles are wanted everywhere and most by a few ranks.
void draw_popular_tiles(Sketch& sketch) {
  Rows tiles(sketch.steps);
  for (Row& tile : tiles) {
    tile = sketch.add(0, brief_us, sketch.dice.log_uniform(sketch.bytes >> 8U, sketch.bytes, 8));
  }
  const common::Zipf popularity(tiles.size());
  for (std::uint32_t pick = 0; pick < 2 * sketch.steps; ++pick) {
    for (Rank rank = 1; rank < sketch.ranks; ++rank) {
      const Row picked = tiles[popularity.draw(sketch.dice)];
      sketch.add(rank, sketch.about(2'000), 0, {picked});
    }
  }
}

/// Rank 0 runs 80 chains of tasks for each core. Each task's block goes to one or two other ranks,
/// picked by Zipf's law, whose answers the next task needs.
template <std::uint64_t WorkUs>
void draw_star(Sketch& sketch) {
  const common::Zipf popularity(sketch.ranks - 1);
  std::vector<Rows> answers(std::size_t{80} * sketch.cores);
  for (std::uint32_t step = 0; step < sketch.steps; ++step) {
    Rows tasks;
    for (Rows& inputs : answers) {
      tasks.push_back(sketch.add(0, sketch.about(WorkUs), sketch.bytes, std::exchange(inputs, {})));
    }
    for (std::size_t chain = 0; chain < tasks.size(); ++chain) {
      std::set<Rank> asked;
      while (asked.size() < (chain % 5 < 3 && sketch.ranks > 2 ? 2 : 1)) {
        asked.insert(1 + popularity.draw(sketch.dice));
      }
      for (const Rank rank : asked) {
        answers[chain].push_back(sketch.add(rank, 1, sketch.bytes, {tasks[chain]}));
      }
    }
  }
}

/// Rank 0 runs a stencil of 60 columns for each core, with tasks and records of very uneven sizes.
/// Every third column asks another rank, and needs the answer two steps later. A few tiles of
/// 8 MiB go out and back too.
void draw_loom(Sketch& sketch) {
  const common::Zipf popularity(sketch.ranks - 1);
  const std::size_t columns = std::size_t{60} * sketch.cores;
  Rows above(columns, Sketch::none);
  std::array<Rows, 2> answers{above, above};
  for (std::uint32_t step = 0; step < sketch.steps; ++step) {
    Rows& due = answers[step % 2];
    Rows tasks;
    const std::size_t tiled = sketch.dice.between(0, columns / 3 - 1) * 3;
    const auto bytes_in = [&](std::size_t column) {
      return column == tiled ? 8 << 20 : std::max<std::uint64_t>(sketch.bytes >> column % 7, 1);
    };
    for (std::size_t column = 0; column < columns; ++column) {
      tasks.push_back(sketch.add(0, sketch.dice.log_uniform(20, 640, 5), bytes_in(column),
                                 {above[column], above[(column + 1) % columns], due[column]}));
    }
    for (std::size_t column = 0; column < columns; column += 3) {
      const Rank asked = 1 + popularity.draw(sketch.dice);
      due[column] = sketch.add(asked, 1, bytes_in(column), {tasks[column]});
    }
    above = std::move(tasks);
  }
}

/// Rank 0 has three searches for each core. In each an answer from another rank sets off up to 128
/// short tasks, and the next question needs them all.
void draw_bursts(Sketch& sketch) {
  const common::Zipf popularity(sketch.ranks - 1);
  Rows answers(std::size_t{3} * sketch.cores, Sketch::none);
  for (std::uint32_t step = 0; step < sketch.steps; ++step) {
    for (Row& answer : answers) {
      Rows burst(sketch.dice.between(8, 128));
      for (Row& task : burst) task = sketch.add(0, sketch.about(60), 256, {answer});
      const Row question = sketch.add(0, 20, sketch.bytes, std::move(burst));
      answer = sketch.add(1 + popularity.draw(sketch.dice), 1, sketch.bytes, {question});
    }
  }
}

/// Rank 0's workers make 20,000 blocks as fast as they can, and a neighbour answers each. They then
/// compute for 30 ms.
void draw_volleys(Sketch& sketch) {
  const common::Zipf popularity(sketch.ranks - 1);
  Rows answers;
  for (std::uint32_t step = 0; step < sketch.steps; ++step) {
    const Row heard = sketch.add(0, brief_us, 0, std::exchange(answers, {}));
    Rows lull(sketch.cores);
    for (Row& task : lull) task = sketch.add(0, 30'000, 0, {heard});
    const Row start = sketch.add(0, brief_us, 0, std::move(lull));
    Rows blocks(20'000);
    for (Row& block : blocks) block = sketch.add(0, brief_us, sketch.bytes, {start});
    for (const Row block : blocks)
      answers.push_back(sketch.add(1 + popularity.draw(sketch.dice), 1, 256, {block}));
  }
  sketch.add(0, brief_us, 0, std::move(answers));
}

/// A record goes from rank to rank through tasks of 200 us, while all workers but one run tasks of
/// 20 ms. In every other step, one of those makes a tile that the next rank needs three steps
/// later.
void draw_chain_beside_tiles(Sketch& sketch) {
  const std::size_t lanes = std::max(sketch.cores, 2U) - 1;
  Rows latest(sketch.ranks * lanes, Sketch::none);
  std::vector<Rows> arriving(sketch.steps + 3, Rows(sketch.ranks, Sketch::none));
  Row record = Sketch::none;
  for (std::uint64_t step = 0; step < sketch.steps; ++step) {
    for (std::size_t index = 0; index < latest.size(); ++index) {
      const std::size_t rank = index / lanes;
      const bool has_turn = index % lanes == step % lanes;
      const bool makes_tile = has_turn && step % 2 == 0;
      latest[index] = sketch.add(rank, sketch.about(20'000), makes_tile ? sketch.bytes : 0,
                                 {latest[index], has_turn ? arriving[step][rank] : Sketch::none});
      if (makes_tile) arriving[step + 3][(rank + 1) % sketch.ranks] = latest[index];
    }
    for (std::uint64_t hop = 100 * step; hop < 100 * (step + 1); ++hop)
      record = sketch.add(hop, sketch.about(200), 4096, {record});
  }
}

struct Pattern {
  std::string_view name;
  void (*draw)(Sketch&);
  std::uint64_t bytes;
  std::uint32_t steps;
};

constexpr std::array patterns{
    Pattern{"record-chain", draw_chain, 4096, 10'000},
    Pattern{"block-chain", draw_chain, 200'000, 2'000},
    Pattern{"open-chain", draw_open_chain, 200'000, 2'000},
    Pattern{"all-pairs", draw_all_pairs, 300'000, 150},
    Pattern{"transpose", draw_transpose, 2 << 20, 1},
    Pattern{"ranked-fan-out", draw_ranked_fan_out, 96 << 20, 1},
    Pattern{"popular-tiles", draw_popular_tiles, 256 << 20, 24},
    Pattern{"star", draw_star<150>, 4096, 100},
    Pattern{"star-50us", draw_star<50>, 4096, 200},
    Pattern{"loom", draw_loom, 16 << 10, 120},
    Pattern{"bursts", draw_bursts, 2048, 60},
    Pattern{"volleys", draw_volleys, 4096, 10},
    Pattern{"chain-beside-tiles", draw_chain_beside_tiles, 32 << 20, 40},
    Pattern{"incast", draw_incast, 256 << 10, 20'000},
    Pattern{"busy-sink", draw_busy_sink, 256 << 10, 35'000},
    Pattern{"halo", draw_halo, 128 << 10, 400},
    Pattern{"sweep", draw_sweep, 32 << 10, 24},
    Pattern{"multigrid", draw_multigrid, 256 << 10, 100},
    Pattern{"cg", draw_conjugate_gradients, 12 << 10, 500},
    Pattern{"tiled-cholesky", draw_tiled_cholesky, 512 << 10, 40},
    Pattern{"multifrontal", draw_multifrontal, 1 << 20, 6},
};

}  // namespace

std::vector<std::string_view> pattern_names() {
  std::vector<std::string_view> names(patterns.size());
  std::ranges::transform(patterns, names.begin(), &Pattern::name);
  return names;
}

Graph generate(const PatternRecipe& recipe) {
  const auto* const pattern = std::ranges::find(patterns, recipe.name, &Pattern::name);
  if (pattern == patterns.end()) {
    throw std::invalid_argument(fmt::format("there is no pattern \"{}\"", recipe.name));
  }
  if (recipe.ranks < 2 || recipe.cores == 0) {
    throw std::invalid_argument(recipe.name + " needs at least two ranks, with a core each");
  }
  Sketch sketch(recipe);
  if (sketch.bytes == 0) sketch.bytes = pattern->bytes;
  if (sketch.steps == 0) sketch.steps = pattern->steps;
  pattern->draw(sketch);
  return std::move(sketch.graph);
}

}  // namespace landfall::replay
