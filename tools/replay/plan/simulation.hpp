#pragma once

#include "replay/plan/dataflow.hpp"
#include "replay/plan/plan.hpp"

namespace landfall::replay {

/// The seconds that the runner's own scheduling takes when messaging is perfect: it costs no CPU,
/// links carry records first and then the most urgent bytes, at full rate, and a hop takes 10 us.
double simulate_ideal_links(const Plan& plan, const Window& window);

}  // namespace landfall::replay
