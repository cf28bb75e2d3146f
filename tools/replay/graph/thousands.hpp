#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "bootstrap/hosts/csv.hpp"
#include "replay/graph/columns.hpp"

namespace landfall::replay {

/// Finds a comma outside quotes that may group thousands, as in 64,500. It would move what follows
/// it into the next column. Most rows can be judged only by the rest of their file.
///
/// Both functions throw std::invalid_argument, naming the line.
class ThousandsCheck {
 public:
  ThousandsCheck(const columns::Layout& layout, std::size_t header_width)
      : layout_(layout), header_width_(header_width) {}

  /// Call it for each task's row.
  void check(const bootstrap::CsvReader& row);
  void finish();

 private:
  void check_wide_row(const bootstrap::CsvReader& row);
  [[nodiscard]] bool has_only_notes_to_spare(const bootstrap::CsvReader& row) const;
  void check_valid_row(const bootstrap::CsvReader& row);
  [[nodiscard]] bool is_a_task_if_joined(const bootstrap::CsvReader& row, std::size_t left) const;

  columns::Layout layout_;
  std::size_t header_width_;
  std::size_t least_width_ = SIZE_MAX;
  bool pads_with_zeros_ = false;
  /// Of the rows wider than the header: the first of each width that may group thousands, and the
  /// widths of those that cannot.
  std::map<std::size_t, std::uint64_t> wide_lines_;
  std::set<std::size_t> plain_widths_;
  /// Of the other rows, the first that would be a short one if a comma in it grouped thousands.
  /// The second is for a comma in a rank, which takes a job of over 1,000.
  std::optional<std::uint64_t> valid_line_;
  std::optional<std::uint64_t> line_with_high_rank_;
  bool has_hundreds_of_ranks_ = false;
  bool has_plain_thousands_ = false;
};

}  // namespace landfall::replay
