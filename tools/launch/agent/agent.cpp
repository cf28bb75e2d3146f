#include "launch/agent/agent.hpp"

#include <csignal>

#include "launch/agent/host_agent.hpp"

namespace landfall::launch {

int serve_as_agent(AgentSetup setup, const std::optional<Notebook>& first_pages) {
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  try {
    Agent agent(setup, nullptr);
    if (first_pages) agent.found(*first_pages);
    return agent.run();
  } catch (const FoundedInVain&) {
    setup.launch = 0;
  }
  return Agent(std::move(setup), nullptr).run();
}

}  // namespace landfall::launch
