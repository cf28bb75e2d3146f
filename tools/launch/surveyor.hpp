#pragma once

#include <optional>
#include <string>
#include <vector>

#include "launch/rank_set.hpp"

namespace landfall::launch {

/// Finds the ranks that hang, by running `landfall status` on the job every so often. That is a
/// process of its own since it may have to enter the ranks' network, and waits for silent ranks.
///
/// A rank hangs when the job has lost it, and its host takes the launcher's calls but its process
/// does not answer them. So a rank behind a bad link, where a new process would be too, is spared.
class Surveyor {
 public:
  /// `location` has the variables with which `status` finds the job.
  Surveyor(const RankSet& ranks, Environment location);

  /// Empty while a survey is under way. Its end raises SIGCHLD.
  [[nodiscard]] std::optional<Clock::time_point> next_due() const;
  /// Starts a survey if one is due, or judges one that has ended.
  std::vector<Rank> find_hung_ranks();
  void note_restart(Rank rank) { silences_[rank] = 0; }

 private:
  void begin();
  std::vector<Rank> judge(const std::string& report);

  const RankSet& ranks_;
  ProcessSpec status_;
  Clock::duration period_;
  Clock::time_point due_;
  std::optional<Process> process_;
  std::vector<unsigned> silences_;  // For each rank, the surveys in a row that it has not answered.
};

}  // namespace landfall::launch
