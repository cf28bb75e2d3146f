#pragma once

#include <absl/functional/function_ref.h>

#include "tests/sim/checkers/history.hpp"

namespace landfall::sim {

/// Works out, from the faults alone, when other ranks could stand in for a link that was cut.
class Reach {
 public:
  struct Span {
    Time start;
    Time end;
  };

  explicit Reach(const History& history);

  /// The parts of the cut in which no chain of running ranks joined its two ends, so that no proof
  /// of one could reach the other.
  std::vector<Span> partitions_during(const Fault& cut);
  /// The parts of a link's fault in which no third rank could have carried a detour.
  std::vector<Span> without_detour_during(const Fault& fault);
  std::vector<Span> with_detour_during(const Fault& fault);
  /// Whether a detour was there for the taking all that time: nothing happened in the whole job
  /// but cuts of this one link.
  [[nodiscard]] bool is_only_a_dead_link(Rank one, Rank other, Span span) const;

 private:
  /// The job between two changes.
  struct Era {
    std::vector<bool> is_cut;  ///< For each pair, in either direction.
    std::vector<bool> runs;
    std::vector<Rank> side;  ///< The same for all running ranks that a chain joins.
  };

  const Era& era_at(Time time);
  [[nodiscard]] std::vector<bool> running_at(Time time) const;
  [[nodiscard]] std::vector<Rank> sides_of(const Era& era) const;
  [[nodiscard]] bool has_detour(const Era& era, Rank one, Rank other) const;
  std::vector<Span> parts_of(const Fault& fault, absl::FunctionRef<bool(const Era&)> is_chosen);
  [[nodiscard]] std::size_t pair(Rank from, Rank to) const { return from * history_.size + to; }

  const History& history_;
  std::map<Time, std::optional<Era>> eras_;  ///< By their starts. Each is worked out when needed.
};

}  // namespace landfall::sim
