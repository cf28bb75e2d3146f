#include "launch/commands/launched_agent.hpp"

#include <fcntl.h>
#include <csignal>
#include <cstdio>

#include "launch/agent/host_agent.hpp"
#include "launch/commands/detached_host.hpp"
#include "launch/process/system.hpp"

namespace landfall::launch {
namespace {

os::Descriptor copy_of(int stream) {
  return os::Descriptor(checked(::fcntl(stream, F_DUPFD_CLOEXEC, 0), "use a standard stream"));
}

}  // namespace

void serve_launcher() {
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  const auto carrier = std::make_shared<Carrier>(copy_of(STDIN_FILENO), copy_of(STDOUT_FILENO));
  const AgentSetup setup = receive_setup(*carrier);
  if (setup.errand == AgentSetup::Errand::none) return;
  if (setup.errand != AgentSetup::Errand::run_ranks) return attend_to_detached(setup, *carrier);
  if (!setup.doomed_boot.empty() && setup.doomed_boot == own_boot(setup)) {
    std::fputs("landfall: this host has been told to end, and has not rebooted since\n", stderr);
    std::_Exit(no_connection);  // As for a host that is down, which is tried again.
  }
  if (setup.is_on_trial && !mark_the_place(setup, /*ends_the_earlier=*/false))
    std::_Exit(no_connection);
  checked(::chdir(setup.folder.c_str()), ("enter the working folder " + setup.folder).c_str());
  Agent(setup, setup.is_direct ? carrier : nullptr).run();
}

}  // namespace landfall::launch
