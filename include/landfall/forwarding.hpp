#pragma once

#include "landfall/api.h"
#include "landfall/completion.hpp"

namespace landfall {

/// Wraps a callback that only passes its completion on to something that may drop it, such as a
/// flow graph. It runs as usual, but a failure is also reported as if there were no callback.
///
/// Landfall cannot see the result inside a callback of the program's own. So until a post is given
/// it directly, or it has run or ended, the same holds for every other callback that is posted.
LANDFALL_API Callback forwarding(Callback callback);
/// The same at less cost, for a caller that gives the result straight to a post.
LANDFALL_API Callback forwarding_directly(Callback callback);

}  // namespace landfall
