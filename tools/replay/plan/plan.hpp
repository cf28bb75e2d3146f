#pragma once

#include <cstdint>
#include <vector>

#include "replay/graph/graph.hpp"
#include "replay/plan/consumers.hpp"
#include "replay/plan/part.hpp"

namespace landfall::replay {

/// A graph laid out on a machine: its order, priorities and lower bound, in linear time.
class Plan {
 public:
  /// Who plans a job's parts.
  enum class Planners : std::uint8_t { one, each_host };

  /// `graph` must outlive the plan.
  Plan(const Graph& graph, const Machine& machine, Planners planners = Planners::one);

  [[nodiscard]] const Totals& totals() const { return totals_; }
  /// With the bound for links that pass `burst_bytes` at once after a rest, as shaped ones do.
  [[nodiscard]] Totals totals_with_burst(std::uint64_t burst_bytes) const;
  /// Takes time in proportion to the part. Any number of threads may call it at once.
  [[nodiscard]] Part part(Rank rank) const;

 private:
  [[nodiscard]] std::int32_t priority(Row row) const;
  /// For each task, the longest path from its start to the graph's end.
  [[nodiscard]] std::vector<double> tails_us(std::uint64_t burst_bytes) const;
  void append_sends(Row row, std::vector<Part::Send>& sends) const;

  void order_tasks();
  void measure_paths();
  void measure_loads();
  void choose_relayed_blocks(const std::vector<std::uint64_t>& bytes_out, double most_work_seconds);

  const Graph& graph_;
  Totals totals_;
  std::uint32_t cores_for_relays_;
  std::vector<Rank> rank_;
  Consumers consumers_;
  std::vector<Position> position_;
  std::vector<std::vector<Row>> rows_of_rank_;  ///< By position.
  std::vector<double> tail_us_;
  std::vector<bool> is_relayed_;
  double priority_per_us_ = 1;
};

}  // namespace landfall::replay
