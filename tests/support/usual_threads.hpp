#pragma once

#include "landfall/options.hpp"

namespace landfall::test {

/// By default a node on one or two cores has a single mover, and the runner gives most tests no
/// more. This sets the number of progress threads that a large host would give it, unless the test
/// has chosen its threads or narrowed its cores itself.
void keep_usual_threads(Options& options);

}  // namespace landfall::test
