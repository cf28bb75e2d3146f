#pragma once

#include <optional>
#include <string>

#include "bootstrap/join/joiner.hpp"

namespace landfall::bootstrap {

/// What a process knows that must not start a new job.
struct Search {
  std::string otherwise;  ///< The error, if there is no job to join.
  /// False if the others could not find this process where the directory lists it.
  bool may_gather = true;
  /// If set, only with ranks that have this `command_checksum`. Others are in another program.
  std::optional<std::uint32_t> command{};
  /// If set, only with a rank that has this `launch_checksum` and is in its first `join`.
  std::optional<std::uint32_t> launch{};
  /// Whether a rank that refuses calls may not have started yet.
  bool others_may_be_late = false;
  /// Or may be between two programs of its script, unless the launcher says that it has finished.
  bool others_may_be_between = false;
};

/// Fetches the roster of a running job. Empty if its ranks turn out to be gathering still, as they
/// are when the root died before it could tell them. Throws if the job has ended.
std::optional<Roster> find_running_job(Joiner& joiner, const Search& search);

}  // namespace landfall::bootstrap
