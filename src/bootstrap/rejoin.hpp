#pragma once

#include <string_view>

#include "bootstrap/newcomer.hpp"

namespace landfall::bootstrap {

/// The roster of a job that must be running already. If no rank of it answers, throws with
/// `otherwise` as the cause.
Roster find_running_job(Newcomer& me, std::string_view otherwise);

/// Puts this process in its rank's place, in `roster` and at every rank that can be reached.
/// False if the job is over instead: each of its ranks is closing or gone.
[[nodiscard]] bool take_over(Newcomer& me, Roster& roster);

}  // namespace landfall::bootstrap
