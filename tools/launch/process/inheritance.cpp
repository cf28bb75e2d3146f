#include "launch/process/inheritance.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "bootstrap/environment.hpp"
#include "bootstrap/launched.hpp"
#include "launch/process/job_id.hpp"
#include "launch/process/system.hpp"

namespace landfall::launch {
namespace {

[[noreturn]] void reap_until_the_end_of(pid_t child, const sigset_t& all) {
  ::prctl(PR_SET_NAME, "reaper");
  for (;;) {
    const int number = ::sigwaitinfo(&all, nullptr);
    // Process 1 cannot stop, so no shell would know to wake the child again.
    const bool stops = number == SIGTSTP || number == SIGTTIN || number == SIGTTOU;
    if (number > 0 && number != SIGCHLD && !stops) ::kill(child, number);
    int status = 0;
    for (pid_t ended = 0; (ended = ::waitpid(-1, &status, WNOHANG)) > 0;) {
      if (ended == child) ::_exit(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
    }
  }
}

}  // namespace

void forget_outer_job() {
  if (variable(bootstrap::pid_variable).empty()) return;
  const auto forget = [](const char* name) {
    ::unsetenv((std::string("LANDFALL_") + name).c_str());  // NOLINT(concurrency-mt-unsafe)
  };
  // A launcher sets these only where they apply.
  for (const char* name : {"RESTARTED", "SUCCESSOR", "RECOVERS", "FOUNDERS", "LAUNCH", "BERTH",
                           "BERTHS", "CALLED_AT", "SHARED_STAGE", "NOTICE_FILE", "WORK_FILE"})
    forget(name);
  if (variable("LANDFALL_STAGE").starts_with(bootstrap::resumed_stage)) forget("STAGE");
}

void leave_orphans_to_a_parent() {
  if (::getpid() != 1) return;
  std::signal(SIGCHLD, SIG_DFL);
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  if (const pid_t child = checked(::fork(), "start another process (see ulimit -u)"))
    reap_until_the_end_of(child, all);
  // The two share no group, terminal or name, so one signal does not reach both.
  ::setsid();
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

}  // namespace landfall::launch
