#include "launch/commands/launched_agent.hpp"

#include <fcntl.h>
#include <csignal>
#include <cstdio>

#include "bootstrap/text.hpp"
#include "launch/agent/host_agent.hpp"
#include "launch/commands/detached_host.hpp"
#include "launch/process/job_id.hpp"
#include "launch/process/system.hpp"

namespace landfall::launch {
namespace {

os::Descriptor copy_of(int stream) {
  return os::Descriptor(checked(::fcntl(stream, F_DUPFD_CLOEXEC, 0), "use a standard stream"));
}

/// That to which this host's name has led ssh. A login of another name may be on a network that
/// passes nothing else.
std::string address_of_the_login(const AgentSetup& setup) {
  if (!setup.is_lasting() || !is_ssh(setup.remote_start)) return {};
  const std::string& login = setup.logins.at(setup.place);
  const std::string connection = variable("SSH_CONNECTION");
  const std::vector<std::string_view> words = bootstrap::split(connection, ' ');
  const auto address = words.size() == 4 ? bootstrap::parse_address(words[2]) : std::nullopt;
  const bool is_usable = address && !bootstrap::is_loopback(*address) &&
                         login.substr(login.find('@') + 1) == setup.names.at(setup.place);
  return is_usable ? std::string(words[2]) : "";
}

}  // namespace

void serve_launcher() {
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  const auto carrier = std::make_shared<Carrier>(copy_of(STDIN_FILENO), copy_of(STDOUT_FILENO));
  AgentSetup setup = receive_setup(*carrier);
  if (setup.errand == AgentSetup::Errand::none) return;
  setup.find_the_working_folder();
  if (setup.errand != AgentSetup::Errand::run_ranks) return attend_to_detached(setup, *carrier);
  if (!setup.doomed_boot.empty() && setup.doomed_boot == own_boot(setup)) {
    std::fputs("landfall: this host has been told to end, and has not rebooted since\n", stderr);
    std::_Exit(no_connection);  // As for a host that is down, which is tried again.
  }
  if (setup.is_on_trial && !mark_the_place(setup, /*ends_the_earlier=*/false))
    std::_Exit(no_connection);
  checked(::chdir(setup.folder.c_str()), ("enter the working folder " + setup.folder).c_str());
  setup.address = address_of_the_login(setup);
  Agent(setup, setup.is_direct ? carrier : nullptr).run();
}

}  // namespace landfall::launch
