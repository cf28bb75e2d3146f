#pragma once

#include "landfall/api.h"

namespace landfall {

/// Where one idle worker sleeps, in place of a semaphore: on a node's sockets. A message then wakes
/// the worker that will use it, instead of a progress thread that wakes the worker in turn.
///
/// It is optional. While no worker sleeps here, the node's own threads do everything.
///
/// Only a node's first 256 waits serve its sockets. What a worker costs the node depends on what it
/// does:
///
/// - Inside a task, nothing. Another idle worker has the sockets, or else the control thread.
/// - In `SCHED_IDLE`, or nicer than the thread that joined, nothing. It only sleeps.
/// - Stopped in its sleep, as by a signal handler, at most 0.1 s, once.
/// - Held up while it serves the sockets, as much as if the control thread were. Signals wait until
///   it has finished.
/// - In a page fault on a slow buffer, only itself. The node goes on, and no second worker is held.
class LANDFALL_API IdleWait {
 public:
  virtual ~IdleWait() = default;

  /// Returns after a `wake`. Meanwhile it may call `ReadyQueue::push`, so hold no lock that this
  /// takes. It runs no job. One thread at a time may be in it.
  virtual void sleep() noexcept = 0;
  /// Ends the present sleep, or the next if there is none. Any thread may call it, and the sleeper
  /// does so at no cost from inside `push`. False if the sleeper is busy with the sockets and may
  /// be late: then wake another worker too.
  virtual bool wake() noexcept = 0;
};

}  // namespace landfall
