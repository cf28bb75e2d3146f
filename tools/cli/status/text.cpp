#include "cli/status/text.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

namespace landfall::cli::status {

std::string list_ranks(const RankSet& ranks, std::size_t most_ranges) {
  std::vector<std::string> ranges;
  std::size_t unlisted = ranks.count();
  for (auto first = ranks.find_first(); first != RankSet::npos && ranges.size() < most_ranges;) {
    auto last = first;
    while (ranks.find_next(last) == last + 1) ++last;
    ranges.push_back(first == last ? fmt::to_string(first) : fmt::format("{}-{}", first, last));
    unlisted -= last - first + 1;
    first = ranks.find_next(last);
  }
  if (ranges.empty()) return "-";
  return fmt::format("{}{}", fmt::join(ranges, ","),
                     unlisted > 0 ? fmt::format(" and {} more", unlisted) : "");
}

std::string name_ranks(const RankSet& ranks) {
  return (ranks.count() == 1 ? "rank " : "ranks ") + list_ranks(ranks);
}

std::string size_text(double bytes) {
  constexpr std::array units{"B", "KiB", "MiB", "GiB", "TiB"};
  std::size_t unit = 0;
  for (; bytes >= 1000 && unit + 1 < units.size(); ++unit) bytes /= 1024;
  return fmt::format("{:.3g} {}", bytes, units[unit]);
}

std::string age_text(double milliseconds) {
  const double seconds = milliseconds / 1000;
  if (seconds < 120) return fmt::format("{:.1f} s", seconds);
  if (seconds < 7200) return fmt::format("{:.0f} min", seconds / 60);
  return fmt::format("{:.1f} h", seconds / 3600);
}

std::string tabulate(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths(rows.front().size() - 1);
  for (const Row& row : rows) {
    for (std::size_t i = 0; i < widths.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t i = 0; i < widths.size(); ++i)
      text += fmt::format("{:{}}  ", row[i], widths[i]);
    text += row.back() + '\n';
  }
  return text;
}

}  // namespace landfall::cli::status
