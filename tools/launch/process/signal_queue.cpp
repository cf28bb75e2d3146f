#include "launch/process/signal_queue.hpp"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <span>

#include "launch/process/system.hpp"

namespace landfall::launch {
namespace {

std::atomic<int> write_end = -1;

void enqueue(int signal_number) {
  const int saved = errno;
  const auto byte = static_cast<unsigned char>(signal_number);
  std::ignore = ::write(write_end, &byte, 1);
  errno = saved;
}

/// The pipe is never closed, since a handler may still be running on another thread.
int open_pipe() {
  std::array<int, 2> ends{};
  checked(::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "open a pipe (see ulimit -n)");
  write_end = ends[1];
  return ends[0];
}

}  // namespace

std::vector<int> slurms_warnings() {
  std::vector<int> numbers{SIGUSR1,   SIGUSR2, SIGALRM, SIGURG, SIGXCPU,
                           SIGVTALRM, SIGPROF, SIGIO,   SIGPWR};
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) numbers.push_back(number);
  return numbers;
}

std::vector<int> signals_of_a_job(bool is_under_slurm) {
  std::vector<int> numbers = is_under_slurm ? slurms_warnings() : std::vector{SIGUSR1, SIGUSR2};
  numbers.insert(numbers.end(), {SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGTSTP});
  return numbers;
}

SignalQueue::SignalQueue(const std::vector<int>& signal_numbers) {
  static const int read_end = open_pipe();
  read_end_ = read_end;
  // ThreadSanitizer sets up its record of a thread's signals during the thread's first wait, and
  // loses one that arrives meanwhile.
  ::poll(nullptr, 0, 0);

  struct sigaction action {};
  action.sa_handler = enqueue;
  action.sa_flags = SA_RESTART;
  sigset_t caught;
  ::sigemptyset(&caught);
  for (const int number : signal_numbers) {
    struct sigaction& previous = previous_[number];
    ::sigaction(number, nullptr, &previous);
    const bool under_nohup = number == SIGHUP && previous.sa_handler == SIG_IGN;
    if (!under_nohup) ::sigaction(number, &action, nullptr);
    ::sigaddset(&caught, number);
  }
  ::pthread_sigmask(SIG_UNBLOCK, &caught, nullptr);
}

SignalQueue::~SignalQueue() {
  for (const auto& [number, action] : previous_) ::sigaction(number, &action, nullptr);
}

std::vector<int> SignalQueue::take(std::optional<Clock::time_point> deadline) {
  int timeout_ms = -1;
  if (deadline) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(*deadline - Clock::now());
    timeout_ms = std::max(0, static_cast<int>(left.count()));
  }
  pollfd arrived{.fd = read_end_, .events = POLLIN, .revents = 0};
  ::poll(&arrived, 1, timeout_ms);

  std::array<unsigned char, 4096> numbers{};
  const ssize_t count = ::read(read_end_, numbers.data(), numbers.size());
  std::vector<int> taken;
  for (const int number : std::span(numbers).first(std::max<ssize_t>(count, 0))) {
    if (number == SIGTERM) {
      if (sigterm_at_ && Clock::now() < *sigterm_at_ + time_of_one_sigterm) continue;
      sigterm_at_ = Clock::now();
    }
    taken.push_back(number);
  }
  return taken;
}

}  // namespace landfall::launch
