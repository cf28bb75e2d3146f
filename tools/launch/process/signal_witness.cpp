#include "launch/process/signal_witness.hpp"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstring>

#include "launch/process/input_socket.hpp"
#include "launch/process/system.hpp"

namespace landfall::launch {
namespace {

/// Slurm signals one process after the other.
constexpr timespec time_for_the_signal{.tv_sec = 0, .tv_nsec = 250'000'000};
constexpr int patience_ms = 1000;

/// Whoever signals Landfall's processes by their name or arguments does not reach the ranks, and so
/// must not reach the witness.
void change_name(std::size_t bytes_of_arguments) {
  ::prctl(PR_SET_NAME, "witness");
  std::memset(program_invocation_name, 0, bytes_of_arguments);
}

/// All signals are blocked, so they wait until they are asked for. System calls only.
[[noreturn]] void testify(int given_socket) {
  constexpr int socket = STDIN_FILENO;
  ::setsid();
  ::dup2(given_socket, socket);
  ::closefrom(socket + 1);
  for (int number = 0; ::read(socket, &number, sizeof number) > 0;) {
    sigset_t asked;
    ::sigemptyset(&asked);
    ::sigaddset(&asked, number);
    const int got = TEMP_FAILURE_RETRY(::sigtimedwait(&asked, nullptr, &time_for_the_signal));
    ::send(socket, &got, sizeof got, MSG_NOSIGNAL);
  }
  ::_exit(0);
}

}  // namespace

SignalWitness::SignalWitness() {
  InputSocket ends = InputSocket::open();
  const std::size_t bytes_of_arguments = contents_of("/proc/self/cmdline").size();
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  pid_ = ::fork();
  if (pid_ == 0) {
    change_name(bytes_of_arguments);
    testify(ends.childs.get());
  }
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (pid_ > 0) socket_ = std::move(ends.ours);
}

SignalWitness::~SignalWitness() {
  if (!socket_) return;
  ::kill(pid_, SIGKILL);
  ::waitpid(pid_, nullptr, 0);
}

bool SignalWitness::has_got(int signal_number) const {
  if (!socket_) return false;
  int got = 0;
  // An answer that came too late is no answer to this question.
  while (::recv(socket_.get(), &got, sizeof got, MSG_DONTWAIT) > 0) continue;
  ::send(socket_.get(), &signal_number, sizeof signal_number, MSG_NOSIGNAL | MSG_DONTWAIT);
  pollfd answer{.fd = socket_.get(), .events = POLLIN, .revents = 0};
  TEMP_FAILURE_RETRY(::poll(&answer, 1, patience_ms));
  return ::recv(socket_.get(), &got, sizeof got, MSG_DONTWAIT) > 0 && got == signal_number;
}

}  // namespace landfall::launch
