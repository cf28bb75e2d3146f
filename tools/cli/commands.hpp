#pragma once

#include <CLI/CLI.hpp>
#include <span>

/// Each function adds one subcommand, whose callback does the work. A callback fails by throwing:
/// any `std::exception` to have its message printed, or `CLI::RuntimeError(code)` to exit silently.
namespace landfall::cli {

/// Ends the command with `code`, unless that is 0.
inline void exit_with(int code) {
  if (code != 0) throw CLI::RuntimeError(code);
}

void add_run_command(CLI::App& app, std::span<char*> words);
void add_bench_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_top_command(CLI::App& app);
void add_trace_command(CLI::App& app);
void add_keeper_command(CLI::App& app);
void add_retire_command(CLI::App& app);
void add_abort_command(CLI::App& app);
/// `drain` and `add`.
void add_pool_commands(CLI::App& app);
void add_generate_command(CLI::App& app);
void add_prepare_command(CLI::App& app);
void add_replay_command(CLI::App& app);
void add_chaos_command(CLI::App& app);

}  // namespace landfall::cli
