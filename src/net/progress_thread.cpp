#include "net/progress_thread.hpp"

#include <pthread.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cfenv>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <new>

#include "os/affinity.hpp"

namespace landfall::net {
namespace {

/// The cores that a progress thread began with. It is a view, since a `thread_local` with a
/// destructor takes the loader's lock, which a thread that joins from inside `dlopen` holds.
thread_local std::span<const unsigned> this_threads_first_cores;
thread_local bool is_pinned = false;

/// Records come before tiles, and tiles before tasks.
constexpr std::uint64_t control_slice_ns = 100'000;
constexpr std::uint64_t movers_slice_ns = 300'000;

/// The kernel's sched_attr, which this glibc does not declare.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t slice_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

/// From Linux 6.12, a waking thread with a shorter slice pre-empts the running one. Older kernels
/// ignore the request. A real-time or batch policy was somebody's choice for the job, and stays.
void ask_for_slice(std::uint64_t slice_ns, pid_t thread = 0) {
  const int policy = sched_getscheduler(thread);
  if (policy != SCHED_OTHER && policy != SCHED_IDLE) return;
  const SchedulingAttributes attributes{.nice = getpriority(PRIO_PROCESS, thread),
                                        .slice_ns = slice_ns};
  syscall(SYS_sched_setattr, thread, &attributes, 0);
}

/// The text lives as long as the exception that is being handled.
const char* describe_current_exception() {
  try {
    throw;
  } catch (const std::bad_alloc&) {
    return "out of memory (std::bad_alloc)";
  } catch (const std::exception& error) {
    return error.what();
  } catch (...) {
    return "an exception of unknown type";
  }
}

}  // namespace

// Profilers should see these threads too. A fault that is blocked, as from a buffer that was freed
// too soon, would kill the process without running its crash handler.
sigset_t block_signals() {
  sigset_t blocked;
  sigfillset(&blocked);
  for (const int kept : {SIGPROF, SIGSEGV, SIGBUS, SIGFPE, SIGILL}) sigdelset(&blocked, kept);
  sigset_t before;
  pthread_sigmask(SIG_BLOCK, &blocked, &before);
  return before;
}

// It allocates nothing, and avoids stdio's locks, the log sink and the program's terminate handler,
// any of which could keep a process that no longer works alive.
void abort_on_current_exception() noexcept {
  std::array<char, 16> thread_name{};
  prctl(PR_GET_NAME, thread_name.data());
  std::array<char, 512> line{};
  const int length = std::snprintf(
      line.data(), line.size(), "landfall: aborting process %d, because thread %s failed: %.400s\n",
      getpid(), thread_name.data(), describe_current_exception());
  [[maybe_unused]] const auto written = write(STDERR_FILENO, line.data(), std::max(length, 0));
  std::abort();
}

void take_role(protocol::LoopIndex loop, const Placement& cores) {
  const bool is_health = loop == protocol::health_loop;
  const bool is_mover = !is_health && loop != protocol::control_loop;
  ask_for_slice(is_mover ? movers_slice_ns : control_slice_ns);
  // `join` has checked that it can be pinned. Otherwise its cores are left to whoever changes them.
  is_pinned = !cores.empty() && os::confine_this_thread(cores[is_health ? 0 : loop % cores.size()]);
  pthread_setname_np(pthread_self(), is_mover    ? "lf-mover"
                                     : is_health ? "lf-health"
                                                 : "lf-control");
}

/// Any change to a waiting thread's slice has the kernel account for the thread that runs there.
void prompt_core_of_control_thread(pid_t thread, unsigned count) {
  if (sched_getscheduler(thread) == SCHED_OTHER)
    ask_for_slice(control_slice_ns + count % 2, thread);
}

/// A progress thread that wakes on a busy core soon after its last turn may have to wait, and the
/// kernel looks again only at its next tick, milliseconds later. It also looks when the running
/// thread reads its CPU clock. Unlike a yield, that costs the caller none of its share.
void prompt_rescheduling(protocol::Time now) {
  thread_local protocol::Time prompted_at{};
  if (now - prompted_at < std::chrono::microseconds(120)) return;
  prompted_at = now;
  timespec unused{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &unused);
}

bool runs_as_promptly_as(int nice) {
  return sched_getscheduler(0) != SCHED_IDLE && getpriority(PRIO_PROCESS, 0) <= nice;
}

void leave_role() {
  if (std::exchange(is_pinned, false)) os::confine_this_thread(this_threads_first_cores);
  pthread_setname_np(pthread_self(), "lf-spare");
}

os::Thread start_spare_thread(Function<void()> body) {
  // Only the program's own threads may be bound by OpenMP, and a spare one is never pinned.
  std::vector<unsigned> cores =
      this_threads_first_cores.empty() ? os::rank_cores() : std::vector<unsigned>();
  if (is_pinned) cores.assign(this_threads_first_cores.begin(), this_threads_first_cores.end());
  return os::Thread([cores = std::move(cores), body = std::move(body)]() mutable {
    block_signals();
    std::fesetenv(FE_DFL_ENV);  // The program may trap on its own arithmetic.
    abort_on_exception([&] {
      if (!cores.empty()) os::confine_this_thread(cores);
      // A thread's first allocation maps memory, and later that may have to wait.
      const std::vector<unsigned> first_cores = os::allowed_cores();
      this_threads_first_cores = first_cores;
      leave_role();
      body();
    });
  });
}

os::Thread start_progress_thread(protocol::LoopIndex loop, const Placement& cores,
                                 Function<void()> body) {
  return start_spare_thread([loop, cores, body = std::move(body)]() mutable {
    take_role(loop, cores);
    body();
  });
}

}  // namespace landfall::net
