#pragma once

#include <cstddef>
#include <set>
#include <string>
#include <vector>

#include "launch/rank_set.hpp"

namespace landfall::launch {

/// What remote ranks have said of their joins, as notes for their restarts.
class RestartNotes {
 public:
  explicit RestartNotes(const RankSet& ranks) : ranks_(ranks), histories_(ranks.size()) {}

  /// Call it when the rank's process has ended. See `bootstrap::launcher_notes`.
  std::vector<std::string> make_for(Rank rank);
  /// As of the last `make_for`.
  [[nodiscard]] bool has_any_joined() const { return has_any_joined_; }

 private:
  struct History {
    std::size_t earlier_joins = 0;  ///< By the rank's earlier processes.
    std::set<std::string> passed;
  };

  const RankSet& ranks_;
  std::vector<History> histories_;
  bool has_any_joined_ = false;
};

}  // namespace landfall::launch
