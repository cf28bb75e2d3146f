#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace landfall::checkpoint {

/// The runs that have led to a checkpoint, after the one that began its history. Two runs may go on
/// from copies of one checkpoint, so a lower number alone does not show an ancestor.
struct Lineage {
  struct Turn {
    std::uint64_t first = 0;  ///< The number of the run's first checkpoint.
    std::uint64_t run = 0;
  };

  /// Of the checkpoint with that number among the ancestors. 0 for a history's first run, and for
  /// those of releases that named none.
  [[nodiscard]] std::uint64_t run_at(std::uint64_t number) const {
    const auto next = std::ranges::upper_bound(turns, number, {}, &Turn::first);
    return next == turns.begin() ? 0 : std::prev(next)->run;
  }

  /// A checkpoint from before the turns that it remembers is no longer known for an ancestor.
  void add(const Turn& turn) {
    constexpr std::size_t most_turns = 4096;
    if (turns.size() >= most_turns) turns.erase(turns.begin());
    turns.push_back(turn);
  }

  std::vector<Turn> turns{};
};

}  // namespace landfall::checkpoint
