#include "picture.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <string_view>

namespace tomography {
namespace {

constexpr double slowest_km_s = 2.1;
constexpr double fastest_km_s = 3.9;
constexpr std::size_t shades = 36;
constexpr std::size_t cell_px = 5;
constexpr std::size_t top_px = 34;
constexpr std::size_t bottom_px = top_px + rows * cell_px;

std::size_t shade_of(double velocity) {
  const double fraction = (velocity - slowest_km_s) / (fastest_km_s - slowest_km_s);
  return static_cast<std::size_t>(std::clamp(fraction * shades, 0.0, shades - 1.0));
}

/// Red for slow and blue for fast, as seismologists draw it.
std::string colour_of(std::size_t shade) {
  constexpr std::array<std::array<double, 3>, 5> stops{
      {{140, 20, 30}, {235, 125, 75}, {250, 245, 220}, {105, 170, 210}, {25, 50, 120}}};
  const double position = (static_cast<double>(shade) + 0.5) / shades * (stops.size() - 1);
  const auto stop = static_cast<std::size_t>(position);
  std::string colour = "#";
  for (std::size_t part = 0; part < 3; ++part) {
    const double fraction = position - std::floor(position);
    colour += fmt::format(
        "{:02x}", std::lround(std::lerp(stops[stop][part], stops[stop + 1][part], fraction)));
  }
  return colour;
}

std::string text(std::size_t x_px, std::size_t y_px, std::string_view anchor,
                 std::string_view words) {
  return fmt::format("<text x='{}' y='{}' text-anchor='{}'>{}</text>\n", x_px, y_px, anchor, words);
}

/// One path for each shade, and one stroke for each run of cells, keeps the file small.
std::string section(const Field& velocity, std::size_t left_px, std::string_view title) {
  std::array<std::string, shades> paths;
  for (std::size_t first = 0, end = 0; first < cells; first = end) {
    const std::size_t shade = shade_of(velocity[first]);
    for (++end; end % columns != 0 && shade_of(velocity[end]) == shade;) ++end;
    paths[shade] += fmt::format("M{} {}.5h{}", first % columns, first / columns, end - first);
  }
  std::string svg =
      fmt::format("<g transform='translate({} {}) scale({})'>\n", left_px, top_px, cell_px);
  for (std::size_t shade = 0; shade < shades; ++shade) {
    if (paths[shade].empty()) continue;
    svg += fmt::format("<path stroke='{}' d='{}'/>\n", colour_of(shade), paths[shade]);
  }
  const std::size_t right_px = left_px + columns * cell_px;
  return svg + "</g>\n" + text((left_px + right_px) / 2, top_px - 12, "middle", title) +
         text(left_px, bottom_px + 18, "start", "0") +
         text(right_px, bottom_px + 18, "end", fmt::format("{:.1f} km", columns * cell_km));
}

std::string colour_bar(std::size_t left_px) {
  constexpr std::size_t step_px = 6;
  std::string svg = text(left_px, top_px - 12, "start", "km/s");
  for (std::size_t shade = 0; shade < shades; ++shade) {
    svg += fmt::format("<rect x='{}' y='{}' width='14' height='{}' fill='{}'/>\n", left_px,
                       top_px + 12 + shade * step_px, step_px, colour_of(shade));
  }
  for (std::size_t shade = 0; shade <= shades; shade += shades / 6) {
    const double velocity =
        std::lerp(slowest_km_s, fastest_km_s, static_cast<double>(shade) / shades);
    svg +=
        text(left_px + 20, top_px + 17 + shade * step_px, "start", fmt::format("{:.1f}", velocity));
  }
  return svg;
}

}  // namespace

std::string draw(const Field& truth, const Field& recovered) {
  return "<svg xmlns='http://www.w3.org/2000/svg' width='880' height='304' viewBox='0 0 880 304' "
         "font-family='sans-serif' font-size='14' shape-rendering='crispEdges'>\n"
         "<rect width='880' height='304' fill='white'/>\n" +
         text(56, top_px + 10, "end", "0") +
         text(56, bottom_px, "end", fmt::format("{:.1f} km", rows * cell_km)) +
         section(truth, 62, "True model") + section(recovered, 442, "Recovered from travel times") +
         colour_bar(822) + "</svg>\n";
}

}  // namespace tomography
