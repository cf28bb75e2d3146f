#pragma once

#include <optional>
#include <string>

#include "landfall/options.hpp"
#include "launch/base/recovery.hpp"
#include "launch/process/command.hpp"

// Jobs on the hosts of a hosts file. Their ranks get this process's working folder and LANDFALL_*
// variables.
namespace landfall::launch {

struct RemoteJobSpec {
  std::string hosts_file;
  Rank ranks = 0;  ///< 0: one for each slot of the hosts file.
  Command command;
  /// Where the ranks call their keeper. The agents call at the next. 0: any.
  std::uint16_t keeper_port = 0;
  Environment environment{};  ///< LANDFALL_* variables that override those of this process.
  std::string job_dir{};      ///< Beside the keeper, for `find_remote_job`. Empty: a temporary one.
  Recovery recovery{};
  bool scales_restarts = false;  ///< A large job gets one for every ten ranks.
};

/// How a launcher starts the agents.
struct Reach {
  /// Called as ssh is: with a host and one line for that host's shell as two more arguments.
  Command remote_start;
  bool shares_agents = true;  ///< Otherwise each rank has one of its own.
  /// As in `Agents::Plan`. Empty: a tree only for a large job.
  std::optional<unsigned> fan_out{};
  /// The folder of a detached job. Its launcher is on the first host, and needs no ssh for that.
  std::string detached_in{};
};

/// `environment`, and each LANDFALL_* variable of this process that is an option.
Environment options_for_ranks(Environment environment);
/// For a detached launcher: the names of those that the user's command has sent it.
inline constexpr const char* sent_variable = "LANDFALL_SENT";

/// ssh, told to ask for no password and to notice a host that has died.
Command default_remote_start();

/// Starts the agents and supervises their ranks, as `LocalJob::run` does. The secret is that of
/// LANDFALL_SECRET_FILE, or else a new one.
int run_remote_job(const RemoteJobSpec& spec, const Reach& reach);

/// For a job whose agents the user starts, all alike. That of the first host also begins to
/// supervise the job. `host` is this one's name in the file, or empty to find that by its
/// addresses.
int run_as_listed_agent(const RemoteJobSpec& spec, const std::string& host);

}  // namespace landfall::launch
