#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "landfall/hosts.hpp"
#include "launch/link/agent_setup.hpp"

// A detached job's `landfall run` is on the job's first host, and prints into files there. Its user
// starts and follows it through an agent that runs no rank. docs/reference/running.md lists the
// files.
namespace landfall::launch {

struct DetachedSpec {
  /// The words of the user's `landfall run`, from the first option on.
  Command arguments;
  std::string folder;
  std::optional<std::string> hosts_file;  ///< Empty: the job runs on this host.
  Command remote_start;
  bool may_move = false;  ///< It may be a lasting job, whose folder is then on other hosts too.
};

/// Returns 0 once the job has joined. If it ends first, it prints its output and returns its
/// status.
int start_detached(const DetachedSpec& spec);
/// Prints the job's output from the start, and returns its status once it has one.
int attach(const std::string& folder);

/// The hidden option that tells the job's own `landfall run` its folder.
inline constexpr const char* detached_option = "--detached-in";
/// That one's job folder and hosts file.
inline std::string job_dir_in(const std::filesystem::path& folder) { return folder / "job"; }
inline std::string hosts_file_in(const std::filesystem::path& folder) { return folder / "hosts"; }
bool is_folder_of_detached(const std::filesystem::path& folder);
/// Throws if the folder shows that its job has ended.
void require_no_status(const std::filesystem::path& folder);
/// So that `attach` of that folder finds the job there, once it has left all its first hosts.
void note_added_hosts(const std::filesystem::path& folder, const std::vector<HostSlot>& slots);

}  // namespace landfall::launch
