#include "launch/process/process.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <climits>
#include <csignal>

#include "launch/process/process_tree.hpp"
#include "launch/process/system.hpp"
#include "os/descriptor.hpp"

namespace landfall::launch {
namespace {

/// Strings in the form that exec takes.
class StringTable {
 public:
  explicit StringTable(std::vector<std::string> strings) : strings_(std::move(strings)) {
    for (std::string& string : strings_) pointers_.push_back(string.data());
    pointers_.push_back(nullptr);
  }
  [[nodiscard]] char* const* data() const { return pointers_.data(); }

 private:
  std::vector<std::string> strings_;
  std::vector<char*> pointers_;
};

constexpr std::size_t pid_digits = 10;

/// Any `pid_variable` comes first, with room for the child to write its value.
std::vector<std::string> assignments(const ProcessSpec& spec) {
  Environment variables = spec.environment;
  variables.merge(current_environment());
  variables.erase(spec.pid_variable);
  std::vector<std::string> all;
  if (!spec.pid_variable.empty())
    all.push_back(spec.pid_variable + '=' + std::string(pid_digits, '\0'));
  for (const auto& [name, value] : variables) all.push_back(std::string(name) + '=' + value);
  return all;
}

/// Tells the guardian that a group has come ('+') or gone ('-'). Safe between fork and exec.
void report(int registry, char change, pid_t group) {
  if (registry < 0) return;
  std::array<char, 16> line{change, ' '};
  char* end = std::to_chars(line.data() + 2, line.data() + line.size() - 1, group).ptr;
  *end++ = '\n';
  ::send(registry, line.data(), end - line.data(), MSG_NOSIGNAL);
}

bool redirect(int stream, const std::filesystem::path& file, int open_file) {
  if (open_file >= 0) return ::dup2(open_file, stream) >= 0;
  if (file.empty()) return true;
  // Opening a pipe would otherwise wait for ever if the launcher, which reads it, has just died.
  const int fd = ::open(file.c_str(), O_WRONLY | O_CREAT | O_NONBLOCK | O_CLOEXEC, 0600);
  return fd >= 0 && ::fcntl(fd, F_SETFL, O_APPEND) == 0 && ::dup2(fd, stream) >= 0;
}

/// Runs in the child. It returns in another child of the same parent, whose number it reports with
/// a minus.
void continue_in_new_session(int registry, int failure_pipe) {
  report(registry, '+', ::setsid());
  const auto twin = static_cast<int>(::syscall(SYS_clone, CLONE_PARENT | SIGCHLD, 0, 0, 0, 0));
  if (twin == 0) return;
  const int news = twin > 0 ? -twin : errno;
  std::ignore = ::write(failure_pipe, &news, sizeof news);
  ::_exit(0);
}

/// Runs in the child, which shares the parent's memory until exec: system calls only.
[[noreturn]] void become(const ProcessSpec& spec, const StringTable& arguments,
                         const StringTable& variables, int failure_pipe) {
  if (spec.has_own_session) {
    continue_in_new_session(spec.registry, failure_pipe);
    // Whoever kills Landfall's processes by their names takes the guardian too.
    if (spec.registry >= 0) ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  } else {
    ::setpgid(0, 0);
  }
  report(spec.registry, '+', ::getpid());
  if (!spec.pid_variable.empty()) {
    char* value = variables.data()[0] + spec.pid_variable.size() + 1;
    std::to_chars(value, value + pid_digits, ::getpid());
  }

  struct sigaction standard {};
  standard.sa_handler = SIG_DFL;
  for (int number = 1; number < NSIG; ++number) ::sigaction(number, &standard, nullptr);
  sigset_t none;
  ::sigemptyset(&none);
  ::pthread_sigmask(SIG_SETMASK, &none, nullptr);

  if (spec.inherited >= 0) ::fcntl(spec.inherited, F_SETFD, 0);
  const int input = spec.input >= 0 ? spec.input : ::open("/dev/null", O_RDONLY | O_CLOEXEC);
  if (::dup2(input, STDIN_FILENO) >= 0 &&
      redirect(STDOUT_FILENO, spec.output, spec.open_outputs[0]) &&
      redirect(STDERR_FILENO, spec.errors, spec.open_outputs[1])) {
    ::execvpe(arguments.data()[0], arguments.data(), variables.data());
  }
  const int cause = errno;
  std::ignore = ::write(failure_pipe, &cause, sizeof cause);
  ::_exit(127);
}

/// Not posix_spawn: the child must itself tell the guardian of its group, or it would be left
/// behind by a parent that is killed while starting it.
[[gnu::noinline]] pid_t spawn(const ProcessSpec& spec, int failure_pipe) {
  const StringTable arguments(spec.command);
  const StringTable variables(assignments(spec));
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  const pid_t pid = ::vfork();
  if (pid == 0) become(spec, arguments, variables, failure_pipe);
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return checked(pid, "start another process (see ulimit -u)");
}

/// While SIGCHLD is ignored, the kernel discards exit statuses. A parent can pass that setting on.
void keep_exit_codes() {
  struct sigaction action {};
  ::sigaction(SIGCHLD, nullptr, &action);
  if (action.sa_handler == SIG_IGN) std::signal(SIGCHLD, SIG_DFL);
}

/// Leaves the child's state to be waited for again. `si_pid` is 0 if there is nothing to report.
siginfo_t peek(pid_t pid, int options) {
  siginfo_t info{};
  TEMP_FAILURE_RETRY(::waitid(P_PID, pid, &info, options | WNOWAIT));
  return info;
}

}  // namespace

Environment current_environment() {
  Environment variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::size_t equals = text.find('=');
    if (equals != std::string_view::npos) {
      variables.emplace(text.substr(0, equals), text.substr(equals + 1));
    }
  }
  return variables;
}

void restart_through(const Command& wrapper) {
  const StringTable arguments(wrapped(wrapper, own_command_line()));
  ::execvp(arguments.data()[0], arguments.data());
  throw std::system_error(errno, std::generic_category(), "cannot start " + wrapper.front());
}

Pipe Pipe::open() {
  std::array<int, 2> ends{};
  checked(::pipe2(ends.data(), O_CLOEXEC), "open a pipe (see ulimit -n)");
  return {os::Descriptor(ends[0]), os::Descriptor(ends[1])};
}

Process::Process(const ProcessSpec& spec) : registry_(spec.registry) {
  if (spec.command.empty()) throw std::invalid_argument("no program to start");
  keep_exit_codes();

  auto [failures, childs_end] = Pipe::open();
  pid_ = spawn(spec, std::exchange(childs_end, {}).get());

  int cause = 0;
  for (int news = 0; TEMP_FAILURE_RETRY(::read(failures.get(), &news, sizeof news)) > 0;) {
    if (news < 0) session_ = std::exchange(pid_, -news);
    if (news > 0) cause = news;
  }
  if (cause != 0) {
    wait();
    throw std::system_error(cause, std::generic_category(), "cannot start " + spec.command[0]);
  }
}

Process::~Process() {
  signal(SIGKILL);
  wait();
}

void Process::signal(int signal_number) const {
  if (exit_) return;
  std::set<pid_t> groups;
  if (session_ != 0) (groups = groups_in({session_, pid_})).insert(session_);
  const pid_t own = ::getpgid(pid_);
  if (own == pid_) groups.insert(own);
  for (const pid_t group : groups) ::kill(-group, signal_number);
  // A child that has moved to another group is still ours to end.
  if (!groups.contains(own)) ::kill(pid_, signal_number);
}

bool Process::stopped() const { return !exit_ && peek(pid_, WSTOPPED | WNOHANG).si_pid != 0; }

bool Process::is_outlived_by(pid_t other) const {
  if (exit_ || other <= 0 || other == pid_ || ::getsid(other) != session_) return false;
  const siginfo_t info = peek(pid_, WEXITED | WNOHANG);
  return info.si_code == CLD_KILLED && info.si_status == SIGTERM && is_running(other);
}

Exit Process::wait() { return collect(0).value_or(Exit{.code = EXIT_FAILURE}); }

std::optional<Exit> Process::wait_until_stopped() { return collect(WSTOPPED); }

std::optional<Exit> Process::wait_for(std::chrono::milliseconds timeout) {
  using std::chrono::steady_clock;
  const auto deadline = steady_clock::now() + std::min(timeout, decltype(timeout){INT_MAX});
  while (!collect(WNOHANG) && steady_clock::now() < deadline) {
    // Some sandboxes refuse that call. Then this only sleeps, and looks again.
    const os::Descriptor handle(static_cast<int>(::syscall(SYS_pidfd_open, pid_, 0)));
    pollfd ended{.fd = handle.get(), .events = POLLIN, .revents = 0};
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - steady_clock::now());
    ::poll(&ended, 1, std::clamp(static_cast<int>(left.count()), 0, handle ? INT_MAX : 2));
  }
  return exit_;
}

std::optional<Exit> Process::collect(int wait_options) {
  if (exit_) return exit_;
  const siginfo_t info = peek(pid_, WEXITED | wait_options);
  if (info.si_pid == 0 || info.si_code == CLD_STOPPED) return std::nullopt;

  // Until the child is reaped its number cannot be reused, so this hits only its own group.
  ::kill(-pid_, SIGKILL);
  if (session_ != 0) signal(SIGKILL);
  for (const pid_t child : {pid_, session_}) {
    if (child == 0) continue;
    report(registry_, '-', child);
    ::waitpid(child, nullptr, 0);
  }
  exit_ = info.si_code == CLD_EXITED ? Exit{.code = info.si_status}
                                     : Exit{.code = 128 + info.si_status, .signal = info.si_status};
  return exit_;
}

}  // namespace landfall::launch
