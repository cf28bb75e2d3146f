#pragma once

#include "landfall/channel.hpp"

namespace landfall {

/// Wraps the callback of a send that may leave its failure to a drain, with `keep_unheard`. If the
/// send fails, later drains wait until the callback has returned. Give the result straight to it.
LANDFALL_API Callback holding_drains_on_failure(const Channel& channel, Callback callback);

}  // namespace landfall
