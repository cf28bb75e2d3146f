#pragma once

#include "tests/sim/launcher/job/episodes.hpp"
#include "tests/sim/plane/job/run.hpp"

namespace landfall::sim::launcher {

struct Request {
  std::uint64_t seed = 1;
  /// Empty: the seed chooses up to three, and may harm the job's end too.
  std::optional<Episode> episode{};
  std::optional<Layout> layout{};  ///< Empty: the seed chooses.
  bool is_traced = false;          ///< On standard output.
};

/// Plays one schedule in a child process. The caller must have no other threads.
plane::Outcome run_schedule(const Request& request);

}  // namespace landfall::sim::launcher
