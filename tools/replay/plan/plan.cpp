#include "replay/plan/plan.hpp"

#include <algorithm>
#include <limits>
#include <stdexcept>
#include <tuple>

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "common/random.hpp"

namespace landfall::replay {
namespace {

constexpr double us_per_second = 1e6;
constexpr Position unplaced = std::numeric_limits<Position>::max();
constexpr double top_priority = 2e9;
/// Hosts differ in their cores, but both ends of a block must choose the same way for it.
constexpr std::uint32_t usual_cores = 32;

double longest(const std::vector<double>& paths) {
  return paths.empty() ? 0 : std::ranges::max(paths);
}

}  // namespace

Plan::Plan(const Graph& graph, const Machine& machine, Planners planners)
    : graph_(graph),
      totals_{.machine = machine, .tasks = graph.size(), .edges = graph.edges()},
      cores_for_relays_(planners == Planners::one ? machine.cores : usual_cores),
      consumers_(graph.size(), graph.size(), [&](Row row) { return graph.inputs(row); }) {
  rank_.reserve(graph.size());
  for (Row row = 0; row < graph.size(); ++row) {
    const Task& task = graph.task(row);
    rank_.push_back(task.rank % machine.ranks);
    std::uint64_t& hash = totals_.fingerprint;
    for (const std::uint64_t field : {task.id, task.work_us, task.bytes})
      hash = common::mix(hash ^ field);
    for (const Row input : graph.inputs(row)) hash = common::mix(hash ^ input);
    hash = common::mix(hash + rank_.back());
  }
  order_tasks();
  measure_paths();
  measure_loads();
}

/// The file's order, except that a task without inputs waits for its first consumer. A file that
/// lists all its sources first would otherwise have them all in memory at once.
void Plan::order_tasks() {
  position_.assign(graph_.size(), unplaced);
  rows_of_rank_.resize(totals_.machine.ranks);
  Position next = 0;
  const auto place = [&](Row row) {
    if (position_[row] != unplaced) return;
    position_[row] = next++;
    rows_of_rank_[rank_[row]].push_back(row);
  };
  for (Row row = 0; row < graph_.size(); ++row) {
    if (graph_.inputs(row).empty() && !consumers_.of(row).empty()) continue;
    for (const Row input : graph_.inputs(row)) place(input);
    place(row);
  }
}

std::vector<double> Plan::tails_us(std::uint64_t burst_bytes) const {
  std::vector<double> tails(graph_.size());
  for (Row row = graph_.size(); row-- > 0;) {
    const std::uint64_t bytes = graph_.task(row).bytes;
    const double travel_us = hop_us + totals_.machine.link_us(bytes - std::min(bytes, burst_bytes));
    double after_us = 0;
    for (const Row consumer : consumers_.of(row)) {
      const bool crosses = rank_[consumer] != rank_[row];
      after_us = std::max(after_us, tails[consumer] + (crosses ? travel_us : 0));
    }
    tails[row] = static_cast<double>(graph_.task(row).work_us) + after_us;
  }
  return tails;
}

void Plan::measure_paths() {
  tail_us_ = tails_us(0);
  const double longest_us = longest(tail_us_);
  totals_.critical_path_seconds = longest_us / us_per_second;
  priority_per_us_ = top_priority / std::max(longest_us, top_priority);
}

Totals Plan::totals_with_burst(std::uint64_t burst_bytes) const {
  Totals totals = totals_;
  totals.allow_for_burst(burst_bytes);
  totals.critical_path_seconds = longest(tails_us(burst_bytes)) / us_per_second;
  return totals;
}

void Plan::measure_loads() {
  struct Load {
    double work_us = 0;
    double in_us = 0;
    Row last_received = unplaced;
  };
  std::vector<Load> loads(totals_.machine.ranks);
  std::vector<std::uint64_t> bytes_out(totals_.machine.ranks);
  for (Row row = 0; row < graph_.size(); ++row) {
    const Task& task = graph_.task(row);
    Load& source = loads[rank_[row]];
    source.work_us += static_cast<double>(task.work_us);
    for (const Row consumer : consumers_.of(row)) {
      Load& destination = loads[rank_[consumer]];
      if (&destination == &source) continue;
      ++totals_.crossing_edges;
      if (destination.last_received == row) continue;
      destination.last_received = row;
      bytes_out[rank_[row]] += task.bytes;
      destination.in_us += totals_.machine.link_us(task.bytes);
      ++totals_.transfers;
      totals_.bytes += task.bytes;
    }
  }
  const auto busiest_seconds = [&](double Load::*us) {
    return std::ranges::max(loads, {}, us).*us / us_per_second;
  };
  totals_.compute_seconds = busiest_seconds(&Load::work_us) / totals_.machine.cores;
  totals_.link_in_seconds = busiest_seconds(&Load::in_us);
  choose_relayed_blocks(bytes_out, busiest_seconds(&Load::work_us));
}

/// Relays move load from the owner's link to its consumers', and cost each block a few round trips.
/// So they pay only for the large blocks of a hub: a rank that sends well over the mean, and enough
/// to matter beside the graph's other limits.
void Plan::choose_relayed_blocks(const std::vector<std::uint64_t>& bytes_out,
                                 double most_work_seconds) {
  constexpr std::uint64_t least_relayed_bytes = 128 << 10;
  constexpr std::uint64_t least_saved_bytes = 1'000'000;
  const Machine& machine = totals_.machine;
  Totals common = totals_;
  common.compute_seconds = most_work_seconds / cores_for_relays_;
  const double other_limits_us = common.lower_bound_seconds() * us_per_second;
  const auto is_hub = [&](Rank rank) {
    return bytes_out[rank] > totals_.bytes / machine.ranks * 3 / 2 &&
           (machine.link_bits_per_second == 0 ||
            machine.link_us(bytes_out[rank]) > other_limits_us / 2);
  };
  is_relayed_.resize(graph_.size());
  std::vector<std::uint64_t> relieved = bytes_out;
  std::vector<Part::Send> sends;
  for (Row row = 0; row < graph_.size(); ++row) {
    const std::uint64_t bytes = graph_.task(row).bytes;
    if (bytes < least_relayed_bytes || !is_hub(rank_[row])) continue;
    sends.clear();
    append_sends(row, sends);
    is_relayed_[row] = sends.size() * bytes >= bytes + least_saved_bytes;
    if (is_relayed_[row]) relieved[rank_[row]] -= (sends.size() - 1) * bytes;
  }
  totals_.link_out_seconds = machine.link_us(std::ranges::max(relieved)) / us_per_second;
}

std::int32_t Plan::priority(Row row) const {
  return static_cast<std::int32_t>(tail_us_[row] * priority_per_us_);
}

/// One send for each other rank with a consumer, as urgent as the most urgent of them.
void Plan::append_sends(Row row, std::vector<Part::Send>& sends) const {
  const auto first = std::ssize(sends);
  for (const Row consumer : consumers_.of(row)) {
    if (rank_[consumer] == rank_[row]) continue;
    sends.push_back({rank_[consumer], priority(consumer), position_[consumer]});
  }
  if (std::ssize(sends) - first < 2) return;

  std::ranges::sort(sends.begin() + first, sends.end(), {}, &Part::Send::destination);
  auto merged = sends.begin() + first;
  for (auto send = merged + 1; send != sends.end(); ++send) {
    if (send->destination != merged->destination) *++merged = *send;
    merged->priority = std::max(merged->priority, send->priority);
    merged->needed_at = std::min(merged->needed_at, send->needed_at);
  }
  sends.erase(merged + 1, sends.end());
  std::ranges::sort(sends.begin() + first, sends.end(), {}, [](const Part::Send& send) {
    return std::pair(-send.priority, send.needed_at);
  });
}

Part Plan::part(Rank rank) const {
  const std::vector<Row>& rows = rows_of_rank_[rank];
  Part part{.totals = totals_, .rank = rank};
  absl::flat_hash_map<Row, BlockIndex> block_of(rows.size());
  const auto add_block = [&](Row row, std::int32_t priority) {
    const Task& task = graph_.task(row);
    const auto [entry, is_new] = block_of.try_emplace(row, part.blocks.size());
    if (is_new) {
      part.blocks.push_back(
          {task.id, task.bytes, position_[row], rank_[row], priority, is_relayed_[row] ? 1U : 0U});
    }
    return entry->second;
  };

  for (const Row row : rows) add_block(row, priority(row));
  for (const Row row : rows) {
    for (const Row input : graph_.inputs(row)) {
      const BlockIndex block = add_block(input, 0);
      part.inputs.push_back(block);
      part.blocks[block].priority = std::max(part.blocks[block].priority, priority(row));
    }
    append_sends(row, part.sends);
    if (std::max(part.inputs.size(), part.sends.size()) > max_tasks) {
      throw std::length_error(fmt::format("rank {} has over {} edges", rank, max_tasks));
    }
    part.tasks.push_back({graph_.task(row).work_us, static_cast<std::uint32_t>(part.inputs.size()),
                          static_cast<std::uint32_t>(part.sends.size())});
  }
  return part;
}

}  // namespace landfall::replay
