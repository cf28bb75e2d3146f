#pragma once

#include <chrono>

#include "bench/scenarios/scenario.hpp"

namespace landfall::bench {

/// Starts this program as the ranks of a local job, with its own command line and then `options`.
/// Returns rank 0's figures and the job's wall time. Throws if a rank fails or time runs out.
Figures run_local_job(const System& system, const Scenario& scenario, const Parameters& parameters,
                      const std::vector<std::string>& options, std::chrono::seconds time_limit);

/// Runs one rank's part in this process. Null except on rank 0.
Figures run_as_rank(const System& system, const Scenario& scenario, Parameters parameters);

}  // namespace landfall::bench
