#pragma once

#include <optional>
#include <span>
#include <string>
#include <thread>

#include "launch/process.hpp"
#include "membership/log.hpp"

namespace landfall::launch {

/// A launcher's part in the job's log. It enters the ends of the processes that it has started,
/// and runs a keeper, which tells the other ranks.
class LaunchLog {
 public:
  /// With a keeper on a thread. `launch` and `port` are as for `membership::Keeper`.
  explicit LaunchLog(const Options& launch, std::uint16_t port = 0);
  /// With `landfall keeper` as a process, since no thread can enter ranks' own networks.
  LaunchLog(const std::string& job_dir, const ProcessSpec& keeper);

  /// For LANDFALL_KEEPER, if the keeper is on a thread.
  [[nodiscard]] const std::string& address() const { return address_; }

  /// For ranks whose processes have failed, or whose hosts are lost. Call it before a restart.
  void retire(std::span<const Rank> ranks) { enter(membership::Entry::Kind::retire, ranks); }
  /// For ranks that have exited with 0.
  void finish(std::span<const Rank> ranks) { enter(membership::Entry::Kind::finish, ranks); }

 private:
  void enter(membership::Entry::Kind kind, std::span<const Rank> ranks);

  std::shared_ptr<membership::Storage> storage_;
  membership::Log log_{storage_};
  std::string address_;
  std::optional<Process> process_;
  std::jthread thread_;
};

}  // namespace landfall::launch
