// Hosts files of plain lines, as people type them and as other launchers write them.

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <utility>

#include "bootstrap/address.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/hosts/host_rows.hpp"
#include "bootstrap/text.hpp"

namespace landfall::bootstrap {
namespace {

/// The NAME of a NAME=VALUE, as Open MPI reads it.
Column setting_named(std::string_view name) {
  const std::string key = lower(name);
  if (key == "max_slots" || key == "max-slots") return Column::max_slots;
  if (key == "rack") return Column::rack;
  return key == "port" ? Column::ssh_port : column_named(key);
}

/// A spreadsheet's #N/A or #REF! is a value that has gone wrong, and must not pass for a comment.
bool starts_comment(std::string_view text) {
  const std::string start = lower(text.substr(0, 7));
  constexpr std::array errors{"#n/a", "#ref!", "#value!", "#div/0!", "#name?", "#num!"};
  return text.starts_with('#') &&
         std::ranges::none_of(errors, [&](const char* error) { return start.starts_with(error); });
}

}  // namespace

std::string lower(std::string_view text) { return absl::AsciiStrToLower(std::string(text)); }

Column column_named(std::string_view name) {
  constexpr auto columns =
      std::to_array<std::pair<std::string_view, Column>>({{"host", Column::host},
                                                          {"hosts", Column::host},
                                                          {"hostname", Column::host},
                                                          {"host name", Column::host},
                                                          {"host_name", Column::host},
                                                          {"address", Column::host},
                                                          {"port", Column::port},
                                                          {"slots", Column::slots},
                                                          {"rank", Column::rank}});
  const std::string key = lower(name);
  for (const auto& [known, column] : columns) {
    if (key == known) return column;
  }
  return Column::other;
}

bool is_number(std::string_view word) { return trim(word, "0123456789.").empty(); }

std::size_t find_comment(std::string_view text) {
  std::size_t at = text.find('#');
  while (at != std::string_view::npos && !starts_comment(text.substr(at)))
    at = text.find('#', at + 1);
  return at;
}

Cells split_words(std::string_view line) {
  line = line.substr(0, find_comment(line));
  Cells words;
  for (std::size_t start = 0, i = 0; i <= line.size(); ++i) {
    if (i == line.size() || std::string_view(",;|\t ").find(line[i]) != std::string_view::npos) {
      words.push_back(trim(line.substr(start, i - start), " \t\"'"));
      start = i + 1;
    } else if (line[i] == '[' || line[i] == '"') {
      i = std::min(line.find(line[i] == '[' ? ']' : '"', i + 1), line.size() - 1);
    }
  }
  std::erase(words, "");
  return words;
}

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
  // Grid Engine writes HOST SLOTS QUEUE@HOST PROCESSORS, where the last may be "0,0:0,1".
  if (words.size() >= 4 && words[2].find('@') != std::string_view::npos) {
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
    cell_of(row, column) = trim(parts.back(), "\"'");
    if (cell_of(row, column).empty()) refuse("{} lacks its value", quote(word));
  }
  if (cell_of(row, Column::slots).empty())
    cell_of(row, Column::slots) = cell_of(row, Column::max_slots);
  return row;
}

}  // namespace landfall::bootstrap
