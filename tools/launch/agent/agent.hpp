#pragma once

#include "launch/link/agent_setup.hpp"

// An agent is the parent of a host's ranks. It starts, signals and kills them as the job's
// supervisor says, and reports their output and their ends. If it loses the supervisor, and
// no other takes over, it ends them.
namespace landfall::launch {

/// What an agent throws once it has lost its supervisor, and no other has taken over.
struct LostSupervisor : std::runtime_error {
  LostSupervisor(const std::string& text, bool has_refused)
      : std::runtime_error(text), has_refused(has_refused) {}

  bool has_refused;  ///< Its host answered. Otherwise it was only silent.
};

/// For one that the user has started. Returns the job's exit status, and throws if it must leave
/// the job early. With `first_pages` it founds a lasting job, whose ledger begins with those.
int serve_as_agent(AgentSetup setup, const std::optional<Notebook>& first_pages = {});

}  // namespace landfall::launch
