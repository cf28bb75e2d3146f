#pragma once

#include <array>
#include <future>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "bootstrap/directory/private_folder.hpp"
#include "landfall/hosts.hpp"
#include "landfall/options.hpp"
#include "membership/job.hpp"

namespace landfall::launch {

/// The last has the size, the keeper and the id, one to a line.
inline constexpr std::array files_of_remote_job{"hosts", "ports", "secret", "remote-launch"};

/// The folder, on the launcher's host, by which commands find a job that runs on other hosts.
class RemoteFolder {
 public:
  /// `slots` has one for each rank.
  RemoteFolder(const std::string& path, std::vector<HostSlot> slots, const std::string& secret);
  RemoteFolder(const RemoteFolder&) = delete;
  RemoteFolder& operator=(const RemoteFolder&) = delete;
  ~RemoteFolder();

  [[nodiscard]] std::string secret_file() const;
  /// From then on, the files are put back if a cleaner takes them, or a backup replaces them.
  void name_job(const std::string& keeper, const std::string& id);
  /// Lists each rank with the host that `slots` now gives it, and the port that it has taken.
  void follow(const membership::Roster& roster, std::span<const HostSlot> slots);

 private:
  class Mender;

  bootstrap::PrivateFolder folder_;
  std::vector<HostSlot> listed_;
  std::future<void> last_write_;
  std::shared_ptr<Mender> mender_;
  std::promise<void> end_;
  std::future<void> mending_;
};

/// If `job.job_dir` is such a folder, sets the options that lead to the job.
void find_remote_job(Options& job);

/// Only for ranks and commands, since it lacks what ssh needs.
std::string as_hosts_file(std::span<const HostSlot> slots);

}  // namespace landfall::launch
