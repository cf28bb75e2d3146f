#pragma once

#include <optional>
#include <span>
#include <string>
#include <tuple>

#include "bootstrap/notes.hpp"
#include "launch/command.hpp"
#include "membership/history.hpp"

// A job's exit status, as a function of how its processes ended and of its log. Each failure
// counts until the log shows that the job has made up for it. docs/reference/running.md has the
// rules.
namespace landfall::launch {

/// How one process of a rank ended.
struct Ending {
  enum class Cause : std::uint8_t {
    exit,       ///< `exit` says it all.
    retired,    ///< By the keeper or the user, while it still ran.
    host_lost,  ///< Its agent was lost first.
    shut_out,   ///< It was a restart, and never got back into the job.
    drained,    ///< It left as the job's plan said.
    launcher,   ///< The job was being ended, by a signal or an abort.
  };
  /// What was done about a failure.
  enum class Remedy : std::uint8_t { none, restarted, left_out };

  Rank rank = 0;
  Exit exit{};
  Cause cause = Cause::exit;
  Remedy remedy = Remedy::none;
  bootstrap::Notes notes{};
  /// The index in `History::jobs` of the rank's newest stage at the time. Empty before the first.
  std::optional<std::size_t> stage{};
  std::uint32_t generation = 0;  ///< Of the rank in that stage.

  /// Sets the last two, for a process that has just ended.
  void locate_in(const membership::History& log);
  /// Whether the program failed by itself, and was not ended from outside.
  [[nodiscard]] bool is_own_failure() const;
  [[nodiscard]] std::string describe() const;

  static auto fields(auto& m) {
    return std::tie(m.rank, m.exit, m.cause, m.remedy, m.notes.sum, m.stage, m.generation);
  }
};

/// What the user has asked of the job, and whether it was given the time.
struct Demands {
  Rank min_ranks = 0;
  bool must_be_joined = false;  ///< The ranks are known to run a program that uses Landfall.
  /// The launcher has ended the job unasked. A rank that obliges with 0 has not done its work.
  bool was_cut_short = false;
};

struct JobStatus {
  int code = 0;
  std::string reason{};  ///< Empty if the message about a rank's end or an abort has given it.
};

/// `endings` has every process that was started, in the order in which their ends were seen.
JobStatus status_of(std::span<const Ending> endings, const membership::History& log,
                    const Demands& demands = {});

/// Whether no remedy can make up for this failure, so that no process should be started for it.
bool is_beyond_remedy(const Ending& ending, const membership::History& log);

/// A script names its stages, and may have more to do after each. That of a single rank need not
/// name them.
bool may_be_part_of_a_script(const membership::Job& stage, const membership::History& log);

}  // namespace landfall::launch
