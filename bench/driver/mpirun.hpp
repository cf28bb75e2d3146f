#pragma once

#include <chrono>
#include <string>

#include "launch/commands/local_job.hpp"

namespace landfall::bench {

/// Open MPI's own launcher at `path`, placing each rank where `job` would have: see
/// `System::launcher`.
launch::Command mpirun(const std::string& path, const launch::LocalJob& job,
                       const launch::Command& program, std::chrono::seconds time_limit);

}  // namespace landfall::bench
