#include "tests/sim/launcher/system/kernel.hpp"

#include <poll.h>
#include <unistd.h>

#include <algorithm>

#include "bootstrap/notes.hpp"
#include "launch/link/agent_setup.hpp"

// The bounds of the variables that statics.ld has gathered.
extern "C" std::uint64_t landfall_statics_begin[];  // NOLINT(*-avoid-c-arrays)
extern "C" std::uint64_t landfall_statics_end[];    // NOLINT(*-avoid-c-arrays)

namespace landfall::sim::launcher {
namespace {

using Role = Task::Role;
using Word = std::uint64_t;

/// Above all that Linux gives out, so that /proc has none of them.
constexpr pid_t first_id = 5'000'000;
constexpr Duration time_for_a_guardian = 5ms;

Kernel* kernel = nullptr;

/// Not memcpy, in which AddressSanitizer would object to the gaps between variables.
[[gnu::no_sanitize("address", "thread", "undefined")]] void copy_words(const volatile Word* from,
                                                                       volatile Word* to,
                                                                       std::size_t count) {
  for (std::size_t i = 0; i < count; ++i) to[i] = from[i];
}

Role role_of(const Kernel::Words& command) {
  const auto has = [&](const char* word) { return std::ranges::count(command, word) > 0; };
  if (has("landfall-guardian")) return Role::guardian;
  if (has(launch::link_of_supervisor)) return Role::supervisor;
  if (has("agent")) return Role::agent;
  return command.front() == "landfall" ? Role::command : Role::rank;
}

/// The kernel does its killing, and the end of the schedule its cleaning.
int be_a_guardian() {
  for (std::array<char, 256> bytes{}; ::read(STDIN_FILENO, bytes.data(), bytes.size()) != 0;) {
    pollfd input{.fd = STDIN_FILENO, .events = POLLIN, .revents = 0};
    ::poll(&input, 1, -1);
  }
  return 0;
}

/// What the library's own handler of `exit` notes, once the node is closed.
void note_exit(int status) {
  status == 0 ? bootstrap::leave_note(bootstrap::Note::succeeded) : bootstrap::note_failure(status);
}

}  // namespace

Kernel::Kernel()
    : first_statics_((reinterpret_cast<std::uintptr_t>(landfall_statics_end) -
                      reinterpret_cast<std::uintptr_t>(landfall_statics_begin)) /
                     sizeof(Word)) {
  kernel = this;
  copy_words(landfall_statics_begin, first_statics_.data(), first_statics_.size());
}

Kernel& Kernel::instance() { return *kernel; }

Task& Kernel::caller() { return kernel->tasks_.at(Scheduler::caller()->id - first_id); }

Task* Kernel::find(pid_t id) {
  return id >= first_id && id - first_id < std::ssize(tasks_) ? &tasks_[id - first_id] : nullptr;
}

Task& Kernel::start(Host& host, Words command, std::map<std::string, std::string> environment) {
  constexpr std::array names{"agent", "supervisor", "rank", "guardian", "command"};
  const Role role = role_of(command);
  const std::string name = fmt::format("{}{}/p{}@h{}", names.at(static_cast<std::size_t>(role)),
                                       role == Role::rank ? environment["LANDFALL_RANK"] : "",
                                       tasks_.size(), host.number);
  const pid_t id = first_id + static_cast<pid_t>(tasks_.size());
  Task& task = tasks_.emplace_back(Task{.process = {host, name, std::move(environment), id},
                                        .role = role,
                                        .statics = first_statics_});
  task.process.on_turn = [this, &task] { give_statics_to(task); };
  task.process.after_end = [this, &task] { handle_end(task); };
  if (role == Role::rank) task.process.at_exit = note_exit;
  world().trace("{} starts", name);
  world().start_thread(task.process, [this, &task, command = std::move(command)] {
    std::exit(run(task, command));  // NOLINT(concurrency-mt-unsafe): it is simulated.
  });
  return task;
}

int Kernel::run(const Task& task, Words command) const try {
  if (task.role == Role::guardian) return be_a_guardian();
  return task.role == Role::rank ? program() : run_landfall(std::move(command));
} catch (const std::exception& error) {
  const std::string line = fmt::format("landfall: {}\n", error.what());
  std::ignore = ::write(STDERR_FILENO, line.data(), line.size());
  return EXIT_FAILURE;
}

void Kernel::signal(Task& task, int number) {
  if (!task.is_running() || number == 0) return;
  if (number == SIGCONT || number == SIGSTOP) return set_paused(task, number == SIGSTOP);
  const struct sigaction action = task.handlers[number];
  const sighandler_t handler = action.sa_handler;
  const pid_t sender = Scheduler::caller() != nullptr ? Scheduler::caller()->id : 1;
  const auto handle = [=] {
    siginfo_t info{};
    info.si_pid = sender;
    (action.sa_flags & SA_SIGINFO) != 0 ? action.sa_sigaction(number, &info, nullptr)
                                        : handler(number);
  };
  if (handler == SIG_IGN || (handler == SIG_DFL && number == SIGCHLD)) return;
  if (handler == SIG_DFL) {
    task.fatal_signal = number;
    world().end(task.process, 128 + number);
  } else if (Scheduler::caller() == &task.process) {
    handle();
  } else {
    world().detach_thread(world().start_thread(task.process, handle));
  }
}

void Kernel::set_paused(Task& task, bool is_paused) {
  if (task.is_running() && task.role != Role::guardian && task.process.is_paused != is_paused)
    world().trace("{} {}", task.process.name, is_paused ? "is paused" : "goes on");
  world().set_paused(task.process, is_paused);
}

void Kernel::handle_end(Task& task) {
  after_end(task);
  world().wake(&task);
  if (task.parent != nullptr) signal(*task.parent, SIGCHLD);
  for (Task& child : tasks_) {
    if (child.parent != &task || !child.is_guarded) continue;
    world().at(world().now() + time_for_a_guardian, [this, &child] { signal(child, SIGKILL); });
  }
}

void Kernel::give_statics_to(Task& task) {
  Task* const last = std::exchange(has_the_statics_, &task);
  if (last == &task) return;
  if (last != nullptr)
    copy_words(landfall_statics_begin, last->statics.data(), last->statics.size());
  copy_words(task.statics.data(), landfall_statics_begin, task.statics.size());
}

}  // namespace landfall::sim::launcher
