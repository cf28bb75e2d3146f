#include "replay/graph/thousands.hpp"

#include <algorithm>
#include <stdexcept>
#include <string>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "bootstrap/hosts/number.hpp"

namespace landfall::replay {
namespace {

using bootstrap::CsvReader;
using namespace columns;

bool is_padded(std::string_view number) {
  return number.size() > 1 && number[0] == '0' && absl::ascii_isdigit(number[1]);
}

/// Whether it starts with so many digits, of which the first is no zero.
bool has_digits(std::string_view number, std::size_t count) {
  return number.size() >= count && number[0] != '0' &&
         std::ranges::all_of(number.substr(0, count), absl::ascii_isdigit);
}

bool are_one_number(std::string_view left, std::string_view right) {
  return left.size() <= 3 && !left.starts_with('0') &&
         right.substr(0, right.find('.')).size() == 3 &&
         bootstrap::is_whole_number(fmt::format("{},{}", left, right), ',');
}

[[noreturn]] void refuse(std::uint64_t line, std::string_view remedy) {
  throw std::invalid_argument(fmt::format(
      "line {}: a comma here may group thousands, as in 64,000. Write numbers in plain digits, and "
      "give {}",
      line, remedy));
}

constexpr std::string_view no_more_fields = "the row no more fields than the header";

}  // namespace

void ThousandsCheck::check(const CsvReader& row) {
  if (row.separator() != ',') return;
  // Some files pad their tasks' numbers with zeros.
  pads_with_zeros_ = pads_with_zeros_ || is_padded(row.field(layout_[task_id]));
  const std::size_t at = layout_[inputs];
  if (is_padded(row.field(at)) && !pads_with_zeros_ && at > 0 &&
      are_one_number(row.field(at - 1), row.field(at))) {
    refuse(row.line(), no_more_fields);
  }
  least_width_ = std::min(least_width_, row.width());
  if (row.width() > header_width_) check_wide_row(row);
  if (!has_plain_thousands_) check_valid_row(row);
}

void ThousandsCheck::check_wide_row(const CsvReader& row) {
  const auto pair = std::ranges::adjacent_find(row.fields(), are_one_number);
  // With one field fewer, the row must still have all its numbers.
  const std::size_t last =
      std::max({layout_[task_id], layout_[rank], layout_[work_us], layout_[bytes]});
  if (pair == row.fields().end() || row.fields().size() < last + 2 ||
      has_only_notes_to_spare(row)) {
    plain_widths_.insert(row.width());
  } else {
    wide_lines_.emplace(row.width(), row.line());
  }
}

/// Commas within numbers would have pushed the last value, or its end, into one of these fields.
bool ThousandsCheck::has_only_notes_to_spare(const CsvReader& row) const {
  const std::size_t first = std::ranges::max(layout_) + 1;
  for (std::size_t i = first; i < first + row.width() - header_width_; ++i) {
    if (row.field(i).empty() || !absl::ascii_isalpha(row.field(i).front())) return false;
  }
  return true;
}

void ThousandsCheck::check_valid_row(const CsvReader& row) {
  has_plain_thousands_ =
      std::ranges::any_of(layout_, [&](std::size_t at) { return has_digits(row.field(at), 4); });
  has_hundreds_of_ranks_ = has_hundreds_of_ranks_ || has_digits(row.field(layout_[rank]), 3);
  const std::size_t last = std::ranges::max(layout_);
  for (std::size_t left = 0; !valid_line_ && left <= last && left + 1 < row.fields().size();
       ++left) {
    auto& line = left == layout_[rank] ? line_with_high_rank_ : valid_line_;
    if (!line && is_a_task_if_joined(row, left)) line = row.line();
  }
}

/// Whether that field and the next could be one number, in a row that is a task all the same.
bool ThousandsCheck::is_a_task_if_joined(const CsvReader& row, std::size_t left) const {
  const std::string_view start = row.field(left);
  const std::string_view end = row.field(left + 1);
  // A number has no quote or space beside its comma.
  if (start.end() + 1 != end.begin() || !are_one_number(start, end)) return false;
  const auto field = [&](Column column) {
    return row.field(layout_[column] + (layout_[column] > left ? 1 : 0));
  };
  const auto is_number = [&](Column column) {
    return bootstrap::is_whole_number(field(column), ',');
  };
  return std::ranges::all_of(number_columns, is_number) &&
         (field(inputs).empty() || absl::ascii_isdigit(field(inputs).front()));
}

void ThousandsCheck::finish() {
  // Some files end every row but the header with a separator.
  if (plain_widths_.contains(least_width_)) wide_lines_.erase(least_width_);
  std::uint64_t first = UINT64_MAX;
  for (const auto& [width, line] : wide_lines_) first = std::min(first, line);
  if (!wide_lines_.empty()) refuse(first, no_more_fields);

  // An author who writes every field, or who writes 4096, means each comma to part two fields.
  if (least_width_ >= header_width_ || has_plain_thousands_) return;
  if (const auto line = valid_line_ || !has_hundreds_of_ranks_ ? valid_line_ : line_with_high_rank_)
    refuse(*line,
           "every row as many fields as the header, so that a task with no inputs ends in a comma");
}

}  // namespace landfall::replay
