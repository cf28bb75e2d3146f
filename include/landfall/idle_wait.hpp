#pragma once

#include "landfall/api.h"

namespace landfall {

/// Where one idle worker sleeps, in place of a semaphore: on a node's sockets. A message then wakes
/// the worker that will use it, instead of a progress thread that wakes the worker in turn.
///
/// It is optional. While no worker sleeps here, the node's own threads do everything.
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
