#pragma once

#include <vector>

#include "cli/status/activity.hpp"

namespace landfall::cli::status {

/// One that holds others up.
struct SlowRank {
  RankLoad load;
  /// The share in which it stands out most. Null if its tasks take longer than they should.
  double RankLoad::*sign;
  double typical;  ///< That share or pace in the median rank, or in those that wait for it.
  bool is_against_waiters = false;
  bool has_more_tasks = false;  ///< They take enough more of its time to explain that.
};

/// What stands out in a job, the worst first. Something is slow only compared with its fellows, so
/// a job that is evenly loaded has nothing here, however busy it is.
struct Slowness {
  std::vector<SlowRank> ranks{};
  std::vector<SlowRank> busy_ranks{};  ///< Their tasks keep pace, so something else delays them.
  std::vector<LinkLoad> links{};
};

Slowness find_slowness(const JobLoad& job);

/// A rank's links of one direction, together.
struct Port {
  double bytes_per_second = 0;
  double congested = 0;  ///< Summed, so it may exceed 1.
  std::vector<const LinkLoad*> links{};
};

/// Indexed by rank. `end` is `from` for what ranks send, and `to` for what they receive.
std::vector<Port> ports_of(const JobLoad& job, Rank LinkLoad::*end);

}  // namespace landfall::cli::status
