#include <cstdlib>
#include <exception>
#include <iostream>

#include "cli/commands.hpp"

namespace landfall::cli {
namespace {

constexpr int usage_error = 2;

int dispatch(int argc, char** argv) {
  CLI::App app("Poll-free, confirmed messaging over TCP for task runtimes", "landfall");
  app.set_version_flag("--version", "landfall " LANDFALL_RELEASE);
  app.require_subcommand(1);
  add_run_command(app, std::span(argv, argc));
  add_bench_command(app);
  add_status_command(app);
  add_generate_command(app);
  add_prepare_command(app);
  add_chaos_command(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : usage_error;
  }
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace landfall::cli

int main(int argc, char** argv) {
  try {
    return landfall::cli::dispatch(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "landfall: " << error.what() << '\n';
    return EXIT_FAILURE;
  }
}
