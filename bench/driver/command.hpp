#pragma once

#include <functional>

#include "bench/harness/system.hpp"

namespace CLI {
class App;
}

namespace landfall::bench {

/// Gives `app` the scenario, its options and a callback that runs it. `system` is called once the
/// command line is parsed. The program starts itself, with the same command line, as the ranks.
void define_command(CLI::App& app, std::function<System()> system);

}  // namespace landfall::bench
