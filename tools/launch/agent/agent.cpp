#include "launch/agent/agent.hpp"

#include <csignal>

#include "launch/agent/host_agent.hpp"

namespace landfall::launch {

int serve_as_agent(AgentSetup setup, const std::optional<Notebook>& first_pages) {
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  Agent agent(std::move(setup), nullptr);
  if (first_pages) agent.found(*first_pages);
  return agent.run();
}

}  // namespace landfall::launch
