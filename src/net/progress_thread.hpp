#pragma once

#include <cfenv>
#include <csignal>

#include "landfall/function.hpp"
#include "net/placement.hpp"
#include "os/thread.hpp"
#include "protocol/base/allocation.hpp"
#include "protocol/base/host.hpp"

namespace landfall::net {

/// Call it while handling an exception that has cut a progress thread's work short. It writes the
/// thread's name and the cause to standard error, and aborts. The protocol's state may be half
/// changed, so nothing can be completed safely; the peers handle a crash, which they notice at
/// once.
[[noreturn]] void abort_on_current_exception() noexcept;

/// For work from which no exception can pass. Its allocations wait for memory.
void abort_on_exception(const auto& work) noexcept {
  const protocol::AllocationScope scope(true);
  try {
    work();
  } catch (...) {
    abort_on_current_exception();
  }
}

/// Makes the calling thread as deaf to signals as a progress thread. Returns its earlier mask.
sigset_t block_signals();
/// Whether the calling thread gets its core back as soon as a progress thread of that nice value.
bool runs_as_promptly_as(int nice);

/// For a turn on a worker. The program may trap on its own arithmetic, or read the flags that it
/// raises.
class ProgramsArithmetic {
 public:
  ProgramsArithmetic() { std::feholdexcept(&saved_); }
  ProgramsArithmetic(const ProgramsArithmetic&) = delete;
  ProgramsArithmetic& operator=(const ProgramsArithmetic&) = delete;
  ~ProgramsArithmetic() { std::fesetenv(&saved_); }

 private:
  std::fenv_t saved_{};
};

/// Starts a thread that is deaf to signals, traps on no arithmetic, and may use all of the rank's
/// cores. An exception from `body` aborts the process.
os::Thread start_spare_thread(Function<void()> body);
/// Makes a spare thread the one for this loop: named, pinned if there are `cores`, and quick to win
/// a busy core.
void take_role(protocol::LoopIndex loop, const Placement& cores);
void leave_role();
/// Has the kernel choose again who runs on that thread's core. `count` must grow with each call.
void prompt_core_of_control_thread(pid_t thread, unsigned count);
/// The same for the caller's own core, unless it has just done so.
void prompt_rescheduling(protocol::Time now);

/// Starts a spare thread that takes its role at once.
os::Thread start_progress_thread(protocol::LoopIndex loop, const Placement& cores,
                                 Function<void()> body);

}  // namespace landfall::net
