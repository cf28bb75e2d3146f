#include "replay/graph/solvers.hpp"

#include <cmath>

namespace landfall::replay {
namespace {

/// Patches in rows and columns, as near to a square as their number allows. Each rank owns a run.
class Grid {
 public:
  Grid(const Sketch& sketch, unsigned patches_per_core)
      : each_(std::size_t{sketch.cores} * patches_per_core),
        size_(each_ * sketch.ranks),
        width_(static_cast<std::size_t>(std::sqrt(size_))) {
    while (size_ % width_ != 0) --width_;
  }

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

}  // namespace landfall::replay
