#pragma once

#include <string>

#include "landfall/types.hpp"
#include "launch/shaping/paths.hpp"

namespace landfall::launch {

/// Commands for `tc -batch` that cap each path and each flow out of `device`, under the queue
/// `parent`. The last 16 bits of a rank's address must be its number plus one.
std::string rate_caps(const std::string& device, const std::string& parent, Rank ranks,
                      const Paths& paths);

}  // namespace landfall::launch
