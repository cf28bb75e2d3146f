#pragma once

#include <future>

#include "launch/link/agent_setup.hpp"

// Agents that the user starts have one command for a job's first start and for a return to it. This
// tells the two apart. See docs/internals/takeover.md.
namespace landfall::launch {

/// An empty file beside the secret, which says that the job has ranks on hosts where it did not
/// begin. Such a job may outlive every agent that a founder would ask.
class JobMark {
 public:
  /// With an empty `setup.mark_file` it does nothing.
  explicit JobMark(const AgentSetup& setup) : path_(setup.mark_file) {}

  static std::string path_for(const AgentSetup& setup, const std::string& secret_file);

  /// It does not wait, and tries again at a later call if it fails.
  void leave();
  /// Once the job has ended. It waits for a moment at most.
  void remove();

 private:
  std::string path_;
  std::future<bool> writing_;
  bool is_there_ = false;
  Clock::time_point next_try_{};
};

/// Waits until it is known whether the job exists, and returns true if this agent is to found it.
/// Throws if that is still open after the join timeout. A job that `may_grow` can live on hosts
/// that the file lacks.
/// It sets `setup.address`, if it learns one.
bool must_found_the_job(AgentSetup& setup, bool may_grow);

}  // namespace landfall::launch
