// The only functions of the launcher that do not run as they ship: those that fork, or look into
// the real process. The linker takes these, since it meets them first.

#include <sys/wait.h>

#include "launch/process/process.hpp"
#include "launch/process/process_tree.hpp"
#include "launch/process/signal_witness.hpp"
#include "tests/sim/launcher/system/kernel.hpp"
#include "tests/sim/plane/host/pipe.hpp"

namespace landfall::launch {

using sim::launcher::Kernel;
using sim::launcher::Task;
using sim::launcher::world;

Environment current_environment() { return Kernel::caller().process.environment; }

Process::Process(const ProcessSpec& spec) : registry_(spec.registry) {
  Task& parent = Kernel::caller();
  Environment variables = spec.environment;
  variables.merge(current_environment());
  Task& child = Kernel::instance().start(parent.process.host, spec.command, std::move(variables));
  child.parent = &parent;
  child.is_guarded = spec.registry >= 0;
  pid_ = child.process.id;
  if (!spec.pid_variable.empty())
    child.process.environment[spec.pid_variable] = std::to_string(pid_);
  const std::array streams{spec.input, spec.open_outputs[0], spec.open_outputs[1]};
  for (int stream = STDIN_FILENO; stream <= STDERR_FILENO; ++stream) {
    const int given = streams.at(stream);
    auto* const pipe = sim::plane::find_file<sim::plane::Pipe>(given >= 0 ? given : stream);
    if (pipe != nullptr && (given >= 0 || stream != STDIN_FILENO))
      child.process.files[stream] = pipe->share_with(child.process);
  }
}

std::optional<Exit> Process::wait_for(std::chrono::milliseconds timeout) {
  const Clock::time_point deadline = world().now() + timeout;
  while (!collect(WNOHANG) && world().now() < deadline)
    world().wait_on(Kernel::instance().find(pid_), deadline);
  return exit_;
}

void StopWatch::look(pid_t child, const bootstrap::Notes& noted) {
  next_look_ = Clock::now() + period;
  const sim::plane::Process& process = Kernel::instance().find(child)->process;
  const std::string stop =
      process.is_paused ? std::to_string(process.resumed_at.time_since_epoch().count()) : "";
  const bool has_stayed = std::exchange(last_stop_, stop) == stop && !stop.empty();
  verdict_ = has_stayed ? std::optional(noted.peer_timeout) : std::nullopt;
}

// A schedule signals only the agent itself.
SignalWitness::SignalWitness() : pid_(0) {}
SignalWitness::~SignalWitness() = default;
// NOLINTNEXTLINE(readability-convert-member-functions-to-static)
bool SignalWitness::has_got(int /*signal_number*/) const { return false; }

}  // namespace landfall::launch
