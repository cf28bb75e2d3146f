#pragma once

#include <span>
#include <thread>

#include "landfall/api.h"
#include "landfall/completion.hpp"

namespace landfall {

/// Wraps a callback that may leave its failure to a drain, with `keep_unheard`. If its send or
/// collective fails, later drains wait until it has returned. Give the result straight to the post.
LANDFALL_API Callback holding_drains_on_failure(Callback callback);

/// For a ready queue that can start no callback while these threads are in `block_on`. Drains that
/// they wait for then report such failures themselves.
LANDFALL_API void stop_holding_drains_of(std::span<const std::thread::id> threads);

}  // namespace landfall
