#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "launch/base/ranks.hpp"

namespace landfall::launch {

/// Finds the ranks that stay stopped by a signal. One is killed if it can be replaced, or if the
/// job is left with nothing else. Looks are counted, and none while the whole job is stopped, so
/// such a pause ends nothing.
class StoppedRanks {
 public:
  StoppedRanks(Ranks& ranks, bool recovers) : ranks_(ranks), recovers_(recovers) {}

  /// Returns those to kill, each with the reason. It does nothing until the next look is due.
  std::map<Rank, std::string> look(const std::set<Rank>& live, bool can_replace,
                                   bool have_some_ended);
  [[nodiscard]] bool are_all_stopped(const std::set<Rank>& live) const;
  /// The rank has a new process.
  void forget(Rank rank) { stopped_for_.erase(rank); }
  /// A rank has failed by itself, and these go on without it.
  void note_failure(const std::set<Rank>& live) { outlasting_.assign(live.begin(), live.end()); }

 private:
  Ranks& ranks_;
  bool recovers_;
  Clock::time_point next_look_;
  std::map<Rank, Clock::duration> stopped_for_;
  /// They have been stopped ever since another failed, and so not by a pause of the whole job.
  std::vector<Rank> outlasting_;
};

}  // namespace landfall::launch
