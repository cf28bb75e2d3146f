#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "landfall/options.hpp"
#include "launch/link/agent_setup.hpp"
#include "launch/link/link.hpp"

// How a command finds a job on other hosts, by the files that `RemoteFolder` writes.
namespace landfall::launch {

/// Only a lasting job has the fourth, and only others the fifth. The last has the size, the keeper
/// and the id, one to a line.
inline constexpr std::array files_of_remote_job{"hosts",       "ports",    "secret",
                                                "agent-hosts", "launcher", "remote-launch"};
inline constexpr const char* hosts_name = files_of_remote_job[0];
inline constexpr const char* ports_name = files_of_remote_job[1];
inline constexpr const char* secret_name = files_of_remote_job[2];
inline constexpr const char* launcher_name = files_of_remote_job[4];
inline constexpr const char* launch_name = files_of_remote_job[5];
inline constexpr const char* agents_name = files_of_remote_job[3];

/// The name and the text in a `file` message. Empty if it is none of those.
std::pair<std::string, std::string> split_file(const std::string& text);
/// Of two texts of the file `launch_name`, whose keepers may differ.
bool is_of_one_job(const std::string& one, const std::string& other);
/// The user's id for the job, a port, and then hosts, one to a line.
std::string list_addresses(const std::string& id, std::uint16_t port,
                           const std::vector<std::string>& hosts);

/// A connection to the present supervisor of the lasting job that has this folder. Empty if the job
/// is of another kind, or none of its agents answers. It outwaits a takeover.
std::optional<Carrier> call_supervisor(const std::string& folder);
/// The same, for an agent of the job.
std::optional<Carrier> call_supervisor(const AgentSetup& setup);
/// Gives the agent the hosts that its job's folder lists, which include those that have come since.
void learn_hosts_from_folder(AgentSetup& setup);
/// Or to the launcher, if the job is of another kind.
std::optional<Carrier> call_any_supervisor(const std::string& folder);
bool is_folder_of_remote_job(const std::string& folder);
/// The id of its ranks, which is new for each launch.
std::string job_in(const std::string& folder);

/// If `job.job_dir` is such a folder, sets the options that lead to the job.
void find_remote_job(Options& job);

}  // namespace landfall::launch
