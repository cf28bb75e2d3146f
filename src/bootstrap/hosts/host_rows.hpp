// The two grammars of a hosts file. Each gives rows of cells, whose values are not yet checked.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bootstrap/hosts/csv.hpp"

namespace landfall::bootstrap {

enum class Column : std::uint8_t { host, port, slots, rank, max_slots, ssh_port, rack, other };
using Cells = std::vector<std::string_view>;
using Row = std::array<std::string_view, static_cast<std::size_t>(Column::other) + 1>;

inline std::string_view& cell_of(Row& row, Column column) {
  return row[static_cast<std::size_t>(column)];
}

std::string lower(std::string_view text);
/// Whether it has only digits and points.
bool is_number(std::string_view word);
inline bool has_digit(std::string_view text) {
  return text.find_first_of("0123456789") != std::string_view::npos;
}
Column column_named(std::string_view name);
/// Where a comment starts, or `npos`.
std::size_t find_comment(std::string_view text);

/// The words of a line, without its comment.
Cells split_words(std::string_view line);
/// Joins the names of a Slurm node list, which its commas have split. In a file of several lines,
/// "n1,rack1" may as well be two columns, so there it takes a range to make a list.
Cells join_node_list(Cells words, bool is_only_line);
/// Reads HOST[:PORT] [slots=N], and other launchers' lines. Throws `Exception`.
Row read_plain_row(const Cells& words);

/// A row that names the columns, as in a spreadsheet.
class Header {
 public:
  /// "Desk #,host" is a header, but in "n1 # gpu, host" the last word is no column's name.
  enum class Hash : std::uint8_t { starts_comment, is_text };

  /// Nothing if the text is not a table.
  static std::optional<Header> find(std::string_view text, Hash hash);

  /// Whether the current row could be a header. A title such as "Hosts" could.
  static bool could_be(const CsvReader& csv) {
    return parse(csv, Hash::starts_comment).has_value();
  }

  /// Nothing for a comment. Throws `Exception`.
  [[nodiscard]] std::optional<Row> read_row(const CsvReader& csv) const;
  /// A cell that is read and holds something like ### or #SPILL!, which would pass for a comment.
  [[nodiscard]] std::optional<std::string_view> spreadsheet_error(const CsvReader& csv) const;

  [[nodiscard]] bool has(Column column) const { return std::ranges::count(columns_, column) > 0; }
  [[nodiscard]] char separator() const { return separator_; }
  [[nodiscard]] std::uint64_t line() const { return line_; }
  [[nodiscard]] std::size_t width() const { return columns_.size(); }

 private:
  static std::optional<Header> parse(const CsvReader& csv, Hash hash);

  [[nodiscard]] bool is_title_of(const Header& other) const;
  [[nodiscard]] Cells cells_of(const CsvReader& csv) const;
  [[nodiscard]] std::size_t known_columns() const;

  char separator_ = 0;
  bool has_words_ = false;  ///< Spaces part its cells.
  std::uint64_t line_ = 0;
  std::vector<Column> columns_;
  /// In `columns_` it is `other`: any text names a rack, so it tells nothing about the table.
  std::optional<std::size_t> rack_column_;
  std::vector<std::string> names_;
};

}  // namespace landfall::bootstrap
