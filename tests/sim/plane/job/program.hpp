#pragma once

#include "landfall/options.hpp"
#include "tests/sim/plane/job/witness.hpp"

namespace landfall::sim::plane {

/// The same for every rank of a job.
struct Plan {
  Duration step_time = 300ms;
  bool do_all_commit = false;  ///< Otherwise the lowest member does.
  bool heeds_notices = false;
  bool lets_ranks_return = false;  ///< It still heeds the notice of one that has been drained.
  std::uint64_t last_step = UINT64_MAX;
};

/// The `main` of a rank, which uses only the public interface. It works in views and commits each
/// step, while a second thread sends to any rank outside the views. Returns its exit status.
int run_program(Options options, const Plan& plan, Life& life, Witness& witness);

}  // namespace landfall::sim::plane
