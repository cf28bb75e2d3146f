#pragma once

#include <map>
#include <string>
#include <vector>

namespace landfall::launch {

/// A program and its arguments. The program is looked up in PATH, and no shell reads any of it.
using Command = std::vector<std::string>;

/// Variables to set on top of this process's own.
using Environment = std::map<std::string, std::string>;

/// What ssh exits with when it has no connection.
inline constexpr int no_connection = 255;

/// As a shell reports a command that it cannot run.
inline constexpr int cannot_start = 127;

/// How a process ended.
struct Exit {
  int code = 0;    ///< As a shell reports it: the exit status, or 128 plus the signal.
  int signal = 0;  ///< 0 unless a signal ended it.

  [[nodiscard]] bool ok() const { return code == 0; }
  /// Such as "exited with code 3" or "was ended by SIGKILL".
  [[nodiscard]] std::string describe() const;
};

bool is_ssh(const Command& command);

/// `command` as the last arguments of `wrapper`.
Command wrapped(Command wrapper, const Command& command);

/// The path of the running program, for one that starts itself as the ranks.
std::string this_program();
/// That path, and the arguments that the program was started with.
Command own_command_line();

/// Runs a short command to its end and returns what it printed. Throws, with that text, if it
/// fails.
std::string run_command(const Command& command, const std::string& input = {});

}  // namespace landfall::launch
