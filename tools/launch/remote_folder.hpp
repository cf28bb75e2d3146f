#pragma once

#include <array>
#include <future>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bootstrap/directory/private_folder.hpp"
#include "landfall/hosts.hpp"
#include "landfall/options.hpp"
#include "launch/agent_setup.hpp"
#include "launch/link.hpp"
#include "membership/job.hpp"

namespace landfall::launch {

/// Only a lasting job has the fourth, and only others the fifth. The last has the size, the keeper
/// and the id, one to a line.
inline constexpr std::array files_of_remote_job{"hosts",       "ports",    "secret",
                                                "agent-hosts", "launcher", "remote-launch"};

/// The name and the text in a `file` message. Empty if it is none of those.
std::pair<std::string, std::string> split_file(const std::string& text);

/// The folder, on the supervisor's host, by which commands find a job that runs on other hosts.
class RemoteFolder {
 public:
  /// `slots` has one for each rank.
  RemoteFolder(const std::string& path, std::vector<HostSlot> slots, const AgentSetup& setup);
  RemoteFolder(const RemoteFolder&) = delete;
  RemoteFolder& operator=(const RemoteFolder&) = delete;
  ~RemoteFolder();

  [[nodiscard]] std::string secret_file() const;
  /// From then on, the files are put back if a cleaner takes them, or a backup replaces them.
  void name_job(const std::string& keeper, const std::string& id);
  /// Lists each rank with the host that `slots` now gives it, and the port that it has taken.
  void follow(const membership::Roster& roster, std::span<const HostSlot> slots);
  /// Of a lasting job, which may have been given more.
  void list_hosts(const AgentSetup& setup);
  /// Sends the files to a command whose copy may be from an earlier supervisor. Any thread may.
  void answer(Carrier& caller, const Message& request) const;

 private:
  class Mender;

  void write(const char* name, const std::string& text);

  bootstrap::PrivateFolder folder_;
  bool is_lasting_;
  std::vector<HostSlot> listed_;
  std::future<void> last_write_;
  std::shared_ptr<Mender> mender_;
  std::promise<void> end_;
  std::future<void> mending_;
};

/// A connection to the present supervisor of the lasting job that has this folder. Empty if the job
/// is of another kind, or none of its agents answers. It outwaits a takeover.
std::optional<Carrier> call_supervisor(const std::string& folder);
/// The same, for an agent of the job.
std::optional<Carrier> call_supervisor(const AgentSetup& setup);
/// Or to the launcher, if the job is of another kind.
std::optional<Carrier> call_any_supervisor(const std::string& folder);
bool is_folder_of_remote_job(const std::string& folder);

/// Such as "node1:24598".
std::string address_of(const std::string& host, std::uint16_t port);

/// If `job.job_dir` is such a folder, sets the options that lead to the job.
void find_remote_job(Options& job);

/// Only for ranks and commands, since it lacks what ssh needs.
std::string as_hosts_file(std::span<const HostSlot> slots);

}  // namespace landfall::launch
