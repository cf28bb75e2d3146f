#pragma once

#include <string>

#include "landfall/options.hpp"
#include "launch/command.hpp"
#include "launch/recovery.hpp"

namespace landfall::launch {

struct RemoteJobSpec {
  std::string hosts_file;
  Rank ranks = 0;  ///< 0: one for each slot of the hosts file.
  Command command;
  /// Called as ssh is: with a host and one line for that host's shell as two more arguments.
  Command remote_start;
  std::uint16_t keeper_port = 0;  ///< Where the ranks call this process. 0: any.
  Environment environment{};      ///< LANDFALL_* variables that override those of this process.
  std::string job_dir{};          ///< On this host, for `find_remote_job`. Empty: a temporary one.
  /// The `landfall` command here. If it is given, the ranks of a host that has it too, at that path
  /// or in its PATH, share one connection.
  std::string agent{};
  /// Starts the agents in a tree, in which no host reaches more others. That spares this host a
  /// connection to each. But a lost host takes those below it along, so a job that recovers gets no
  /// tree, and nor does the default of 0.
  unsigned fan_out = 0;
};

/// ssh, told to ask for no password and to notice a host that has died.
Command default_remote_start();

/// Starts the ranks on their hosts, which need only a POSIX shell, coreutils and setsid, and
/// supervises them as `LocalJob::run` does. They get this process's working folder and
/// LANDFALL_* variables. The secret is that of LANDFALL_SECRET_FILE, or else a new one.
int run_remote_job(const RemoteJobSpec& spec, const Recovery& recovery);

}  // namespace landfall::launch
