#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "bootstrap/launched.hpp"
#include "launch/base/ending.hpp"
#include "membership/arbiter.hpp"

namespace landfall::launch {

inline std::string stage_of_resume(unsigned count) {
  return bootstrap::resumed_stage + std::to_string(count);
}

/// What a supervisor needs of a job's processes. Their parent is this process or an agent, which
/// only reports and obeys. An end raises SIGCHLD here.
class Ranks {
 public:
  virtual ~Ranks() = default;

  [[nodiscard]] virtual Rank size() const = 0;

  /// Starts the rank's next process, in place of any present one. Throws if that fails at once.
  virtual void restart(Rank rank) = 0;
  /// Processes that start from now on get `stage_of_resume(count)`.
  virtual void resume(unsigned count) = 0;
  /// Of the present process, once it has ended.
  virtual std::optional<Ending> ending_of(Rank rank) = 0;
  /// If a signal keeps the present process stopped: its `peer_timeout`, or 0 if that is not known.
  virtual std::optional<std::chrono::milliseconds> stop_of(Rank rank) = 0;
  /// The signal that is slow to end the present process, as during a core dump. Otherwise 0.
  virtual int crash_of(Rank rank) = 0;
  /// The present process's `Notes::earlier`, as far as they are known.
  virtual std::vector<bootstrap::Notes::Failure> earlier_failures_of(Rank rank) = 0;
  virtual void kill(Rank rank) = 0;
  /// To every rank. `ends_the_job` says that none need start any more.
  virtual void pass_on(int signal_number, bool ends_the_job) = 0;

  /// For the keeper, which asks until it says yes: whether all that the ranks had printed when it
  /// first asked is safe. See launch/base/finish_gate.hpp.
  virtual membership::MayFinish finish_gate() = 0;
  /// Whether that will never say yes, since output has been lost. The job must then end, with 1.
  [[nodiscard]] virtual bool has_refused_to_finish() const = 0;

  // The rest concerns other hosts.

  [[nodiscard]] virtual bool are_remote() const { return false; }
  /// Whether its agent is. If not, nothing is known of the process, whatever `stop_of` says.
  virtual bool is_heard(Rank) { return true; }
  /// Empties its pipes once, even while nobody reads the job's output.
  virtual void take_all_output(Rank) {}
  /// Whether the rank's host is well on the way to being lost.
  virtual bool is_silent(Rank) { return false; }
  /// While this is set, none is given up, since it may have the last copies of a checkpoint.
  virtual void await_silent_hosts(bool) {}
  /// False while the present process's host has not been heard since it was told to start that.
  virtual bool may_have_begun(Rank) { return true; }
  /// Whether the process would fare better if it were started there again.
  virtual bool is_host_well(const Ending&) { return true; }
  /// False if the rank's agent is leaving or has gone, and no other can come.
  virtual bool can_restart(Rank) { return true; }
  /// Has the rank's next process start on a spare host, and names that. Empty if none is left.
  virtual std::optional<std::string> move(Rank, bool /*is_host_lost*/) { return std::nullopt; }
};

}  // namespace landfall::launch
