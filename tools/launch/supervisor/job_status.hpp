#pragma once

#include <optional>
#include <span>
#include <string>
#include <tuple>

#include "bootstrap/notes.hpp"
#include "launch/base/ending.hpp"
#include "launch/process/command.hpp"
#include "membership/history.hpp"

// A job's exit status, as a function of how its processes ended and of its log. Each failure
// counts until the log shows that the job has made up for it. docs/reference/running.md has the
// rules.
namespace landfall::launch {

/// What the user has asked of the job, and whether it was given the time.
struct Demands {
  Rank min_ranks = 0;
  bool must_be_joined = false;  ///< The ranks are known to run a program that uses Landfall.
  bool has_recovery = false;    ///< Otherwise no failure is to be outlived.
  int signal = 0;               ///< By which the launcher has ended the job.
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

/// The ranks that have closed their nodes, and that the others have then begun a view without.
std::vector<Rank> early_leavers(const membership::Job& stage);

/// Whether the launcher has begun that stage, to go on with the one before it.
bool is_resume(std::size_t stage, const membership::History& log);

/// A script names its stages, and may have more to do after each. That of a single rank need not
/// name them.
bool may_be_part_of_a_script(const membership::Job& stage, const membership::History& log);

}  // namespace landfall::launch
