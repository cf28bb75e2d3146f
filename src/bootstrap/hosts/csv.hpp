#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace landfall::bootstrap {

inline constexpr std::array csv_separators{',', ';', '\t', '|'};

/// Drops a byte-order mark, and converts UTF-16, or UTF-32 with a mark. Nothing if that is not
/// valid.
std::optional<std::string> to_utf8(std::string bytes);

/// Whether a cell is one of the labels that people and spreadsheets give to a row of totals.
bool says_total(std::string_view cell);

/// Splits the text of a hosts table or a graph into rows of fields, without copying it. Lines may
/// end in LF, CRLF or CR. What a comment is depends on the columns, so the caller decides.
class CsvReader {
 public:
  CsvReader(std::string_view text, char separator) : text_(text), separator_(separator) {}

  /// Moves to the next row that is not blank. False at the end of the text.
  bool next();

  /// Without surrounding spaces and quotes, and without the empty ones at the row's end.
  [[nodiscard]] const std::vector<std::string_view>& fields() const { return fields_; }
  /// Empty beyond the row's end.
  [[nodiscard]] std::string_view field(std::size_t index) const {
    return index < fields_.size() ? fields_[index] : "";
  }
  /// How many fields the row has, counting empty ones.
  [[nodiscard]] std::size_t width() const { return width_; }
  /// The row as it is written.
  [[nodiscard]] std::string_view row() const { return row_; }
  /// Whether it starts with a # outside quotes. Such a row ends with its line, whatever it holds.
  [[nodiscard]] bool starts_with_hash() const { return starts_with_hash_; }
  /// Whether it starts with "# " outside quotes, which is a comment whatever the columns are.
  [[nodiscard]] bool is_plain_comment() const {
    return starts_with_hash_ && field(0).starts_with("# ");
  }
  /// Where the row starts, from 1.
  [[nodiscard]] std::uint64_t line() const { return line_; }
  [[nodiscard]] char separator() const { return separator_; }

  /// Whether the row has quotes that are not closed, but only in fields after that one, and is a
  /// whole line. They have been read as ordinary characters.
  [[nodiscard]] bool has_stray_quotes_after(std::size_t index) const;
  /// Why the row's quotes cannot be trusted: one is not closed, or it is closed only by a stray one
  /// in a later row. `is_data` says whether a line inside quotes would be a valid row by itself.
  [[nodiscard]] std::optional<std::string> quote_problem(
      const std::function<bool(const CsvReader&)>& is_data) const;

 private:
  void read_row();
  std::string_view read_field();
  void skip_quoted();
  [[nodiscard]] bool ends_field(std::size_t at) const;

  std::string_view text_;
  char separator_;
  std::size_t at_ = 0;
  std::uint64_t line_ = 0;
  std::uint64_t next_line_ = 1;
  std::size_t width_ = 0;
  std::string_view row_;
  std::vector<std::string_view> fields_;
  bool starts_with_hash_ = false;
  std::optional<std::size_t> unclosed_field_;  ///< The first.
  std::size_t separators_in_long_fields_ = 0;  ///< In those of several lines.
};

}  // namespace landfall::bootstrap
