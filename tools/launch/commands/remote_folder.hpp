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
#include "launch/base/hosts_text.hpp"
#include "launch/commands/job_finder.hpp"
#include "launch/link/agent_setup.hpp"
#include "launch/link/link.hpp"
#include "membership/job.hpp"

namespace landfall::launch {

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

}  // namespace landfall::launch
