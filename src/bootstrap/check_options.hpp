#pragma once

#include "landfall/options.hpp"

namespace landfall::bootstrap {

/// Throws `Exception`, naming the field and its variable, unless every value is within its limits.
void check_options(const Options& options);

}  // namespace landfall::bootstrap
