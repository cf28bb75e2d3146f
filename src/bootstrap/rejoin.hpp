#pragma once

#include <string_view>

#include "bootstrap/joiner.hpp"

namespace landfall::bootstrap {

/// Fetches the roster of a running job. If no rank answers, throws with `otherwise` as the cause.
Roster find_running_job(Joiner& joiner, std::string_view otherwise);

/// Puts this process in its rank's place, in `roster` and at every rank that can be reached.
/// False if the job is over instead: each of its ranks is closing or gone.
[[nodiscard]] bool take_over(Joiner& joiner, Roster& roster);

}  // namespace landfall::bootstrap
