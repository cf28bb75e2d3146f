#pragma once

#include <string>

namespace landfall::sim::plane {

/// Runs the real `landfall keeper` or `landfall retire`. It throws where that prints an error.
void run_command(const std::string& arguments);

}  // namespace landfall::sim::plane
