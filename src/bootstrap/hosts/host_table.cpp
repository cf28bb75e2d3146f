// Hosts files with a header, as spreadsheets save them.

#include <absl/strings/ascii.h>

#include <algorithm>

#include "bootstrap/failure.hpp"
#include "bootstrap/hosts/host_rows.hpp"
#include "bootstrap/hosts/racks.hpp"
#include "bootstrap/text.hpp"

namespace landfall::bootstrap {
namespace {

std::string_view value_of(std::string_view cell) {
  return trim(cell.substr(0, find_comment(cell)), " \t\n\"'");
}

bool is_hash_and_capitals(std::string_view cell) {
  return cell.size() > 1 && cell.starts_with('#') &&
         std::ranges::none_of(cell, [](char c) { return c == ' ' || absl::ascii_islower(c); });
}

[[noreturn]] void refuse_cells_after(std::string_view comment) {
  refuse("{} may start a comment, but more cells follow: remove it", quote(comment));
}

bool is_inside_range(std::string_view hosts) {
  return std::ranges::count(hosts, '[') > std::ranges::count(hosts, ']');
}

}  // namespace

std::optional<Header> Header::parse(const CsvReader& csv, Hash hash) {
  const bool has_comments = hash == Hash::starts_comment;
  if (has_comments ? csv.field(0).starts_with('#') : csv.is_plain_comment()) return std::nullopt;
  if (csv.field(0).find_first_of(",;|") == 0) return std::nullopt;  // It has another separator.
  Header header;
  header.separator_ = csv.separator();
  header.line_ = csv.line();
  // The separators of "host slots # a, b" are in its comment.
  const std::string_view before_comment =
      csv.row().substr(0, has_comments ? find_comment(csv.row()) : std::string_view::npos);
  header.has_words_ = before_comment.find_first_of(",;|\t") == std::string_view::npos;
  if (!header.has_words_ && before_comment.find(csv.separator()) == std::string_view::npos)
    return std::nullopt;
  Cells names = header.has_words_ ? split_words(csv.row()) : csv.fields();
  if (!header.has_words_) names.resize(csv.width());
  for (const std::string_view name : names) {
    if (!header.rack_column_ && lower(value_of(name)) == "rack")
      header.rack_column_ = header.columns_.size();
    header.columns_.push_back(column_named(value_of(name)));
    header.names_.push_back(lower(name));
  }
  const auto host = std::ranges::find(header.columns_, Column::host);
  if (host == header.columns_.end()) return std::nullopt;
  const auto has_comment = [](std::string_view name) {
    return find_comment(name) < name.size() - 1;
  };
  if (has_comments &&
      std::any_of(names.begin(), names.begin() + (host - header.columns_.begin()), has_comment)) {
    return std::nullopt;
  }
  // A sentence that happens to contain "hosts" is a title.
  if (header.has_words_ && header.known_columns() + (header.rack_column_ ? 1 : 0) < header.width())
    return std::nullopt;
  return header;
}

std::optional<Header> Header::find(std::string_view text, Hash hash) {
  std::optional<Header> best;
  for (const char separator : csv_separators) {
    for (CsvReader csv(text, separator); csv.next();) {
      const std::optional<Header> header = parse(csv, hash);
      if (header && (!best || best->is_title_of(*header))) best = header;
    }
  }
  return best;
}

/// A title such as "Hosts" looks like a header too, and so does a row such as "n1,host".
bool Header::is_title_of(const Header& other) const {
  if (other.line_ > line_ && has_digit(other.names_.front())) return false;
  if (other.known_columns() != known_columns()) return other.known_columns() > known_columns();
  const bool is_one_word = std::ranges::count(names_, "") + 1 == std::ssize(names_);
  return is_one_word && other.line_ > line_ && other.names_ != names_;
}

std::size_t Header::known_columns() const {
  return columns_.size() - std::ranges::count(columns_, Column::other);
}

Cells Header::cells_of(const CsvReader& csv) const {
  if (has_words_) return split_words(csv.row());
  Cells cells;
  for (const std::string_view field : csv.fields()) {
    // The commas of n[1,3] part no cells.
    const bool continues = !cells.empty() && cells.size() <= width() && !field.empty() &&
                           columns_[cells.size() - 1] == Column::host &&
                           is_inside_range(cells.back());
    if (continues) {
      cells.back() = {cells.back().begin(), field.end()};
    } else {
      cells.push_back(field);
    }
  }
  return cells;
}

std::optional<std::string_view> Header::spreadsheet_error(const CsvReader& csv) const {
  if (has_words_) return std::nullopt;
  const Cells cells = cells_of(csv);
  bool is_first = true;
  for (std::size_t i = 0; i < std::min(cells.size(), width()); ++i) {
    const std::string_view cell = cells[i];
    const bool is_read = columns_[i] != Column::other;
    // At the start of a line, ### is a rule and #N7 a host that is switched off.
    const bool stands_out =
        !is_first || (cells.size() > 1 && (cell.ends_with('!') || cell.ends_with('?')));
    if (is_read && stands_out && is_hash_and_capitals(cell)) return cell;
    if ((is_read || is_first) && find_comment(cell) != std::string_view::npos) break;
    is_first = is_first && cell.empty();
  }
  return std::nullopt;
}

std::optional<Row> Header::read_row(const CsvReader& csv) const {
  const Cells cells = cells_of(csv);
  if (cells.empty()) return std::nullopt;
  if (find_comment(cells.front()) == 0 && columns_.front() != Column::other) return std::nullopt;
  if (std::ranges::all_of(cells,
                          [&](auto cell) { return std::ranges::count(names_, lower(cell)); })) {
    refuse("this is a second header");
  }
  Row row;
  std::string_view comment;
  bool follows_hash = false;
  for (std::size_t i = 0; i < cells.size(); ++i) {
    const std::size_t hash = find_comment(cells[i]);
    const std::string_view value = value_of(cells[i]);
    if (i >= width() && !value.empty() && !follows_hash) refuse("{} is in no column", quote(value));
    follows_hash = follows_hash || hash != std::string_view::npos;
    if (i == rack_column_) {
      const std::size_t end = find_comment_on_rack(cells[i]);
      const std::string_view rack = trim(cells[i].substr(0, end), " \t\n\"'");
      if (!comment.empty() && !rack.empty()) refuse_cells_after(comment);
      if (comment.empty() && end != std::string_view::npos) comment = cells[i].substr(end);
      cell_of(row, Column::rack) = rack;
    }
    // In a column that is ignored, a # is text, as in "Desk #3".
    if (i >= width() || columns_[i] == Column::other) continue;
    if (!comment.empty()) {
      if (value.empty() || (columns_[i] != Column::host && !is_number(value))) continue;
      refuse_cells_after(comment);
    }
    if (hash != std::string_view::npos) comment = cells[i].substr(hash);
    if (std::string_view& cell = cell_of(row, columns_[i]); cell.empty()) cell = value;
  }
  const std::string_view host = cell_of(row, Column::host);
  if (says_total(host)) refuse("{} is not a host: remove the row", quote(host));
  return row;
}

}  // namespace landfall::bootstrap
