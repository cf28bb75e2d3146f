#include "replay/graph/graph_file.hpp"

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <stdexcept>
#include <system_error>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "bootstrap/hosts/csv.hpp"
#include "bootstrap/hosts/number.hpp"
#include "replay/graph/columns.hpp"
#include "replay/graph/thousands.hpp"

namespace landfall::replay {
namespace {

using bootstrap::CsvReader;
using bootstrap::is_whole_number;
using namespace columns;

constexpr std::size_t absent = SIZE_MAX;
constexpr int most_title_rows = 50;
constexpr std::size_t io_bytes = 1 << 20;

[[noreturn]] void refuse(std::uint64_t line, const std::string& problem) {
  throw std::invalid_argument(fmt::format("line {}: {}", line, problem));
}

[[noreturn]] void refuse(const CsvReader& csv, const std::string& problem) {
  refuse(csv.line(), problem);
}

/// A value as it is safe to show on a terminal.
std::string shown(std::string_view value) {
  constexpr std::size_t most_bytes = 40;
  return fmt::format("\"{}{}\"", absl::CHexEscape(std::string(value.substr(0, most_bytes))),
                     value.size() > most_bytes ? "..." : "");
}

bool names(std::string_view field, std::string_view column) {
  const auto letters = [](std::string_view text) {
    return absl::StrReplaceAll(absl::AsciiStrToLower(std::string(text)),
                               {{"_", ""}, {" ", ""}, {"-", ""}});
  };
  return letters(field) == letters(column);
}

/// Nothing unless the row looks like a header, which takes three of the five names.
std::optional<Layout> read_header(const CsvReader& csv) {
  Layout layout{};
  std::ranges::transform(column_names, layout.begin(), [&](std::string_view name) {
    const auto field =
        std::ranges::find_if(csv.fields(), [&](auto text) { return names(text, name); });
    return field == csv.fields().end() ? absent : field - csv.fields().begin();
  });
  if (std::ranges::count(layout, absent) > 2) return std::nullopt;
  for (const std::string_view name : column_names) {
    const auto count =
        std::ranges::count_if(csv.fields(), [&](auto text) { return names(text, name); });
    if (count == 1) continue;
    refuse(csv, fmt::format("the header has {} column \"{}\"", count == 0 ? "no" : "more than one",
                            name));
  }
  return layout;
}

/// Of a table that was pasted from Markdown.
bool is_fence(const CsvReader& csv) { return csv.field(0).starts_with("```"); }

/// A row that starts with a spreadsheet's #REF! or #### is damaged data, and must not be skipped.
bool looks_like_a_comment(const CsvReader& csv) {
  const std::string_view first = csv.field(0);
  if (!first.starts_with('#')) return is_fence(csv);
  return csv.fields().size() == 1 ||
         (first.size() > 1 && (first[1] == ' ' || absl::ascii_isdigit(first[1])));
}

class Parser {
 public:
  Parser(CsvReader at_header, const Layout& layout)
      : csv_(std::move(at_header)), header_(csv_.fields()), width_(csv_.width()), layout_(layout) {}

  /// `above` is at the start of the text.
  Graph parse(CsvReader above) && {
    while (above.next() && above.line() < csv_.line()) skip(above, "above the header");
    while (csv_.next()) {
      if (csv_.fields() == header_) continue;
      if (is_comment()) {
        skip(csv_, "part of a comment");
      } else {
        add_row();
      }
    }
    thousands_.finish();
    // Some files end every row but the header with a separator.
    if (const auto spill = spills_by_width_.upper_bound(least_width_);
        spill != spills_by_width_.end()) {
      refuse(spill->second,
             "the row is wider than the header, and the field after its inputs is a task's number: "
             "separate inputs with spaces, and give the row no more fields than the header");
    }
    if (graph_.size() == 0) throw std::invalid_argument("there is a header but no task");
    return std::move(graph_);
  }

 private:
  [[nodiscard]] bool is_ours(std::size_t index) const {
    return std::ranges::find(layout_, index) != layout_.end();
  }

  [[nodiscard]] std::ptrdiff_t count_numbers(const CsvReader& csv) const {
    return std::ranges::count_if(number_columns, [&](Column column) {
      return is_whole_number(csv.field(layout_[column]), csv.separator());
    });
  }

  /// A remark may hold a number or two, and a task may have one that is damaged.
  [[nodiscard]] bool has_a_task(const CsvReader& csv) const { return count_numbers(csv) >= 3; }

  /// Refuses a line of a title or a comment that has a task's numbers, apart from one that its mark
  /// spoils.
  void skip(const CsvReader& row, std::string_view place) const {
    // No number starts with "# ", though a label may.
    if (row.is_plain_comment() && is_ours(0)) return;
    const bool spoils_a_number = is_ours(0) && layout_[inputs] != 0;
    std::uint64_t number = row.line();
    const std::string text = absl::StrReplaceAll(std::string(row.row()), {{"\r\n", "\n"}});
    for (const auto line : absl::StrSplit(text, absl::ByAnyChar("\r\n"))) {
      CsvReader alone({line.data(), line.size()}, row.separator());
      if (alone.next() && count_numbers(alone) >= (spoils_a_number ? 3 : 4)) {
        refuse(number,
               fmt::format("this looks like a task, but is {}. If it is no task, delete it{}",
                           place, is_ours(0) ? R"(, or start the line with a bare "# ")" : ""));
      }
      ++number;
    }
  }

  /// In an extra first column, a # may as well start a label.
  [[nodiscard]] bool is_comment() const {
    if (is_fence(csv_)) return !has_a_task(csv_);
    if (!csv_.field(0).starts_with('#') || is_ours(0)) return looks_like_a_comment(csv_);
    if (csv_.is_plain_comment()) return true;
    if (!looks_like_a_comment(csv_)) return false;
    if (!has_a_task(csv_) || (csv_.starts_with_hash() && count_numbers(csv_) < 4)) return true;
    // Quotes prove nothing, since a spreadsheet also quotes a row that is commented out.
    refuse(csv_, fmt::format("{} may be a label or start a comment: remove the #, or the row",
                             shown(csv_.field(0))));
  }

  /// A task may well be called "sum", so the numbers have to agree too, and no task may follow.
  [[nodiscard]] bool is_a_total(const Task& task) const {
    if (graph_.size() < 2 || task.work_us != total_work_us_ || task.bytes != total_bytes_ ||
        task.work_us + task.bytes == 0 ||
        (!field(inputs).empty() && field(inputs) != std::to_string(total_of_lone_inputs_))) {
      return false;
    }
    if (std::ranges::none_of(csv_.fields(), bootstrap::says_total)) return false;
    for (CsvReader below = csv_; below.next();) {
      if (has_a_task(below) && !below.starts_with_hash()) return false;
    }
    return true;
  }

  /// A spreadsheet pads the header for inputs that were separated like fields.
  void refuse_inputs_in_the_next_column() const {
    const std::size_t next = layout_[inputs] + 1;
    if (next < header_.size() && !header_[next].empty()) return;
    const std::string_view text = csv_.field(next);
    if (text.empty() || !is_whole_number(text.substr(0, text.find(' ')), csv_.separator())) return;
    refuse(csv_, fmt::format("{} is in a column without a name, right after the inputs: separate "
                             "inputs with spaces, or name the column",
                             shown(text)));
  }

  /// Whether the row is too wide, and would be a task if its next field were one more input.
  [[nodiscard]] bool may_spill_its_inputs() const {
    if (csv_.width() <= width_ || field(inputs).empty()) return false;
    const std::size_t next = layout_[inputs] + 1;
    const auto is_number = [&](std::size_t at) {
      return is_whole_number(csv_.field(at), csv_.separator());
    };
    std::uint64_t id = 0;
    return absl::SimpleAtoi(std::string(csv_.field(next)), &id) && row_of(id) &&
           std::ranges::all_of(number_columns, [&](Column column) {
             return layout_[column] < next || is_number(layout_[column] + 1);
           });
  }

  void add_row() {
    // In a note that follows the task, as a ditto mark, a quote can have moved none of its fields.
    if (!csv_.has_stray_quotes_after(last_of_ours_)) {
      if (const auto problem = csv_.quote_problem([this](auto& line) { return has_a_task(line); }))
        refuse(csv_, *problem);
    }
    if (csv_.fields().size() > width_) {
      refuse(csv_, fmt::format("{} fields under a header of {}: separate inputs with spaces",
                               csv_.fields().size(), width_));
    }
    thousands_.check(csv_);
    refuse_inputs_in_the_next_column();
    least_width_ = std::min(least_width_, csv_.width());
    if (may_spill_its_inputs()) spills_by_width_.emplace(csv_.width(), csv_.line());
    if (graph_.size() == max_tasks) refuse(csv_, fmt::format("more than {} tasks", max_tasks));
    const Task task{.id = number(task_id, UINT64_MAX),
                    .rank = static_cast<std::uint32_t>(number(rank, UINT32_MAX)),
                    .work_us = number(work_us, max_work_us),
                    .bytes = number(bytes, max_block_bytes)};
    if (is_a_total(task))
      refuse(csv_, "this is the total of the rows above, not a task: remove it");
    total_work_us_ += task.work_us;
    total_bytes_ += task.bytes;
    if (row_of(task.id)) refuse(csv_, fmt::format("task {} is on an earlier row too", task.id));
    groups_with_spaces_ = groups_with_spaces_ || field(task_id).find(' ') != std::string_view::npos;
    read_inputs(task.id);
    if (inputs_.size() == 1) total_of_lone_inputs_ += graph_.task(inputs_.front()).id;
    if (task.id != graph_.size()) rows_by_id_.emplace(task.id, graph_.size());
    graph_.add(task, inputs_);
  }

  /// Whether some of its words together are the number of a task, as "1 498" may be.
  [[nodiscard]] bool names_a_grouped_task(std::string_view text) const {
    const std::vector<std::string> words = absl::StrSplit(std::string(text), ' ');
    for (auto first = words.begin(); first != words.end(); ++first) {
      std::string digits = *first;
      for (auto next = first + 1; first->size() <= 3 && next != words.end() && next->size() == 3;
           ++next) {
        std::uint64_t id = 0;
        if (digits.starts_with('0') || !absl::SimpleAtoi(digits += *next, &id)) break;
        if (row_of(id)) return true;
      }
    }
    return false;
  }

  void read_inputs(std::uint64_t consumer) {
    inputs_.clear();
    if (groups_with_spaces_ && names_a_grouped_task(field(inputs))) {
      refuse(csv_, fmt::format("inputs {} may hold thousands, since task numbers here are grouped "
                               "with spaces: write all numbers in plain digits",
                               shown(field(inputs))));
    }
    for (std::string_view rest = field(inputs); !rest.empty();) {
      const std::string_view word(rest.begin(), std::ranges::find_if(rest, absl::ascii_isspace));
      rest.remove_prefix(std::min(word.size() + 1, rest.size()));
      if (word.empty()) continue;
      // "1,234" may as well be two inputs.
      if (word.find_first_of(",;") != std::string_view::npos) {
        refuse(csv_, fmt::format("inputs {}: separate them with spaces", shown(field(inputs))));
      }
      const std::uint64_t id = number("input", word);
      const std::optional<Row> row = row_of(id);
      if (!row) {
        refuse(csv_,
               fmt::format("input {} of task {} is not a task on an earlier row", id, consumer));
      }
      inputs_.push_back(*row);
    }
    std::ranges::sort(inputs_);
    inputs_.erase(std::unique(inputs_.begin(), inputs_.end()), inputs_.end());
  }

  /// Most files number their tasks by row, and then the table stays empty.
  [[nodiscard]] std::optional<Row> row_of(std::uint64_t id) const {
    if (id < graph_.size() && (rows_by_id_.empty() || graph_.task(id).id == id)) return id;
    const auto found = rows_by_id_.find(id);
    if (found == rows_by_id_.end()) return std::nullopt;
    return found->second;
  }

  [[nodiscard]] std::string_view field(Column column) const { return csv_.field(layout_[column]); }

  [[nodiscard]] std::uint64_t number(Column column, std::uint64_t most) const {
    const std::uint64_t value = number(column_names[column], field(column));
    if (value <= most) return value;
    refuse(csv_, fmt::format("{} {} is over the limit of {}", column_names[column], value, most));
  }

  [[nodiscard]] std::uint64_t number(std::string_view name, std::string_view text) const {
    try {
      return bootstrap::read_whole_number(text, csv_.separator());
    } catch (const std::invalid_argument& problem) {
      refuse(csv_, fmt::format("{} {} {}", name, shown(text), problem.what()));
    }
  }

  CsvReader csv_;
  std::vector<std::string_view> header_;
  std::size_t width_;
  Layout layout_;
  std::size_t last_of_ours_ = std::ranges::max(layout_);
  ThousandsCheck thousands_{layout_, width_};
  std::size_t least_width_ = SIZE_MAX;
  std::map<std::size_t, std::uint64_t> spills_by_width_;  ///< The first line of each.
  Graph graph_;
  absl::flat_hash_map<std::uint64_t, Row> rows_by_id_;
  std::vector<Row> inputs_;
  bool groups_with_spaces_ = false;
  std::uint64_t total_work_us_ = 0;
  std::uint64_t total_bytes_ = 0;
  std::uint64_t total_of_lone_inputs_ = 0;  ///< A spreadsheet's sum takes any others for text.
};

/// A row above the header is a title, unless it is all numbers: then a task would be lost.
bool looks_like_a_task(const CsvReader& csv) {
  return csv.fields().size() >= 4 && std::ranges::all_of(csv.fields(), [](std::string_view field) {
           return field.find_first_not_of("0123456789 ") == std::string_view::npos;
         });
}

}  // namespace

Graph parse_graph(std::string bytes) {
  const std::optional<std::string> text = bootstrap::to_utf8(std::move(bytes));
  if (!text) throw std::invalid_argument("the file starts as UTF-16 but is not valid UTF-16");
  if (text->empty()) throw std::invalid_argument("the file is empty");
  const std::string expected = fmt::format("the header \"{}\"", fmt::join(column_names, ","));
  for (const char separator : bootstrap::csv_separators) {
    CsvReader csv(*text, separator);
    for (int row = 0; row <= most_title_rows && csv.next();) {
      if (looks_like_a_comment(csv)) continue;
      ++row;
      if (const auto layout = read_header(csv))
        return Parser(csv, *layout).parse({*text, separator});
      if (looks_like_a_task(csv)) refuse(csv, "a task comes before " + expected);
    }
  }
  throw std::invalid_argument(fmt::format(
      "line 1: expected {}, in UTF-8 text or in UTF-16 with a byte-order mark", expected));
}

Graph read_graph(const std::string& path) {
  std::ifstream file(path == "-" ? "/dev/stdin" : path, std::ios::binary);
  std::string bytes;
  if (std::filesystem::is_regular_file(path)) bytes.reserve(std::filesystem::file_size(path));
  for (std::string piece(io_bytes, '\0'); file; bytes.append(piece, 0, file.gcount())) {
    file.read(piece.data(), io_bytes);
  }
  if (!file.eof()) throw std::system_error(errno, std::generic_category(), "cannot read " + path);
  try {
    return parse_graph(std::move(bytes));
  } catch (const std::invalid_argument& problem) {
    throw std::invalid_argument(fmt::format("{}: {}", path, problem.what()));
  }
}

GraphWriter::GraphWriter(std::FILE* file)
    : file_(file), pending_(fmt::format("{}\n", fmt::join(column_names, ","))) {}

void GraphWriter::write(const Task& task, std::span<const Row> inputs) {
  absl::StrAppend(&pending_, task.id, ",", task.rank, ",", task.work_us, ",", task.bytes, ",");
  for (const Row& input : inputs) {
    absl::StrAppend(&pending_, &input == inputs.data() ? "" : " ", input);
  }
  pending_ += '\n';
  if (pending_.size() >= io_bytes) flush();
}

void GraphWriter::flush() {
  if (std::fwrite(pending_.data(), 1, pending_.size(), file_) != pending_.size() ||
      std::fflush(file_) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write the graph");
  }
  pending_.clear();
}

}  // namespace landfall::replay
