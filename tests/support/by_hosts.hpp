// For a scenario whose ranks have networks of their own, and meet by hosts and a keeper. The job
// folder then only holds their secret.
#pragma once

#include <csignal>
#include <optional>
#include <string>

#include "tests/support/scenario.hpp"

namespace landfall::test {

/// The `landfall` command of this build.
std::string landfall_command();

/// Writes the secret and runs `landfall keeper` on the switch. In a rank it does nothing.
class HostsKeeper {
 public:
  explicit HostsKeeper(Scenario& job);
  /// The ranks may need it until they have finished.
  ~HostsKeeper() { job_.finish(); }

  void restart();
  void stop() { process_->signal(SIGSTOP); }
  void kill() { process_.reset(); }

 private:
  Scenario& job_;
  std::optional<launch::Process> process_;
};

/// Drops all that the keeper's host sends to the rank.
void cut_from_keeper(Scenario& job, Rank rank);

/// Runs `landfall retire`, and throws if that fails.
void retire_at_keeper(Scenario& job, Rank rank, bool is_dead = false);

/// A rank's options, with these lines of a hosts file in place of the job folder.
Options by_host_list(Options options, const std::string& hosts);

}  // namespace landfall::test
