#pragma once

#include <memory>

#include "landfall/ready_queue.hpp"

namespace landfall {

/// Jobs that only one thread may run, and that it runs while it is in `block_on`.
class ThreadInbox;

/// The calling thread's inbox. It has none before the first call.
LANDFALL_API std::shared_ptr<ReadyQueue> this_threads_inbox();

/// One call of `block_on`. It does nothing on a thread that has no inbox.
class LANDFALL_API InboxWait {
 public:
  InboxWait();

  /// The wait ends when the result has been destroyed, on any thread. Call it once.
  std::shared_ptr<void> take_token();
  /// Returns after that, once the jobs that were in the inbox by then have run.
  void run_jobs() const;

 private:
  ThreadInbox* inbox_;
  std::weak_ptr<void> token_;
};

}  // namespace landfall
