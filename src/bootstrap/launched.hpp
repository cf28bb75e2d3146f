#pragma once

#include <string>

#include "landfall/options.hpp"

// What a process can find out about the launcher that started it.
namespace landfall::bootstrap {

/// Whether a launcher started some other process as this rank, such as a script, which then started
/// this one. False for ranks that are started by hand.
bool is_child_of_a_rank();

/// A lone rank has nobody to meet, so each program of its script can be a job of its own. The stage
/// that it gets starts with this.
inline constexpr const char* unnamed_stage = "unnamed-program-";
std::string make_unnamed_stage();

/// A job that has lost all its ranks goes on as a new stage, since a name is used once. That stage
/// starts with this.
inline constexpr const char* resumed_stage = "resumed-";

/// `landfall run` repeats its `--stage` here if it will restart nothing. A restart could not tell
/// which of a script's programs had used that stage.
inline constexpr const char* shared_stage_variable = "LANDFALL_SHARED_STAGE";
/// In a launch of one rank, a tool with LANDFALL_SIZE=1 looks just like the rank's own program. So
/// the first of them to call this has that stage, and each later one is a new job.
Options with_a_free_stage(Options options);

}  // namespace landfall::bootstrap
