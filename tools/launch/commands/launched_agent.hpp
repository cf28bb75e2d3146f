#pragma once

namespace landfall::launch {

/// For an agent that a launcher has started, which gets its setup on its standard input.
void serve_launcher();

}  // namespace landfall::launch
