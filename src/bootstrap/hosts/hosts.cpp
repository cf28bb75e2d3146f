#include "landfall/hosts.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <map>
#include <stdexcept>

#include "bootstrap/address.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/hosts/host_rows.hpp"
#include "bootstrap/hosts/node_list.hpp"
#include "bootstrap/hosts/number.hpp"
#include "bootstrap/hosts/racks.hpp"
#include "bootstrap/text.hpp"

namespace landfall {
namespace bootstrap {
namespace {

/// As when PowerShell's >> has added lines in UTF-16. Other letters than ASCII's could then pass
/// for separators, and a run of zeros may stand where rows were lost.
bool has_only_harmless_zeros(std::string_view text) {
  const auto is_plain = [](char c) {
    return c == 0 || absl::ascii_isprint(c) || absl::ascii_isspace(c);
  };
  for (std::size_t at = text.find('\0'); at != std::string_view::npos;
       at = text.find('\0', at + 1)) {
    // In UTF-16 every second byte is one, up to the end of a line.
    const std::string_view next = text.substr(at + 1, 2);
    const bool is_last = next.empty() || (at > 0 && text[at - 1] == '\n');
    if (next.starts_with('\0') || !(is_last || next.ends_with('\0'))) return false;
  }
  return std::ranges::all_of(text, is_plain);
}

/// Of text that was pasted from Markdown. The other lines keep their numbers.
std::string without_fences(std::string_view text) {
  std::string rest;
  for (const std::string_view line : split(text, '\n')) {
    const std::string_view cell = trim(line, " \t,;|");
    const bool is_fence =
        cell.starts_with("```") && std::ranges::all_of(trim(cell, "` "), absl::ascii_isalpha);
    (rest += is_fence ? "" : line) += '\n';
  }
  rest.pop_back();
  return rest;
}

/// In UTF-8, with \n for line ends.
std::string plain_text(std::string_view bytes, std::string_view source) {
  std::optional<std::string> text = to_utf8(std::string(bytes));
  if (!text) refuse("{} starts as UTF-16 but is not valid UTF-16", source);
  if (has_only_harmless_zeros(*text)) std::erase(*text, '\0');
  // Files that were joined have a byte-order mark inside.
  absl::StrReplaceAll({{"\xef\xbb\xbf", ""}, {"\xc2\xa0", " "}, {"\r\n", "\n"}, {"\r", "\n"}},
                      &*text);
  while (absl::StrReplaceAll({{" =", "="}, {"= ", "="}}, &*text) > 0) {
  }
  // Either could change a column's name, and the column would then be ignored.
  const std::size_t odd = text->find_first_of(std::string_view("\0\x1b", 2));
  if (odd == std::string::npos) return without_fences(*text);
  refuse("{}, line {}: {}", source, std::ranges::count(text->substr(0, odd), '\n') + 1,
         (*text)[odd] == 0 ? "there is a zero byte: save the whole file as UTF-8"
                           : "there is a terminal's colour code: write the file without colours");
}

std::uint32_t read_number(std::string_view text, char separator, std::string_view what,
                          NumberRange allowed) {
  std::string cause;
  try {
    const std::uint64_t number = read_whole_number(text, separator);
    if (number >= allowed.first && number <= allowed.last)
      return static_cast<std::uint32_t>(number);
  } catch (const std::invalid_argument& problem) {
    cause = fmt::format(", since it {}", problem.what());
  }
  refuse("{} is not {} from {} to {}{}", quote(text), what, allowed.first, allowed.last, cause);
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
  // The last two head the output of Slurm's sinfo.
  if (column_named(host) == Column::host || host == "NODELIST" || host == "HOSTNAMES")
    refuse("{} is a column's name, not a host", quote(host));
  if (is_number(host) || !is_name(host)) {
    refuse("{} is not a host name or an address", quote(host));
  }
}

/// The slots so far, by rank.
class SlotTable {
 public:
  /// A table with another separator may have decimal commas.
  explicit SlotTable(char separator = ',') : separator_(separator) {}

  void add(Row row) {
    const std::string_view user = split_off_user(row);
    split_off_port(row);
    const auto number = [&](Column column, std::string_view what, NumberRange allowed,
                            std::uint32_t otherwise) {
      const std::string_view text = cell_of(row, column);
      return text.empty() ? otherwise : read_number(text, separator_, what, allowed);
    };
    // The floor catches MPICH's "host:4", where the number counts ranks.
    const auto port = number(Column::port, "a port (for a count, write slots=N)", {1024, 65535}, 0);
    const auto count = number(Column::slots, "a number of slots", {1, max_ranks}, 1);
    const auto ssh_port = number(Column::ssh_port, "a port", {1, 65535}, 0);
    next_rank_ = number(Column::rank, "a rank", {0, max_ranks - 1}, next_rank_);
    if (port != 0 && port + count - 1 > 65535) refuse("the slots' ports run past 65535");
    if (cell_of(row, Column::host).empty()) refuse("the host is missing");
    // A host may well be called "sum", so a number has to agree too.
    const bool adds_up = count == slots_.size() || (port != 0 && port == sum_of_ports_);
    if (rows_++ > 1 && adds_up && says_total(cell_of(row, Column::host))) {
      refuse("{} is the total of the lines above, not a host: remove it",
             quote(cell_of(row, Column::host)));
    }
    sum_of_ports_ += port;
    for (const std::string& host : expand_node_list(cell_of(row, Column::host))) {
      check_host(host);
      for (std::uint32_t i = 0; i < count; ++i) {
        add_slot({lower(host), static_cast<std::uint16_t>(port == 0 ? 0 : port + i),
                  login_for(user, host, ssh_port), std::string(cell_of(row, Column::rack))});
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
    racks_.add(slot);
    if (slot.port == 0) return;
    const auto [owner, is_new] = owners_.emplace(std::pair(slot.host, slot.port), rank);
    if (!is_new) refuse("rank {} has port {} of {} already", owner->second, slot.port, slot.host);
  }

  char separator_;
  std::map<Rank, HostSlot> slots_;
  std::map<std::pair<std::string, std::uint16_t>, Rank> owners_;
  RackCheck racks_;
  Rank next_rank_ = 0;
  std::size_t rows_ = 0;
  std::uint64_t sum_of_ports_ = 0;
};

/// Whether what `read` returns is a valid row.
bool gives_a_host(auto read, char separator = ',') {
  try {
    const std::optional<Row> row = read();
    if (row) SlotTable(separator).add(*row);
    return row.has_value();
  } catch (const Exception&) {
    return false;
  }
}

void at_line(std::string_view source, std::uint64_t line, auto read) {
  try {
    read();
  } catch (const Exception& error) {
    refuse("{}, line {}: {}", source, line, error.what());
  }
}

/// Whether a row above the header might be meant as a host, which must not be dropped as a title.
/// A word without a digit is taken for a title, unless it follows what may be another header.
bool might_be_a_host(const CsvReader& csv, const Header& header, bool follows_a_header) {
  const Cells words = split_words(csv.row());
  // Inside quotes a # starts no comment, so "Rack #3" is not the host Rack.
  const bool is_quoted_title =
      csv.row().starts_with('"') && csv.field(0).find(" #") != std::string_view::npos;
  if (words.empty() || is_quoted_title) return false;
  if (follows_a_header && gives_a_host([&] { return Row{csv.field(0)}; })) return true;
  if (!has_digit(csv.row()) && header.width() > 1) return false;
  // "Exported,2026" and "Nodes,2" read as rows of the table, so there the host needs the digit.
  const auto row_of_numbered_host = [&] {
    std::optional<Row> row = header.read_row(csv);
    return row && has_digit(cell_of(*row, Column::host)) ? row : std::nullopt;
  };
  return gives_a_host([&] { return read_plain_row(words); }) ||
         gives_a_host(row_of_numbered_host, header.separator());
}

void add_table_row(const CsvReader& csv, const Header& header, SlotTable& table) {
  const auto has_host = [&](const CsvReader& line) {
    return gives_a_host([&] { return header.read_row(line); }, header.separator());
  };
  const std::string_view first = *std::ranges::find_if_not(csv.fields(), &std::string_view::empty);
  if (const auto error = header.spreadsheet_error(csv)) {
    refuse("{} is a spreadsheet's error: mend the cell, or put a space after a comment's #",
           quote(*error));
  }
  if (find_comment(first) == 0) {
    const bool is_quoted = !csv.starts_with_hash() && !csv.field(0).empty();
    if (csv.is_plain_comment() || csv.fields().size() == 1 || (!is_quoted && !has_host(csv)))
      return;
    if (csv.starts_with_hash()) {
      refuse(
          "{} may be a cell or start a comment: put a cell in double quotes, and a space after a "
          "comment's #",
          quote(first));
    }
  }
  const bool has_quotes_only_in_comment =
      csv.row().find(" # ") < csv.row().find('"') && csv.row().find('\n') == std::string_view::npos;
  if (const auto problem = csv.quote_problem(has_host); problem && !has_quotes_only_in_comment) {
    refuse("{}", *problem);
  }
  std::optional<Row> row = header.read_row(csv);
  if (!row) return;
  table.add(*row);
  // It may mean none, one or "as above", and the choice numbers all later ranks.
  if (header.has(Column::slots) && cell_of(*row, Column::slots).empty())
    refuse("the number of slots is missing: write it, even if it is 1, or remove the row");
}

SlotTable read_table(std::string_view text, const Header& header, std::string_view source) {
  SlotTable table(header.separator());
  bool follows_a_header = false;
  for (CsvReader csv(text, header.separator()); csv.next();) {
    at_line(source, csv.line(), [&] {
      if (csv.line() > header.line()) return add_table_row(csv, header, table);
      if (csv.line() < header.line() && might_be_a_host(csv, header, follows_a_header)) {
        refuse("a host stands above the header on line {}: move it, or start a title with #",
               header.line());
      }
      follows_a_header = follows_a_header || Header::could_be(csv);
    });
  }
  return table;
}

/// "rack=r#1" and "rack=r#2" would become one. `rack` is a part of `line`.
void refuse_cut_rack(std::string_view rack, std::string_view line) {
  if (rack.empty()) return;
  const std::string_view before(line.begin(), rack.begin());
  const std::string_view after(rack.end(), line.end());
  const std::size_t hash = find_comment(after);
  if (hash == 0 || (before.ends_with('"') && hash < after.find('"')))
    refuse("a # may be part of the rack's name or start a comment: leave it out of the name");
}

SlotTable read_lines(std::string_view text, std::string_view source) {
  const Cells lines = split(text, '\n');
  const bool is_one_line =
      std::ranges::count(lines, false, [](auto line) { return split_words(line).empty(); }) == 1;
  SlotTable table;
  for (std::size_t i = 0; i < lines.size(); ++i) {
    const Cells words = split_words(lines[i]);
    if (words.empty() || lower(words.front()) == "sep=") continue;
    at_line(source, i + 1, [&] {
      Row row = read_plain_row(join_node_list(words, is_one_line));
      refuse_cut_rack(cell_of(row, Column::rack), lines[i]);
      table.add(row);
    });
  }
  return table;
}

/// For a file that makes no sense if each # before the header's hosts starts a comment.
std::optional<std::vector<HostSlot>> read_with_hashes_in_header(std::string_view text) {
  const std::optional<Header> header = Header::find(text, Header::Hash::is_text);
  try {
    return header ? std::optional(read_table(text, *header, {}).in_rank_order({})) : std::nullopt;
  } catch (const Exception&) {
    return std::nullopt;
  }
}

}  // namespace
}  // namespace bootstrap

std::vector<HostSlot> parse_hosts(std::string_view text, std::string_view source) {
  using namespace bootstrap;
  const std::string plain = plain_text(text, source);
  const std::optional<Header> header = Header::find(plain, Header::Hash::starts_comment);
  try {
    return (header ? read_table(plain, *header, source) : read_lines(plain, source))
        .in_rank_order(source);
  } catch (const Exception&) {
    if (auto slots = read_with_hashes_in_header(plain)) return std::move(*slots);
    throw;
  }
}

std::vector<HostSlot> read_hosts_file(const std::string& path) {
  return parse_hosts(bootstrap::read_file(path, "hosts file"), path);
}

}  // namespace landfall
