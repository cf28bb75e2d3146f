#pragma once

#include <oneapi/tbb/task_arena.h>

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "landfall/collectives.hpp"
#include "survey.hpp"

namespace tomography {

/// All that conjugate gradients carry from one iteration to the next. Every rank holds the same.
struct State {
  std::uint64_t iteration = 0;
  std::array<double, cells> slowness_change{};  ///< From the starting model, in s/km.
  std::array<double, cells> residual{};
  std::array<double, cells> direction{};
};

/// Minimises |A m - d|² + λ |∇m|² by conjugate gradients on the normal equations. A holds the rays'
/// lengths in each cell and d their delays; each rank has the rows of its own rays.
///
/// All ranks call `start` and `iterate` together. Both throw `landfall::Exception` if one fails.
class Solver {
 public:
  Solver(tbb::task_arena& arena, std::vector<Ray> rays);

  State start(landfall::Collectives& ranks) const;
  void iterate(landfall::Collectives& ranks, State& state) const;

 private:
  struct Crossing {
    std::size_t ray;
    double length_km;
  };

  /// A x for this rank's rays.
  [[nodiscard]] std::vector<double> project(std::span<const double> slowness) const;
  /// Aᵀ y, summed over all ranks.
  Field back_project(landfall::Collectives& ranks, std::span<const double> times) const;

  tbb::task_arena& arena_;
  std::vector<Ray> rays_;
  std::vector<std::vector<Crossing>> crossings_{cells};  // The transpose of `rays_`.
};

bool converged(const State& state);
Field velocity_of(const State& state);

}  // namespace tomography
