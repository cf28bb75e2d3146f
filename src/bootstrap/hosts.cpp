#include "landfall/hosts.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <map>

#include "bootstrap/address.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/node_list.hpp"
#include "bootstrap/text.hpp"

namespace landfall {
namespace bootstrap {
namespace {

enum class Column : std::uint8_t { host, port, slots, rank, max_slots, ssh_port, other };
using Cells = std::vector<std::string_view>;
using Row = std::array<std::string_view, static_cast<std::size_t>(Column::other) + 1>;

std::string_view& cell_of(Row& row, Column column) { return row[static_cast<std::size_t>(column)]; }

std::string lower(std::string_view text) { return absl::AsciiStrToLower(std::string(text)); }

Column column_named(std::string_view name) {
  static const std::map<std::string_view, Column> columns{
      {"host", Column::host},      {"hosts", Column::host},     {"hostname", Column::host},
      {"host name", Column::host}, {"host_name", Column::host}, {"address", Column::host},
      {"port", Column::port},      {"slots", Column::slots},    {"rank", Column::rank}};
  const auto found = columns.find(lower(name));
  return found == columns.end() ? Column::other : found->second;
}

/// The NAME of a NAME=VALUE, as Open MPI reads it.
Column setting_named(std::string_view name) {
  const std::string key = lower(name);
  if (key == "max_slots" || key == "max-slots") return Column::max_slots;
  return key == "port" ? Column::ssh_port : column_named(key);
}

/// With \n for line ends. Host names are ASCII, so UTF-16 only adds zero bytes.
std::string plain_text(std::string_view bytes) {
  std::string text(bytes);
  std::erase(text, '\0');
  absl::StrReplaceAll({{"\xef\xbb\xbf", ""},
                       {"\xff\xfe", ""},
                       {"\xfe\xff", ""},
                       {"\xc2\xa0", " "},
                       {"\r\n", "\n"},
                       {"\r", "\n"}},
                      &text);
  while (absl::StrReplaceAll({{" =", "="}, {"= ", "="}}, &text) > 0) {
  }
  return text;
}

/// A spreadsheet's #N/A or #REF! is a value that has gone wrong, and must not pass for a comment.
bool starts_comment(std::string_view text) {
  const std::string start = lower(text.substr(0, 7));
  constexpr std::array errors{"#n/a", "#ref!", "#value!", "#div/0!", "#name?", "#num!"};
  return text.starts_with('#') &&
         std::ranges::none_of(errors, [&](const char* error) { return start.starts_with(error); });
}

/// Splits outside brackets and double quotes, and drops the comment.
Cells split_cells(std::string_view line, std::string_view separators) {
  Cells cells;
  char closer = 0;
  std::size_t start = 0;
  for (std::size_t i = 0; i <= line.size(); ++i) {
    const bool is_end = i == line.size() || (closer == 0 && starts_comment(line.substr(i)));
    if (is_end || (closer == 0 && separators.find(line[i]) != std::string_view::npos)) {
      cells.push_back(trim(line.substr(start, i - start), " \t\"'"));
      start = i + 1;
      if (is_end) break;
    } else if (closer != 0) {
      if (line[i] == closer) closer = 0;
    } else if (line[i] == '[' || line[i] == '"') {
      closer = line[i] == '[' ? ']' : '"';
    }
  }
  return cells;
}

Cells split_words(std::string_view line) {
  Cells words = split_cells(line, ",;|\t ");
  std::erase(words, "");
  return words;
}

/// A row that names the columns, as in a spreadsheet.
struct Header {
  static std::optional<Header> parse(std::string_view line) {
    const std::size_t separator = line.find_first_of(",;|\t");
    Header header{separator == std::string_view::npos ? "" : line.substr(separator, 1), {}};
    for (const auto name : header.split(line)) header.columns.push_back(column_named(name));
    const auto count = [&](Column column) { return std::ranges::count(header.columns, column); };
    // A sentence that happens to contain "hosts" is a title.
    if (header.separator.empty() && count(Column::other) > 0) return std::nullopt;
    if (count(Column::host) == 0) return std::nullopt;
    return header;
  }

  [[nodiscard]] Cells split(std::string_view line) const {
    return separator.empty() ? split_words(line) : split_cells(line, separator);
  }

  std::string_view separator;
  std::vector<Column> columns;
};

Row read_table_row(const Header& header, std::string_view line) {
  const Cells cells = header.split(line);
  Row row;
  for (std::size_t i = 0; i < cells.size(); ++i) {
    if (cells[i].empty()) continue;
    if (i >= header.columns.size()) refuse("{} is in no column", quote(cells[i]));
    std::string_view& cell = cell_of(row, header.columns[i]);
    if (cell.empty()) cell = cells[i];
  }
  const std::string_view host = cell_of(row, Column::host);
  if (lower(host) == "total" || lower(host) == "sum")
    refuse("{} is not a host: remove the row", quote(host));
  return row;
}

bool is_number(std::string_view word) { return trim(word, "0123456789.").empty(); }

/// Joins the names of a Slurm node list, which its commas have split. In a file of several lines,
/// "n1,rack1" may as well be two columns, so there it takes a range to make a list.
Cells join_node_list(Cells words, bool is_only_line) {
  std::string_view list = words.front();
  auto next = words.begin() + 1;
  for (; next != words.end() && next->begin() == list.end() + 1 && *list.end() == ','; ++next) {
    if (next->find('=') != std::string_view::npos) break;
    if (is_number(*next) && !parse_address(*next)) break;
    list = {list.begin(), next->end()};
  }
  if (!is_only_line && list.find('[', 1) == std::string_view::npos) return words;
  words.erase(words.begin() + 1, next);
  words.front() = list;
  return words;
}

Row read_plain_row(const Cells& words) {
  Row row;
  cell_of(row, Column::host) = words.front();
  // Grid Engine writes HOST SLOTS QUEUE@HOST PROCESSORS.
  if (words.size() == 4 && words[2].find('@') != std::string_view::npos) {
    cell_of(row, Column::slots) = words[1];
    return row;
  }
  for (const std::string_view word : std::span(words).subspan(1)) {
    const auto parts = split(word, '=');
    const Column column = parts.size() == 2 ? setting_named(parts.front())
                          : is_number(word) ? Column::port
                                            : Column::other;
    if (column == Column::other || !cell_of(row, column).empty()) {
      refuse("{} is unexpected: write HOST[:PORT] [slots=N], and start a comment with #",
             quote(word));
    }
    if (parts.back().empty()) refuse("{} lacks its value", quote(word));
    cell_of(row, column) = parts.back();
  }
  if (cell_of(row, Column::slots).empty())
    cell_of(row, Column::slots) = cell_of(row, Column::max_slots);
  return row;
}

std::uint32_t read_number(std::string_view text, std::string_view what, NumberRange allowed) {
  // A spreadsheet may save a whole number as 7000.00.
  const std::size_t point = text.find('.');
  const bool is_whole = point != std::string_view::npos && text.size() - point <= 3 &&
                        trim(text.substr(point + 1), "0").empty();
  const auto number = parse_number<std::uint32_t>(is_whole ? text.substr(0, point) : text);
  if (!number || *number < allowed.first || *number > allowed.last) {
    refuse("{} is not {} from {} to {}", quote(text), what, allowed.first, allowed.last);
  }
  return *number;
}

/// Moves the port of "host:port" or "[address]:port" to its own cell.
void split_off_port(Row& row) {
  std::string_view& host = cell_of(row, Column::host);
  const std::size_t colon = host.rfind(':');
  if (colon != std::string_view::npos && !parse_address(trim(host, "[]"))) {
    if (!cell_of(row, Column::port).empty()) refuse("the port is given twice");
    cell_of(row, Column::port) = host.substr(colon + 1);
    if (colon + 1 == host.size()) refuse("{} lacks the port after its colon", quote(host));
    host = host.substr(0, colon);
  }
  if (parse_address(trim(host, "[]"))) host = trim(host, "[]");
}

/// Nothing that a shell or ssh would take for more than a name.
bool is_name(std::string_view text) {
  return trim(lower(text), "abcdefghijklmnopqrstuvwxyz0123456789.-_").empty() &&
         !text.starts_with('-');
}

/// Takes the "alice@" off the host.
std::string_view split_off_user(Row& row) {
  std::string_view& host = cell_of(row, Column::host);
  const std::string_view user = host.substr(0, host.find('@') + 1);
  if (user == "@" || (!user.empty() && !is_name(user.substr(0, user.size() - 1)))) {
    refuse("{} does not start with a user's name", quote(host));
  }
  host.remove_prefix(user.size());
  return user;
}

/// Empty if it is no more than the host in lower case.
std::string login_for(std::string_view user, const std::string& host, std::uint32_t ssh_port) {
  if (ssh_port == 0) return user.empty() && host == lower(host) ? "" : std::string(user) + host;
  const bool is_ipv6 = host.find(':') != std::string::npos;
  return fmt::format("ssh://{}{}:{}", user, is_ipv6 ? '[' + host + ']' : host, ssh_port);
}

void check_host(const std::string& host) {
  if (parse_address(host)) return;
  if (column_named(host) == Column::host) refuse("{} is a column's name, not a host", quote(host));
  if (is_number(host) || !is_name(host)) {
    refuse("{} is not a host name or an address", quote(host));
  }
}

/// The slots so far, by rank.
class SlotTable {
 public:
  void add(Row row) {
    const std::string_view user = split_off_user(row);
    split_off_port(row);
    const auto number = [&row](Column column, std::string_view what, NumberRange allowed,
                               std::uint32_t otherwise) {
      const std::string_view text = cell_of(row, column);
      return text.empty() ? otherwise : read_number(text, what, allowed);
    };
    // The floor catches MPICH's "host:4", where the number counts ranks.
    const auto port = number(Column::port, "a port (for a count, write slots=N)", {1024, 65535}, 0);
    const auto count = number(Column::slots, "a number of slots", {1, max_ranks}, 1);
    const auto ssh_port = number(Column::ssh_port, "a port", {1, 65535}, 0);
    next_rank_ = number(Column::rank, "a rank", {0, max_ranks - 1}, next_rank_);
    if (port != 0 && port + count - 1 > 65535) refuse("the slots' ports run past 65535");
    if (cell_of(row, Column::host).empty()) refuse("the host is missing");
    for (const std::string& host : expand_node_list(cell_of(row, Column::host))) {
      check_host(host);
      for (std::uint32_t i = 0; i < count; ++i) {
        add_slot({lower(host), static_cast<std::uint16_t>(port == 0 ? 0 : port + i),
                  login_for(user, host, ssh_port)});
      }
    }
  }

  [[nodiscard]] std::vector<HostSlot> in_rank_order(std::string_view source) const {
    if (slots_.empty()) refuse("{} lists no hosts", source);
    std::vector<HostSlot> ordered;
    for (const auto& [rank, slot] : slots_) {
      if (rank != ordered.size()) refuse("{} has no line for rank {}", source, ordered.size());
      ordered.push_back(slot);
    }
    return ordered;
  }

 private:
  void add_slot(const HostSlot& slot) {
    const Rank rank = next_rank_++;
    if (rank >= max_ranks) refuse("a job has at most {} ranks", max_ranks);
    if (!slots_.emplace(rank, slot).second) refuse("rank {} is listed twice", rank);
    if (slot.port == 0) return;
    const auto [owner, is_new] = owners_.emplace(std::pair(slot.host, slot.port), rank);
    if (!is_new) refuse("rank {} has port {} of {} already", owner->second, slot.port, slot.host);
  }

  std::map<Rank, HostSlot> slots_;
  std::map<std::pair<std::string, std::uint16_t>, Rank> owners_;
  Rank next_rank_ = 0;
};

/// Whether a line above the header might be meant as a host, which must not be dropped as a title.
bool might_be_a_host(std::string_view line, const Header& header) {
  const Cells words = split_words(line);
  const bool has_digit = line.find_first_of("0123456789") != std::string_view::npos;
  if (words.empty() || (!has_digit && header.columns.size() > 1)) return false;
  try {
    SlotTable().add(read_plain_row(words));
    return true;
  } catch (const Exception&) {
    return false;
  }
}

}  // namespace
}  // namespace bootstrap

std::vector<HostSlot> parse_hosts(std::string_view text, std::string_view source) {
  using namespace bootstrap;
  const std::string plain = plain_text(text);
  const Cells lines = split(plain, '\n');
  const auto header_line = std::ranges::find_if(
      lines, [](std::string_view line) { return Header::parse(line).has_value(); });
  const auto header = header_line == lines.end() ? std::nullopt : Header::parse(*header_line);
  const bool is_one_line =
      std::ranges::count(lines, false, [](auto line) { return split_words(line).empty(); }) == 1;
  SlotTable table;
  for (auto line = lines.begin(); line != lines.end(); ++line) {
    const Cells words = split_words(*line);
    if (words.empty() || lower(words.front()) == "sep=" || line == header_line) continue;
    try {
      if (!header) {
        table.add(read_plain_row(join_node_list(words, is_one_line)));
      } else if (line > header_line) {
        if (Header::parse(*line)) refuse("this is a second header");
        table.add(read_table_row(*header, *line));
      } else if (might_be_a_host(*line, *header)) {
        refuse("a host stands above the header on line {}: move it, or start a title with #",
               header_line - lines.begin() + 1);
      }
    } catch (const Exception& error) {
      refuse("{}, line {}: {}", source, line - lines.begin() + 1, error.what());
    }
  }
  return table.in_rank_order(source);
}

std::vector<HostSlot> read_hosts_file(const std::string& path) {
  return parse_hosts(bootstrap::read_file(path, "hosts file"), path);
}

}  // namespace landfall
