// What a launcher asks of its host, beyond the calls of tests/sim/plane/host.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "tests/sim/launcher/system/kernel.hpp"
#include "tests/sim/plane/host/calls.hpp"
#include "tests/sim/plane/host/pipe.hpp"

namespace landfall::sim::launcher {
namespace {

using plane::find_file;
using plane::Pipe;
using plane::result_of;

int open_pipe(int* ends) {
  const auto [one, other] = Pipe::open(*Scheduler::caller());
  ends[0] = plane::add_file(one);
  ends[1] = plane::add_file(other);
  return 0;
}

/// Null unless it is on the caller's host.
Task* find_neighbour(pid_t id) {
  Task* const task = Kernel::instance().find(id);
  return task != nullptr && &task->process.host == &Scheduler::caller()->host ? task : nullptr;
}

}  // namespace

HOST_CALL(pipe2, int, (int* ends, int flags), (ends, flags)) { return open_pipe(ends); }

HOST_CALL(socketpair, int, (int family, int type, int protocol, int* ends),
          (family, type, protocol, ends)) {
  return open_pipe(ends);
}

/// No simulated descriptor ever blocks, so there are no flags to keep.
HOST_CALL(fcntl, int, (int fd, int command, long argument), (fd, command, argument)) {
  if (find_file(fd) == nullptr) return __real_fcntl(fd, command, argument);
  return command == F_GETFL || command == F_SETFL ? 0 : result_of(EINVAL);
}

HOST_CALL(fstat, int, (int fd, struct stat* status), (fd, status)) {
  const Pipe* const pipe = find_file<Pipe>(fd);
  if (pipe == nullptr) return __real_fstat(fd, status);
  *status = {};
  status->st_mode = S_IFIFO;
  status->st_ino = pipe->number();
  return 0;
}

HOST_CALL(fsync, int, (int fd), (fd)) { return 0; }

HOST_CALL(mkdtemp, char*, (char* pattern), (pattern)) {
  if (!Kernel::instance().full_disks.contains(&Scheduler::caller()->host))
    return __real_mkdtemp(pattern);
  errno = ENOSPC;
  return nullptr;
}

HOST_CALL(getpid, pid_t, (), ()) { return Scheduler::caller()->id; }

HOST_CALL(getppid, pid_t, (), ()) {
  const Task* const parent = Kernel::caller().parent;
  return parent != nullptr ? parent->process.id : 1;
}

// Each process is alone in its group.
HOST_CALL(getpgid, pid_t, (pid_t id), (id)) { return id; }

HOST_CALL(kill, int, (pid_t id, int number), (id, number)) {
  Task* const task = find_neighbour(std::abs(id));
  if (task == nullptr || !task->is_running()) return result_of(ESRCH);
  Kernel::instance().signal(*task, number);
  return 0;
}

HOST_CALL(raise, int, (int number), (number)) {
  Kernel::instance().signal(Kernel::caller(), number);
  return 0;
}

HOST_CALL(sigaction, int, (int number, const struct sigaction* action, struct sigaction* old),
          (number, action, old)) {
  struct sigaction& present = Kernel::caller().handlers[number];
  if (old != nullptr) *old = present;
  if (action != nullptr) present = *action;
  return 0;
}

HOST_CALL(signal, sighandler_t, (int number, sighandler_t handler), (number, handler)) {
  struct sigaction action {};
  action.sa_handler = handler;
  return std::exchange(Kernel::caller().handlers[number], action).sa_handler;
}

HOST_CALL(waitid, int, (idtype_t kind, id_t id, siginfo_t* info, int options),
          (kind, id, info, options)) {
  const Task* const child = find_neighbour(static_cast<pid_t>(id));
  if (child == nullptr) return result_of(ECHILD);
  while (child->is_running() && (options & WNOHANG) == 0) world().wait_on(child);
  *info = {};
  if (!child->process.status || (options & WEXITED) == 0) return 0;
  info->si_pid = child->process.id;
  info->si_code = child->fatal_signal != 0 ? CLD_KILLED : CLD_EXITED;
  info->si_status = child->fatal_signal != 0 ? child->fatal_signal : *child->process.status;
  return 0;
}

/// The launcher only reaps with it what `waitid` has shown.
HOST_CALL(waitpid, pid_t, (pid_t id, int* status, int options), (id, status, options)) {
  return id;
}

}  // namespace landfall::sim::launcher
