#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "protocol/base/operation.hpp"

namespace landfall::net {

/// The threads that copy records while buffers are slow. There are none until then. Each makes sure
/// of a spare before it touches a buffer, so no copy waits behind another's page fault.
class Copiers {
 public:
  /// `release` is called once for each submitted operation, on any thread.
  Copiers(std::span<const unsigned> cores, Function<void(protocol::Operation&)> release,
          std::size_t most_threads = 1024)
      : cores_(cores.begin(), cores.end()),
        most_threads_(most_threads),
        release_(std::move(release)) {}
  ~Copiers() { stop(); }

  // For the control loop.
  void submit(protocol::Operation& operation);
  /// Releases it uncopied, unless a thread has it already.
  void withdraw(protocol::Operation& operation);
  /// Tries again to start a thread that the system has refused.
  void take_turn();
  void stop();

 private:
  using Threads = std::list<std::thread>;

  void keep_a_spare();
  void run(Threads::iterator self);

  const std::vector<unsigned> cores_;
  const std::size_t most_threads_;
  Function<void(protocol::Operation&)> release_;
  std::atomic<bool> lacks_a_spare_{false};

  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<std::uint64_t, protocol::Operation*> waiting_;  ///< By `order`.
  Threads threads_;
  std::thread last_ended_;  ///< The next to end joins it.
  std::size_t spares_ = 0;
  bool stopping_ = false;
};

}  // namespace landfall::net
