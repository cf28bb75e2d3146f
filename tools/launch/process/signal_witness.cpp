#include "launch/process/signal_witness.hpp"

#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "launch/process/input_socket.hpp"

namespace landfall::launch {
namespace {

/// Slurm signals one process after the other.
constexpr timespec time_for_the_signal{.tv_sec = 0, .tv_nsec = 250'000'000};
constexpr int patience_ms = 1000;

/// All signals are blocked, so they wait until they are asked for. System calls only.
[[noreturn]] void testify(int socket) {
  ::setsid();
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) ::close(stream);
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
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  pid_ = ::fork();
  if (pid_ == 0) {
    ends.ours = {};
    testify(ends.childs.get());
  }
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  checked(pid_, "start another process (see ulimit -u)");
  socket_ = std::move(ends.ours);
}

SignalWitness::~SignalWitness() {
  ::kill(pid_, SIGKILL);
  ::waitpid(pid_, nullptr, 0);
}

bool SignalWitness::has_got(int signal_number) const {
  int got = 0;
  // An answer that came too late is no answer to this question.
  while (::recv(socket_.get(), &got, sizeof got, MSG_DONTWAIT) > 0) continue;
  ::send(socket_.get(), &signal_number, sizeof signal_number, MSG_NOSIGNAL | MSG_DONTWAIT);
  pollfd answer{.fd = socket_.get(), .events = POLLIN, .revents = 0};
  TEMP_FAILURE_RETRY(::poll(&answer, 1, patience_ms));
  return ::recv(socket_.get(), &got, sizeof got, MSG_DONTWAIT) > 0 && got == signal_number;
}

}  // namespace landfall::launch
