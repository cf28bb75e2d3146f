#include "cli/commands.hpp"
#include "tests/sim/launcher/system/kernel.hpp"

namespace landfall::sim::launcher {

int run_landfall(Kernel::Words words) try {
  std::vector<char*> pointers;
  for (std::string& word : words) pointers.push_back(word.data());
  CLI::App app;
  cli::add_run_command(app, pointers);
  cli::add_pool_commands(app);
  app.parse(static_cast<int>(pointers.size()), pointers.data());
  return EXIT_SUCCESS;
} catch (const CLI::RuntimeError& error) {
  return error.get_exit_code();
}

}  // namespace landfall::sim::launcher
