#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace lsqr {

/// A strip of crust, cut into cells, with earthquakes inside it and stations on top. Cells and
/// rays are both numbered along the strip, and each rank owns an equal run of both.
struct Survey {
  std::uint32_t length = 1024;  ///< In cells, as are the next three.
  std::uint32_t width = 64;
  std::uint32_t depth = 16;
  std::uint32_t reach = 64;  ///< The farthest that a station is from its earthquake, lengthwise.
  std::uint32_t rays = 1 << 20;

  [[nodiscard]] std::uint32_t cells() const { return length * width * depth; }
  /// The model that the inversion should find: a checkerboard.
  [[nodiscard]] double true_slowness(std::uint32_t cell) const;
};

/// The first of `total` items that `rank` owns.
constexpr std::uint32_t first_of(unsigned rank, unsigned ranks, std::uint32_t total) {
  return static_cast<std::uint32_t>(std::uint64_t{total} * rank / ranks);
}

/// One rank's rows of a sparse matrix, in compressed sparse row form.
struct Rows {
  struct Entry {
    std::uint32_t column;
    float value;
  };

  std::uint32_t first_row = 0;
  std::uint32_t columns = 0;
  std::vector<std::size_t> starts{0};
  std::vector<Entry> entries{};

  [[nodiscard]] std::uint32_t count() const { return starts.size() - 1; }
  [[nodiscard]] std::span<const Entry> entries_of(std::uint32_t first, std::uint32_t end) const {
    return std::span(entries).subspan(starts[first], starts[end] - starts[first]);
  }
};

/// The ray-path matrix A holds the length of each ray in each cell.
struct RayPaths {
  Rows by_ray;   ///< Of A.
  Rows by_cell;  ///< Of its transpose.
};

RayPaths trace_rays(const Survey& survey, unsigned rank, unsigned ranks);

}  // namespace lsqr
