#pragma once

#include <chrono>

#include "landfall/options.hpp"

namespace landfall::bootstrap {

/// Fills in `options` from the variables, unchecked. It keeps the ways of meeting that are set and,
/// with `has_place`, the rank and size, since what the variables must say depends on those.
Options read_environment(Options options, bool has_place);

/// Whether it is the id that `srun` or `mpirun` gave when it started this process.
bool is_id_of_own_step(const std::string& id);

/// That id, whatever the job's own, if this many ranks were started together. Otherwise empty.
std::string step_of_whole_job(Rank size);
/// For one that no option stands for. Empty if it is not set.
std::string launchers_variable(const char* name);

/// The value that `run --hosts` gives a restart's switches, so that they differ from the user's 1.
inline constexpr const char* on_by_launcher = "launcher";
bool is_on_by_launcher(const char* variable_name);

/// For a launcher, whose other variables may be valid only on the ranks' hosts.
std::chrono::milliseconds peer_timeout_from_environment();

}  // namespace landfall::bootstrap
