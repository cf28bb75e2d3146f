#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace landfall::replay {

/// Drops a byte-order mark, and converts UTF-16 that starts with one.
std::string to_utf8(std::string bytes);

/// Splits text into rows of fields, without copying it. Lines may end in LF, CRLF or CR. Hosts
/// files have a different grammar, with [ranges] and trailing comments, and their own reader.
class CsvReader {
 public:
  CsvReader(std::string_view text, char separator) : text_(text), separator_(separator) {}

  /// Moves to the next row that is neither blank nor a # comment. False at the end of the text.
  bool next();

  /// Without surrounding spaces and quotes, and without the empty ones at the row's end.
  [[nodiscard]] const std::vector<std::string_view>& fields() const { return fields_; }
  /// How many fields the row has, counting empty ones.
  [[nodiscard]] std::size_t width() const { return width_; }
  /// Where the row starts, from 1.
  [[nodiscard]] std::uint64_t line() const { return line_; }
  [[nodiscard]] char separator() const { return separator_; }

 private:
  void read_row();
  std::string_view read_field(bool may_be_quoted);
  void skip_quoted();

  std::string_view text_;
  char separator_;
  std::size_t at_ = 0;
  std::uint64_t line_ = 0;
  std::uint64_t next_line_ = 1;
  std::size_t width_ = 0;
  std::vector<std::string_view> fields_;
};

}  // namespace landfall::replay
