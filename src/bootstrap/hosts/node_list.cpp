#include "bootstrap/hosts/node_list.hpp"

#include <algorithm>
#include <iterator>
#include <numeric>

#include "bootstrap/failure.hpp"
#include "bootstrap/text.hpp"

namespace landfall::bootstrap {
namespace {

constexpr std::size_t longest_name = 253;
using Names = std::vector<std::string>;

void check_count(std::uint64_t count) {
  if (count > max_ranks) refuse("the node list names more than {} hosts", max_ranks);
}

/// The inside of one pair of brackets. The first number of a range sets the padding.
Names expand_numbers(std::string_view ranges) {
  Names numbers;
  for (const std::string_view text : split(ranges, ',')) {
    const auto range = parse_range(text);
    if (!range) refuse("{} in a node list is not a number or a rising range", quote(text));
    check_count(numbers.size() + std::uint64_t{range->last} - range->first + 1);
    const std::size_t width = std::min(trim(split(text, '-').front()).size(), longest_name + 1);
    for (std::uint64_t number = range->first; number <= range->last; ++number) {
      numbers.push_back(fmt::format("{:0{}}", number, width));
    }
  }
  return numbers;
}

Names combine(const Names& starts, const Names& ends) {
  check_count(starts.size() * ends.size());
  Names names;
  for (const std::string& start : starts) {
    for (const std::string& end : ends) {
      if (start.size() + end.size() > longest_name) refuse("a host name is too long");
      names.push_back(start + end);
    }
  }
  return names;
}

/// Takes one item off the front of `list`, up to a comma that is outside brackets.
Names take_item(std::string_view& list) {
  Names names{""};
  while (!list.empty() && list.front() != ',') {
    if (list.front() == '[') {
      const std::size_t close = list.find(']');
      if (close == std::string_view::npos) refuse("the node list lacks a ] in {}", quote(list));
      names = combine(names, expand_numbers(list.substr(1, close - 1)));
      list.remove_prefix(close + 1);
    } else {
      const std::string_view text = list.substr(0, list.find_first_of("[],"));
      if (text.empty()) refuse("the node list has a stray ] at {}", quote(list));
      names = combine(names, {std::string(text)});
      list.remove_prefix(text.size());
    }
  }
  if (names.front().empty()) refuse("the node list has an empty name");
  return names;
}

std::vector<Rank> expand_task_counts(std::string_view text) {
  std::vector<Rank> counts;
  for (const std::string_view item : split(text, ',')) {
    const auto parts = split(item, '(');
    const auto count = parse_number<Rank>(parts.front());
    const auto repeats = parts.size() == 1 ? 1 : parse_number<Rank>(trim(parts.back(), "x)"));
    if (!count || !repeats || parts.size() > 2) refuse("{} is not a task count", quote(item));
    check_count(counts.size() + *repeats);
    counts.insert(counts.end(), *repeats, *count);
  }
  return counts;
}

}  // namespace

std::vector<std::string> expand_node_list(std::string_view list) {
  Names names;
  for (;; list.remove_prefix(1)) {
    std::ranges::move(take_item(list), std::back_inserter(names));
    check_count(names.size());
    if (list.empty()) return names;
  }
}

std::string hosts_from_slurm(std::string_view node_list, std::string_view tasks_per_node,
                             Rank block_size) {
  const Names names = expand_node_list(node_list);
  const std::vector<Rank> counts = expand_task_counts(tasks_per_node);
  if (names.size() != counts.size()) {
    refuse("Slurm names {} nodes but gives task counts for {}", names.size(), counts.size());
  }
  if (std::accumulate(counts.begin(), counts.end(), std::uint64_t{0}) > max_ranks) {
    refuse("a job has at most {} ranks", max_ranks);
  }
  std::string hosts;
  for (Rank dealt = 0, most = std::ranges::max(counts); dealt < most; dealt += block_size) {
    for (std::size_t i = 0; i < names.size(); ++i) {
      if (counts[i] <= dealt) continue;
      hosts += fmt::format("{} slots={}\n", names[i], std::min(counts[i] - dealt, block_size));
    }
  }
  return hosts;
}

}  // namespace landfall::bootstrap
