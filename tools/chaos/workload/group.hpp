#pragma once

#include "chaos/workload/context.hpp"
#include "chaos/workload/plan.hpp"

namespace landfall::chaos {

/// Posts this rank's part of the collective that `leader` has started, and checks the result.
void take_part(Context& context, const Plan& plan, Rank leader);

}  // namespace landfall::chaos
