#pragma once

#include "landfall/options.hpp"
#include "wire/member.hpp"

namespace landfall::bootstrap {

inline constexpr unsigned least_max_sockets = 32;

/// Throws `Exception`, naming the field and its variable, unless every value is within its limits.
void check_options(const Options& options);

/// Reads `Options::metrics`, which must be set. Throws if it is not valid.
wire::Endpoint metrics_endpoint(const Options& options);

}  // namespace landfall::bootstrap
