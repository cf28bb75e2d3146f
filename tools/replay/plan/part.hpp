#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "landfall/types.hpp"

namespace landfall::replay {

/// What the bound charges for each hop between ranks, besides its bytes.
inline constexpr double hop_us = 10;
inline constexpr std::uint64_t max_record_bytes = 4096;

/// What a graph is planned for.
struct Machine {
  Rank ranks = 1;
  std::uint32_t cores = 1;          ///< Of each rank.
  double link_bits_per_second = 0;  ///< 0: unshaped, so that bytes cost nothing in the bound.

  [[nodiscard]] double link_us(std::uint64_t bytes) const {
    return link_bits_per_second == 0 ? 0 : 8e6 * static_cast<double>(bytes) / link_bits_per_second;
  }
};

/// What holds for the whole graph on its machine. Every part carries a copy.
struct Totals {
  Machine machine{};
  std::uint64_t fingerprint = 0;  ///< Differs between graphs, so that ranks notice a mix-up.
  std::uint64_t tasks = 0;
  std::uint64_t edges = 0;
  std::uint64_t crossing_edges = 0;
  std::uint64_t transfers = 0;
  std::uint64_t bytes = 0;  ///< Of the transfers.
  double critical_path_seconds = 0;
  double compute_seconds = 0;   ///< The busiest rank's work over its cores.
  double link_out_seconds = 0;  ///< The busiest outgoing link. A relayed block counts once.
  double link_in_seconds = 0;   ///< The busiest incoming link.
  double ideal_seconds = 0;     ///< The same scheduler over ideal links. 0: not simulated.

  [[nodiscard]] double lower_bound_seconds() const {
    return std::max({critical_path_seconds, compute_seconds, link_out_seconds, link_in_seconds});
  }
  /// Lowers the bound for links that pass `burst_bytes` at once after a rest. Without the graph,
  /// any transfer may lie on the critical path: `Plan::totals_with_burst` knows better.
  void allow_for_burst(std::uint64_t burst_bytes) {
    const auto lower = [&](double& seconds, std::uint64_t free_bytes) {
      seconds = std::max(0.0, seconds - machine.link_us(free_bytes) / 1e6);
    };
    lower(critical_path_seconds, std::min(bytes, transfers * burst_bytes));
    lower(link_out_seconds, burst_bytes);
    lower(link_in_seconds, burst_bytes);
  }
  /// The bound carries over to another number of cores. The simulated time does not.
  void set_cores(std::uint32_t cores) {
    if (cores == machine.cores) return;
    compute_seconds *= static_cast<double>(machine.cores) / cores;
    machine.cores = cores;
    ideal_seconds = 0;
  }
};

/// A task's place in one order, shared by all ranks, in which each task follows its inputs.
using Position = std::uint32_t;
/// An index into `Part::blocks`. Task i of a part produces block i.
using BlockIndex = std::uint32_t;

/// Above that of any task.
inline constexpr std::int32_t urgent_priority = INT32_MAX;

/// All that one rank needs to know of a graph.
struct Part {
  struct Block {
    std::uint64_t task_id;
    std::uint64_t bytes;
    Position position;  ///< Of its producer. It is also the tag that the block travels under.
    Rank source;
    std::int32_t priority;         ///< Of its producer or, if that is remote, of its transfer.
    std::uint32_t is_relayed = 0;  ///< 1 if its consumers may pass it on to each other.
  };
  struct Task {
    std::uint64_t work_us;
    std::uint32_t inputs_end;
    std::uint32_t sends_end;
  };
  struct Send {
    Rank destination;
    std::int32_t priority;
    Position needed_at;  ///< Of the destination's first consumer.
  };

  Totals totals{};
  Rank rank = 0;
  bool knows_relays = true;     ///< False for a part of version 1, in which no block is relayed.
  std::vector<Task> tasks{};    ///< By position.
  std::vector<Block> blocks{};  ///< The tasks' own, then incoming ones in order of first use.
  std::vector<BlockIndex> inputs{};
  std::vector<Send> sends{};  ///< Each task's by falling priority.

  [[nodiscard]] bool is_incoming(BlockIndex block) const { return block >= tasks.size(); }
  [[nodiscard]] std::span<const BlockIndex> inputs_of(BlockIndex task) const {
    return {inputs.data() + (task == 0 ? 0 : tasks[task - 1].inputs_end),
            inputs.data() + tasks[task].inputs_end};
  }
  [[nodiscard]] std::uint32_t sends_begin(BlockIndex task) const {
    return task == 0 ? 0 : tasks[task - 1].sends_end;
  }
};

}  // namespace landfall::replay
