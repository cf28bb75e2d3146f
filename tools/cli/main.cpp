#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <exception>
#include <iostream>

#include "cli/commands.hpp"
#include "launch/base/printing.hpp"

namespace landfall::cli {
namespace {

constexpr int usage_error = 2;

/// Otherwise the next file or socket to be opened would be taken for the closed stream.
void occupy_closed_streams() {
  for (int fd = STDIN_FILENO; fd <= STDERR_FILENO; ++fd) {
    if (::fcntl(fd, F_GETFD) < 0) ::open("/dev/null", O_RDONLY);
  }
}

std::string without_leading_zeros(std::string text) {
  while (text.size() > 1 && text[0] == '0' && absl::ascii_isdigit(text[1])) text.erase(0, 1);
  return text;
}

std::string fault_in_count(const std::string& text) {
  std::uint64_t value = 0;
  return absl::SimpleAtoi(text, &value) ? "" : text + " is not a whole number from 0 to 2^64 - 1";
}

/// CLI11 alone would read 010 as 8, refuse 08, and let -1 or too many digits pass as a seed.
void read_counts_as_decimal(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (!option->get_type_name().starts_with("UINT")) continue;
    option->transform(without_leading_zeros)->check(fault_in_count);
  }
}

int dispatch(int argc, char** argv) {
  CLI::App app("Poll-free, confirmed messaging over TCP for task runtimes", "landfall");
  app.set_version_flag("--version", "landfall " LANDFALL_RELEASE);
  app.require_subcommand(0, 1);
  add_run_command(app, std::span(argv, argc));
  add_bench_command(app);
  add_status_command(app);
  add_top_command(app);
  add_trace_command(app);
  add_keeper_command(app);
  add_retire_command(app);
  add_abort_command(app);
  add_pool_commands(app);
  add_generate_command(app);
  add_prepare_command(app);
  add_replay_command(app);
  add_chaos_command(app);
  for (CLI::App* command : app.get_subcommands({})) read_counts_as_decimal(*command);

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
  return EXIT_SUCCESS;
}

/// A file server may report a full disk only at a sync.
void require_all_written() {
  if (std::fflush(stdout) != 0 || std::fflush(stderr) != 0 || !launch::is_all_written())
    throw std::runtime_error("not all of the output could be written");
}

}  // namespace
}  // namespace landfall::cli

int main(int argc, char** argv) {
  landfall::cli::occupy_closed_streams();
  try {
    const int code = landfall::cli::dispatch(argc, argv);
    if (code == EXIT_SUCCESS) landfall::cli::require_all_written();
    return code;
  } catch (const std::exception& error) {
    std::cerr << "landfall: " << error.what() << '\n';
    return EXIT_FAILURE;
  }
}
