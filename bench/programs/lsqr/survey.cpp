#include "lsqr/survey.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/random.hpp"

namespace lsqr {
namespace {

struct Point {
  double x, y, z;
};

/// Calls `visit(cell, length)` along a straight ray, which depends on its number alone.
void trace(const Survey& survey, std::uint32_t ray, auto visit) {
  landfall::common::SplitMix random(landfall::common::mix(ray));
  const auto unit = [&] { return static_cast<double>(random.next() >> 11U) * 0x1p-53; };
  const Point from{(ray + 0.5) / survey.rays * survey.length, unit() * survey.width,
                   unit() * survey.depth};
  double offset = (2 * unit() - 1) * survey.reach;
  if (from.x + offset < 0 || from.x + offset >= survey.length) offset = -offset;
  const Point path{offset, unit() * survey.width - from.y, -from.z};

  // The longest axis advances one cell a step, so no cell is met twice.
  const auto steps =
      static_cast<unsigned>(std::max({1.0, std::abs(path.x), std::abs(path.y), std::abs(path.z)}));
  const auto length = static_cast<float>(std::hypot(path.x, path.y, path.z) / steps);
  for (unsigned step = 0; step < steps; ++step) {
    const double share = (step + 0.5) / steps;
    const auto x = static_cast<std::uint32_t>(from.x + share * path.x);
    const auto y = static_cast<std::uint32_t>(from.y + share * path.y);
    const auto z = static_cast<std::uint32_t>(from.z + share * path.z);
    visit((x * survey.width + y) * survey.depth + z, length);
  }
}

Rows rows_by_ray(const Survey& survey, std::uint32_t first, std::uint32_t end) {
  Rows rows{.first_row = first, .columns = survey.cells()};
  for (std::uint32_t ray = first; ray < end; ++ray) {
    trace(survey, ray, [&](std::uint32_t cell, float length) {
      rows.entries.push_back({cell, length});
    });
    rows.starts.push_back(rows.entries.size());
  }
  return rows;
}

Rows rows_by_cell(const Survey& survey, std::uint32_t first, std::uint32_t end) {
  const auto ray_beside = [&](std::uint32_t cell, double offset) {
    const double share = 1.0 * cell / survey.cells() + offset / survey.length;
    return static_cast<std::uint32_t>(std::clamp(share, 0.0, 1.0) * survey.rays);
  };
  const auto for_each_entry = [&](auto visit) {
    const std::uint32_t end_ray = ray_beside(end, survey.reach + 2.0);
    for (std::uint32_t ray = ray_beside(first, -2.0 - survey.reach); ray < end_ray; ++ray) {
      trace(survey, ray, [&](std::uint32_t cell, float length) {
        if (cell >= first && cell < end) visit(cell - first, Rows::Entry{ray, length});
      });
    }
  };

  Rows rows{.first_row = first, .columns = survey.rays};
  rows.starts.resize(end - first + 1);
  for_each_entry([&](std::uint32_t row, Rows::Entry) { ++rows.starts[row + 1]; });
  std::partial_sum(rows.starts.begin(), rows.starts.end(), rows.starts.begin());
  rows.entries.resize(rows.starts.back());
  std::vector<std::size_t> next = rows.starts;
  for_each_entry([&](std::uint32_t row, Rows::Entry entry) { rows.entries[next[row]++] = entry; });
  return rows;
}

}  // namespace

double Survey::true_slowness(std::uint32_t cell) const {
  constexpr std::uint32_t square = 4;
  const std::uint32_t parity =
      cell / depth / width / square + cell / depth % width / square + cell % depth / square;
  return parity % 2 == 0 ? 1 : -1;
}

RayPaths trace_rays(const Survey& survey, unsigned rank, unsigned ranks) {
  return {rows_by_ray(survey, first_of(rank, ranks, survey.rays),
                      first_of(rank + 1, ranks, survey.rays)),
          rows_by_cell(survey, first_of(rank, ranks, survey.cells()),
                       first_of(rank + 1, ranks, survey.cells()))};
}

}  // namespace lsqr
