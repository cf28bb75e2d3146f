#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "launch/base/ranks.hpp"
#include "membership/job.hpp"

namespace landfall::launch {

/// Finds the ranks that stay stopped by a signal. One is killed if it can be replaced and a member
/// is known to run, if it keeps the job from resuming, or if the job is left with nothing else and
/// has no checkpoint. Looks are counted, and no others, so a pause of the whole job ends nothing,
/// and takes no checkpoint whatever else happens in it.
class StoppedRanks {
 public:
  struct Situation {
    const membership::Job* job = nullptr;  ///< The newest stage, if one has begun.
    bool can_replace = false;
    bool have_some_ended = false;
    /// The stopped may have the last copies of a part, and so get a whole outage's time more.
    bool misses_a_part = false;
  };

  StoppedRanks(Ranks& ranks, bool recovers) : ranks_(ranks), recovers_(recovers) {}

  /// Returns those to kill, each with the reason. It does nothing until the next look is due.
  std::map<Rank, std::string> look(const std::set<Rank>& live, const Situation& situation);
  [[nodiscard]] bool are_all_stopped(const std::set<Rank>& live) const;
  /// The rank has a new process.
  void forget(Rank rank) {
    stopped_for_.erase(rank);
    given_up_.erase(rank);
  }
  /// A process has failed. `has_a_folder` if a resume could go on from its checkpoints.
  void note_end(const Ending& end, const std::set<Rank>& live, bool has_a_folder);
  /// A rank has failed by itself, and these go on without it.
  void note_failure(const std::set<Rank>& live) { outlasting_.assign(live.begin(), live.end()); }

 private:
  [[nodiscard]] bool runs_as_a_member(Rank rank, const membership::Job* job) const;
  [[nodiscard]] bool blocks_a_resume(Rank rank, const membership::Job* job) const;

  Ranks& ranks_;
  bool recovers_;
  Clock::time_point next_look_;
  std::map<Rank, Clock::duration> stopped_for_;
  /// They have been stopped ever since another failed, and so not by a pause of the whole job.
  std::vector<Rank> outlasting_;
  /// They have been stopped ever since a member exited for a lost peer, and so was running.
  std::set<Rank> given_up_;
  bool has_a_folder_ = false;
};

}  // namespace landfall::launch
