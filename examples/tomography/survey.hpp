#pragma once

#include <cstddef>
#include <vector>

#include "landfall/types.hpp"

namespace tomography {

/// The section is a grid of square cells, row by row from the surface down.
inline constexpr std::size_t columns = 72;
inline constexpr std::size_t rows = 48;
inline constexpr std::size_t cells = columns * rows;
inline constexpr double cell_km = 0.025;

/// One value for each cell.
using Field = std::vector<double>;

/// What is assumed before the survey: rock that gets faster with depth. In km/s.
Field starting_velocity();
/// What the survey should find: the same, with a slow lens, a fast body and a dipping fast layer.
Field true_velocity();

struct Segment {
  std::size_t cell;
  double length_km;
};

/// A straight path between two stations: one row of the sparse system.
struct Ray {
  std::vector<Segment> segments;
  double time_s;  ///< As picked, with noise.
};

/// This rank's share of the rays between stations on the surface, in two wells and in a tunnel.
std::vector<Ray> record_rays(landfall::Rank rank, landfall::Rank size);

}  // namespace tomography
