#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <vector>

#include "net/placement.hpp"
#include "net/thread_reserve.hpp"
#include "protocol/base/operation.hpp"

namespace landfall::net {

/// Makes the copies that the control thread must not, on threads of the reserve. Each copier asks
/// for another before it touches a buffer, so no copy waits behind another's page fault.
class Copiers {
 public:
  /// `release` is called once for each submitted operation, on any thread.
  Copiers(ThreadReserve& threads, const Placement& cores,
          Function<void(protocol::Operation&)> release, std::size_t most_threads = 1024)
      : threads_(threads),
        cores_(cores),
        most_threads_(most_threads),
        release_(std::move(release)) {}
  ~Copiers() { stop(); }

  // For the control loop.
  void submit(protocol::Operation& operation);
  /// Releases it uncopied, unless a thread has it already.
  void withdraw(protocol::Operation& operation);
  /// Waits for every copy. The reserve must still be running.
  void stop();

 private:
  void ask_for_a_thread();
  protocol::Operation& take_next();
  void run();

  ThreadReserve& threads_;
  const Placement cores_;
  const std::size_t most_threads_;
  Function<void(protocol::Operation&)> release_;

  std::mutex mutex_;
  std::condition_variable ended_;
  /// By `order`, which those of different shards may share.
  std::map<std::pair<std::uint64_t, protocol::Operation*>, protocol::Operation*> waiting_;
  std::size_t copiers_ = 0;  ///< Running or asked for.
  bool has_asked_ = false;   ///< For one that has not begun.
  bool takes_oldest_ = false;
};

}  // namespace landfall::net
