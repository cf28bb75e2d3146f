#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <exception>
#include <iostream>

#include "cli/commands.hpp"

namespace landfall::cli {
namespace {

constexpr int usage_error = 2;

/// Otherwise the next file or socket to be opened would be taken for the closed stream.
void occupy_closed_streams() {
  for (int fd = STDIN_FILENO; fd <= STDERR_FILENO; ++fd) {
    if (::fcntl(fd, F_GETFD) < 0) ::open("/dev/null", O_RDONLY);
  }
}

int dispatch(int argc, char** argv) {
  CLI::App app("Poll-free, confirmed messaging over TCP for task runtimes", "landfall");
  app.set_version_flag("--version", "landfall " LANDFALL_RELEASE);
  app.require_subcommand(0, 1);
  add_run_command(app, std::span(argv, argc));
  add_bench_command(app);
  add_status_command(app);
  add_generate_command(app);
  add_prepare_command(app);
  add_replay_command(app);
  add_chaos_command(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? EXIT_SUCCESS : usage_error;
  }
  if (app.get_subcommands().empty()) {
    std::cerr << app.help();
    return usage_error;
  }
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    throw std::runtime_error("not all of the output could be written");
  }
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace landfall::cli

int main(int argc, char** argv) {
  landfall::cli::occupy_closed_streams();
  try {
    return landfall::cli::dispatch(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "landfall: " << error.what() << '\n';
    return EXIT_FAILURE;
  }
}
