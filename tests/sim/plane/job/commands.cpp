#include "tests/sim/plane/job/commands.hpp"

#include "cli/commands.hpp"

namespace landfall::sim::plane {

void run_command(const std::string& arguments) {
  CLI::App app;
  cli::add_keeper_command(app);
  cli::add_retire_command(app);
  app.parse(arguments);
}

}  // namespace landfall::sim::plane
