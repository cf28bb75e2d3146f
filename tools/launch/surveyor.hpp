#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "launch/rank_set.hpp"

namespace landfall::launch {

/// The process groups in which a signal has stopped some process, as one under a rank's script.
std::set<pid_t> groups_with_a_stopped_process(bool must_have_a_node = false);
/// Whether a signal has stopped `process`, and it descends from `ancestor`.
bool is_stopped_below(pid_t ancestor, pid_t process);
/// Empty unless a signal keeps a task's `shell` from ending, by having stopped its child, or a
/// descendant that has a node or has `joined`. The text changes whenever that process has run.
std::string stop_that_holds(pid_t shell, pid_t joined);

/// Finds the ranks that hang, by running `landfall status` on the job every so often. That is a
/// process of its own since it may have to enter the ranks' network, and waits for silent ranks.
///
/// A rank hangs when the job has lost it, or a replacement waits for it beyond `peer_timeout`, and
/// its host takes the launcher's calls but its process does not answer them. For a rank on another
/// host, that is only a suspicion.
class Surveyor {
 public:
  /// `location` has the variables with which `status` finds the job.
  Surveyor(const RankSet& ranks, Environment location);

  /// Empty while a survey is under way. Its end raises SIGCHLD.
  [[nodiscard]] std::optional<Clock::time_point> next_due() const;
  /// Starts a survey if one is due, or judges one that has ended.
  std::vector<Rank> find_hung_ranks();
  void note_restart(Rank rank) {
    silences_[rank] = 0;
    is_rejoining_[rank] = true;
    restarted_during_survey_.insert(rank);
  }

 private:
  void begin();
  [[nodiscard]] bool is_a_replacement_waiting(const nlohmann::json& reports);
  /// Takes what `status --json` has printed, and returns the ranks that hang.
  std::vector<Rank> judge(const std::string& report);

  const RankSet& ranks_;
  ProcessSpec status_;
  Clock::duration period_;
  Clock::time_point due_;
  std::optional<Process> process_;
  std::vector<unsigned> silences_;  // For each rank, the surveys in a row that it has not answered.
  std::vector<Clock::duration> silent_for_;
  Clock::time_point judged_at_ = Clock::now();
  std::vector<bool> is_rejoining_;  // It has been restarted, and not been seen to run since.
  std::set<Rank> restarted_during_survey_;  // Their reports may be those of earlier processes.
};

}  // namespace landfall::launch
