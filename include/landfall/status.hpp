#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include "landfall/options.hpp"

namespace landfall {

/// What one rank said when asked from outside the job.
struct RankStatus {
  enum class State : std::uint8_t { running, joining, closing, silent };

  State state = State::silent;
  std::string address{};    ///< Where it answered.
  std::string report{};     ///< From a running rank: `to_json` of its snapshot.
  std::string problem{};    ///< Of a silent rank: what happened at each of its addresses.
  bool is_retired = false;  ///< Of a silent rank: the job has no process for it.
};

/// Reads only the variables that say where a job is, for a process that is not one of its ranks.
LANDFALL_API Options job_from_environment();

/// Asks every rank of the job that `job` locates, many at a time, and blocks until each has
/// answered or had `timeout` to. The result is indexed by rank. Throws `Exception` if the job's
/// folder, hosts file or secret cannot be read.
LANDFALL_API std::vector<RankStatus> ask_status(const Options& job,
                                                std::chrono::milliseconds timeout);

}  // namespace landfall
