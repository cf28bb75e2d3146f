#include "replay/graph/solvers.hpp"

#include <array>
#include <cmath>

namespace landfall::replay {
namespace {

/// The width of the rectangle of `area` that is nearest to a square.
std::size_t widest_divisor(std::size_t area) {
  auto width = static_cast<std::size_t>(std::sqrt(area));
  while (area % width != 0) --width;
  return width;
}

/// Patches in rows and columns. Each rank owns a run.
class Grid {
 public:
  Grid(const Sketch& sketch, unsigned patches_per_core)
      : each_(std::size_t{sketch.cores} * patches_per_core),
        size_(each_ * sketch.ranks),
        width_(widest_divisor(size_)) {}

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::size_t width() const { return width_; }
  [[nodiscard]] std::size_t height() const { return size_ / width_; }
  [[nodiscard]] std::size_t owner(std::size_t patch) const { return patch / each_; }

  /// The entries of `rows` for a patch and its four neighbours on the torus.
  [[nodiscard]] Rows around(const Rows& rows, std::size_t patch) const {
    const auto at = [&](std::size_t offset) { return rows[(patch + offset) % size_]; };
    return {at(0), at(1), at(size_ - 1), at(width_), at(size_ - width_)};
  }

 private:
  std::size_t each_;
  std::size_t size_;
  std::size_t width_;
};

}  // namespace

void draw_halo(Sketch& sketch) {
  const Grid grid(sketch, 1);
  Rows rims(grid.size(), Sketch::none);
  Rows interiors = rims;
  for (std::uint32_t step = 0; step < sketch.steps; ++step) {
    const Rows before = rims;
    for (std::size_t patch = 0; patch < grid.size(); ++patch) {
      Rows inputs = grid.around(before, patch);
      inputs.push_back(interiors[patch]);
      rims[patch] = sketch.add(grid.owner(patch), sketch.about(600), sketch.bytes, inputs);
      interiors[patch] =
          sketch.add(grid.owner(patch), sketch.about(1'800), 64, {before[patch], interiors[patch]});
    }
  }
}

void draw_sweep(Sketch& sketch) {
  constexpr int planes = 48;
  const Grid grid(sketch, 2);
  Rows faces(grid.size(), Sketch::none);
  for (std::uint32_t octant = 0; octant < sketch.steps; ++octant) {
    // Counted from the corner where this sweep starts.
    const auto column = [&](std::size_t x, std::size_t y) {
      return (octant % 2 == 0 ? x : grid.width() - 1 - x) +
             (octant % 4 < 2 ? y : grid.height() - 1 - y) * grid.width();
    };
    for (int plane = 0; plane < planes; ++plane) {
      for (std::size_t turn = 0; turn < grid.size(); ++turn) {
        const std::size_t x = turn % grid.width();
        const std::size_t y = turn / grid.width();
        const std::size_t here = column(x, y);
        faces[here] = sketch.add(grid.owner(here), sketch.about(400), sketch.bytes,
                                 {faces[here], x > 0 ? faces[column(x - 1, y)] : Sketch::none,
                                  y > 0 ? faces[column(x, y - 1)] : Sketch::none});
      }
    }
  }
}

void draw_multigrid(Sketch& sketch) {
  constexpr unsigned levels = 5;
  const Grid grid(sketch, 1);
  Rows patches(grid.size(), Sketch::none);
  const auto smooth = [&](unsigned level, Row correction) {
    const Rows before = patches;
    for (std::size_t patch = 0; patch < grid.size(); ++patch) {
      Rows inputs = grid.around(before, patch);
      inputs.push_back(correction);
      patches[patch] = sketch.add(grid.owner(patch), sketch.about(20 + (3'000 >> 2 * level)),
                                  sketch.bytes >> 2 * level, inputs);
    }
  };
  for (std::uint32_t cycle = 0; cycle < sketch.steps; ++cycle) {
    for (unsigned level = 0; level < levels; ++level) smooth(level, Sketch::none);
    Row coarse = sketch.add(0, 200, 4096, patches);
    for (unsigned level = levels; level-- > 0;) smooth(level, std::exchange(coarse, Sketch::none));
  }
}

void draw_conjugate_gradients(Sketch& sketch) {
  const Grid grid(sketch, 1);
  std::vector<std::array<std::size_t, 6>> neighbours(grid.size());
  for (auto& some : neighbours) {
    for (std::size_t& patch : some) patch = sketch.dice.below(grid.size());
  }
  Rows vectors(grid.size(), Sketch::none);
  Rows parts(grid.size());
  const auto sum_of_parts = [&] {
    Rows by_rank;
    for (auto first = parts.begin(); first != parts.end(); first += sketch.cores) {
      by_rank.push_back(sketch.add(by_rank.size(), 2, 32, {first, first + sketch.cores}));
    }
    return sketch.add(0, 2, 32, by_rank);
  };
  const auto for_each_patch = [&](Rows& out, std::uint64_t us, std::uint64_t bytes, Row scalar) {
    for (std::size_t patch = 0; patch < grid.size(); ++patch) {
      out[patch] = sketch.add(grid.owner(patch), sketch.about(us), bytes, {parts[patch], scalar});
    }
  };
  for (std::uint32_t iteration = 0; iteration < sketch.steps; ++iteration) {
    for (std::size_t patch = 0; patch < grid.size(); ++patch) {
      Rows inputs{vectors[patch]};
      for (const std::size_t other : neighbours[patch]) inputs.push_back(vectors[other]);
      parts[patch] = sketch.add(grid.owner(patch), sketch.about(1'200), 32, inputs);
    }
    for_each_patch(parts, 200, 32, sum_of_parts());
    for_each_patch(vectors, 100, sketch.bytes, sum_of_parts());
  }
}

void draw_tiled_cholesky(Sketch& sketch) {
  constexpr std::uint64_t product_us = 3'000;
  const std::size_t side = sketch.steps;
  const std::size_t width = widest_divisor(sketch.ranks);
  std::vector<Rows> tiles(side);
  for (std::size_t row = 0; row < side; ++row) tiles[row].resize(row + 1, Sketch::none);
  const auto update = [&](std::size_t row, std::size_t column, std::uint64_t us, Row a, Row b) {
    Row& tile = tiles[row][column];
    tile = sketch.add(row * width + column % width, sketch.about(us), sketch.bytes, {tile, a, b});
  };
  for (std::size_t panel = 0; panel < side; ++panel) {
    update(panel, panel, product_us / 3, Sketch::none, Sketch::none);
    for (std::size_t row = panel + 1; row < side; ++row) {
      update(row, panel, product_us / 2, tiles[panel][panel], Sketch::none);
      for (std::size_t column = panel + 1; column <= row; ++column) {
        update(row, column, product_us, tiles[row][panel], tiles[column][panel]);
      }
    }
  }
}

void draw_multifrontal(Sketch& sketch) {
  constexpr unsigned levels = 10;
  constexpr std::size_t leaves = 1 << (levels - 1);
  Row root = Sketch::none;
  for (std::uint32_t factorisation = 0; factorisation < sketch.steps; ++factorisation) {
    std::vector<Rows> fronts(2 * leaves, {root});
    for (unsigned level = 0; level < levels; ++level) {
      const std::uint64_t bytes = sketch.bytes >> (levels - 1 - level);
      for (std::size_t front = 0; front < leaves >> level; ++front) {
        const auto rank_of_leaf = [&](std::size_t leaf) {
          return ((front << level) + leaf) * sketch.ranks / leaves;
        };
        Rows children = fronts[2 * front];
        children.insert(children.end(), fronts[2 * front + 1].begin(), fronts[2 * front + 1].end());
        root = sketch.add(rank_of_leaf(0), 50 + bytes / 2'000, bytes, children);
        fronts[front].clear();
        for (std::size_t leaf = 0; leaf < std::size_t{1} << level; leaf += 8) {
          const std::uint64_t work_us = sketch.about(std::uint64_t{800} << std::min(level, 3U));
          fronts[front].push_back(
              sketch.add(rank_of_leaf(leaf), work_us, std::min(bytes, sketch.bytes / 16), {root}));
        }
      }
    }
    root = sketch.add(0, 100, 4096, fronts[0]);
  }
}

}  // namespace landfall::replay
