#include "bootstrap/held_signal.hpp"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdlib>

#include "bootstrap/notes.hpp"
#include "os/own_files.hpp"

namespace landfall::bootstrap {
namespace {

/// The agent may be the later to get the signal, or to run.
constexpr int time_for_the_agent_ms = 500;
constexpr int look_period_ms = 10;

std::atomic<const char*> notice_file = nullptr;
std::atomic<pid_t> own_process = 0;

void handle_sigterm(int number, siginfo_t* info, void* context);

bool is_handled_here() {
  struct sigaction current {};
  ::sigaction(SIGTERM, nullptr, &current);
  return current.sa_sigaction == handle_sigterm;
}

/// The parent is the agent itself, or a wrapper that passes the signal on.
bool has_agent_a_notice(pid_t sender) {
  for (int waited_ms = 0; !os::open_own_file(notice_file, O_RDONLY); waited_ms += look_period_ms) {
    if (sender == ::getppid() || waited_ms >= time_for_the_agent_ms) return false;
    ::poll(nullptr, 0, look_period_ms);
  }
  return true;
}

void handle_sigterm(int /*number*/, siginfo_t* info, void* /*context*/) {
  // A later handler of the program's may call the one that it has replaced.
  if (!is_handled_here()) return;
  const int saved = errno;
  if (own_process == ::getpid() && has_agent_a_notice(info->si_pid)) {
    leave_note(Note::has_held_sigterm);
  } else {
    std::signal(SIGTERM, SIG_DFL);
    std::raise(SIGTERM);
  }
  errno = saved;
}

/// A handler that has put the default back has left its flags. A blocked signal may be waited for.
bool is_left_alone() {
  struct sigaction current {};
  ::sigaction(SIGTERM, nullptr, &current);
  sigset_t blocked;
  ::pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  const bool is_untouched = current.sa_handler == SIG_DFL && current.sa_flags == 0;
  return (is_untouched || is_handled_here()) && ::sigismember(&blocked, SIGTERM) == 0;
}

[[gnu::destructor]] void stop_handling_sigterm() {
  if (is_left_alone()) leave_note(Note::left_sigterm_alone);
  if (is_handled_here()) std::signal(SIGTERM, SIG_DFL);
}

}  // namespace

void heed_notices() {
  leave_note(Note::heeds_notices);
  if (own_process != 0 || own_process.exchange(::getpid()) != 0) return;
  const char* const file = std::getenv(notice_variable);  // NOLINT(concurrency-mt-unsafe)
  struct sigaction action {};
  ::sigaction(SIGTERM, nullptr, &action);
  if (file == nullptr || *file == '\0' || action.sa_handler != SIG_DFL) return;
  notice_file = file;
  action.sa_sigaction = handle_sigterm;
  action.sa_flags = SA_SIGINFO | SA_RESTART | SA_ONSTACK;
  ::sigaction(SIGTERM, &action, nullptr);
}

}  // namespace landfall::bootstrap
