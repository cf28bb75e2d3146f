#pragma once

#include <array>
#include <map>
#include <mutex>
#include <set>
#include <utility>

#include "launch/rank_set.hpp"
#include "membership/job.hpp"

namespace landfall::launch {

/// Holds back a final commit until what the remote ranks have printed so far has come here. After
/// that commit nothing can make a result again, so one that was stuck
/// in a dead connection would be lost for good. The proof is an echo, which each host is told to
/// add to its rank's two streams.
class OutputGate {
 public:
  /// For the keeper's thread, which asks until it is true.
  bool may_finish(const membership::Job& stage);

  /// For the supervisor. Returns when to call it again at the latest.
  Clock::time_point look_after(RankSet& ranks, const std::set<Rank>& live);
  /// Whether the rank's present process may have output from before a final commit on its way.
  [[nodiscard]] bool is_owed_output(const RankSet& ranks, Rank rank) const;

 private:
  /// An echo that one process of a rank has been asked for.
  struct Echo {
    std::size_t number = 0;
    unsigned restarts = 0;
    // Of its standard output and error.
    std::array<std::uint64_t, 2> bytes{};
    std::array<Clock::time_point, 2> grown_at{Clock::now(), Clock::now()};

    [[nodiscard]] bool is_missing(const RankSet& ranks, Rank rank) const;
    bool is_worth_a_wait(const RankSet& ranks, Rank rank);
  };

  std::mutex mutex_;
  /// The number of the request of each stage and view. They count from 1.
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::size_t> requests_;
  std::size_t granted_ = 0;

  // Only the supervisor uses these.
  std::size_t echo_ = 0;  ///< The request for which the hosts were last asked.
  Clock::time_point asked_at_;
  std::map<Rank, Echo> awaited_;
  std::map<Rank, Echo> owed_;  ///< A commit has gone ahead without these.
};

}  // namespace landfall::launch
