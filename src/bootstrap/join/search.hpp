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
};

/// Fetches the roster of a running job. Empty if some rank's first process is gathering still, as
/// when the root died before it could tell anyone. Throws if the job has ended.
std::optional<Roster> find_running_job(Joiner& joiner, const Search& search);

}  // namespace landfall::bootstrap
