#include <csignal>
#include <fstream>

#include "bootstrap/text.hpp"
#include "launch/agent/host_agent.hpp"
#include "launch/process/system.hpp"

namespace landfall::launch {

/// A container has its machine's boot id, but a first process of its own. A wrapper may make a new
/// container for each agent.
std::string own_boot(const AgentSetup& setup) {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  const std::string first = setup.has_wrapper() ? "" : contents_of("/proc/1/stat");
  const auto fields = bootstrap::split(std::string_view(first).substr(first.rfind(')') + 1), ' ');
  constexpr std::size_t start_time = 20;
  return id + '+' + std::string(fields.size() > start_time ? fields[start_time] : "");
}

void Agent::take_signals(Clock::duration duration) {
  const Clock::time_point end = Clock::now() + duration;
  do {
    for (const int number : signals_.take(end)) handle_signal(number);
  } while (Clock::now() < end);
}

void Agent::handle_signal(int number) {
  // A hang-up of the launcher's ssh ends only that carrier.
  if (number == SIGCHLD || number == SIGTSTP || (number == SIGHUP && setup_.attempt > 0)) return;
  if (supervisor() != nullptr && (number == SIGUSR1 || number == SIGUSR2))
    return void(::kill(supervisor()->pid(), number));
  if (number == SIGTERM) doomed_boot_ = own_boot(setup_);
  if (number == SIGTERM && !is_leaving_ && !notice_ends_at_ && ranks_.may_be_drained()) {
    notice_ends_at_ = Clock::now() + time_to_drain_itself;
    ranks_.hold_sigterm();
    send_farewell(Kind::notice);
    if (witness_.has_got(number)) ranks_.note_signal(number);
  } else if (ends_a_job(number)) {
    leave(number);
  } else {
    pass_on(number);
  }
}

void Agent::pass_on(int number) {
  const bool may_have_it = !ranks_.is_empty() && (setup_.is_task || number == SIGTERM);
  const bool have_it = may_have_it && witness_.has_got(number);
  if (have_it) ranks_.note_signal(number);
  if (!have_it || number == SIGTERM) ranks_.signal(number);
}

void Agent::leave(int number) {
  pass_on(number);
  notice_ends_at_.reset();
  is_leaving_ = true;
  send_farewell(Kind::leaving);
  ranks_.refuse_more(number);
  if (setup_.is_task) return;  // Slurm decides how long the rank has.
  if (std::exchange(leaves_for_, number) != 0) {
    ranks_.end_all();
    awaits_its_output_ = false;
    if (is_supervisors_parent_) resigning_for_ = 2 * time_to_resign;
  }
  ranks_.signal(SIGCONT);
}

}  // namespace landfall::launch
