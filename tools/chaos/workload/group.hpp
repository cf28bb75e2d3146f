#pragma once

#include "chaos/workload/plan.hpp"
#include "chaos/workload/stage.hpp"

namespace landfall::chaos {

/// Posts this rank's part of the collective that `leader` has started, and checks the result.
void take_part(Stage& stage, const Plan& plan, Rank leader);

}  // namespace landfall::chaos
