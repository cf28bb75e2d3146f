#pragma once

#include <string>

namespace landfall::bench {

/// Gives every TCP socket that this process makes from now on the named congestion control. The
/// peers have no such setting; their sites choose it by sysctl, which a benchmark must not touch.
void use_congestion_control(const std::string& name);

}  // namespace landfall::bench
