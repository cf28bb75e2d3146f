#include "survey.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

namespace tomography {
namespace {

constexpr double pick_error_s = 0.0003;

/// In cells, from the top left corner.
struct Point {
  double x;
  double z;
};

Point between(Point from, Point to, double fraction) {
  return {std::lerp(from.x, to.x, fraction), std::lerp(from.z, to.z, fraction)};
}

double background_at(Point point) { return 2.6 + 0.8 * point.z / rows; }

double velocity_at(Point point) {
  const auto inside = [](double radius) { return 1 / (1 + std::exp(8 * (radius - 1))); };
  const auto [x, z] = point;
  const double lens = inside(std::hypot((x - 22) / 12, (z - 14) / 5.5));
  const double body = inside(std::hypot(x - 53, z - 16) / 7);
  const double layer = inside(std::abs(z - 29 - 0.16 * x) / 2.5);
  return background_at(point) - 0.6 * lens + 0.7 * body + 0.5 * layer;
}

Field sample(double (*function)(Point)) {
  Field field;
  for (std::size_t row = 0; row < rows; ++row) {
    for (std::size_t column = 0; column < columns; ++column) {
      field.push_back(
          function({static_cast<double>(column) + 0.5, static_cast<double>(row) + 0.5}));
    }
  }
  return field;
}

struct Station {
  int side;
  Point point;
};

std::vector<Station> stations() {
  std::vector<Station> all;
  for (std::size_t x = 1; x < columns; x += 2) {
    all.push_back({0, {static_cast<double>(x), 0}});
    all.push_back({1, {static_cast<double>(x) - 0.5, rows}});
  }
  for (std::size_t z = 1; z < rows; z += 2) {
    all.push_back({2, {0, static_cast<double>(z)}});
    all.push_back({3, {columns, static_cast<double>(z) - 0.5}});
  }
  return all;
}

/// The fractions of the way at which the ray crosses a grid line, with both ends, in order.
std::vector<double> crossings(Point from, Point to) {
  std::vector<double> fractions{0, 1};
  for (const auto& [start, end] : {std::pair(from.x, to.x), std::pair(from.z, to.z)}) {
    for (int line = static_cast<int>(std::min(start, end)) + 1; line < std::max(start, end);
         ++line) {
      fractions.push_back((line - start) / (end - start));
    }
  }
  std::ranges::sort(fractions);
  return fractions;
}

/// The time comes from the continuous model, so the grid that is solved for cannot fit it exactly.
Ray trace(Point from, Point to, unsigned seed) {
  std::mt19937 random(seed);
  Ray ray{{}, std::normal_distribution(0.0, pick_error_s)(random)};
  const double length_km = cell_km * std::hypot(to.x - from.x, to.z - from.z);
  const std::vector<double> fractions = crossings(from, to);
  for (std::size_t i = 1; i < fractions.size(); ++i) {
    const double part_km = length_km * (fractions[i] - fractions[i - 1]);
    if (part_km < 1e-9) continue;
    const Point middle = between(from, to, std::midpoint(fractions[i - 1], fractions[i]));
    ray.segments.push_back(
        {static_cast<std::size_t>(middle.z) * columns + static_cast<std::size_t>(middle.x),
         part_km});
    ray.time_s += part_km / velocity_at(middle);
  }
  return ray;
}

}  // namespace

Field starting_velocity() { return sample(background_at); }
Field true_velocity() { return sample(velocity_at); }

std::vector<Ray> record_rays(landfall::Rank rank, landfall::Rank size) {
  const std::vector<Station> all = stations();
  std::vector<Ray> rays;
  for (std::size_t shot = rank; shot < all.size(); shot += size) {
    for (std::size_t receiver = shot + 1; receiver < all.size(); ++receiver) {
      if (all[shot].side == all[receiver].side) continue;
      rays.push_back(trace(all[shot].point, all[receiver].point, shot * all.size() + receiver));
    }
  }
  return rays;
}

}  // namespace tomography
