#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "net/network.hpp"
#include "os/thread.hpp"
#include "protocol/urgent/lane.hpp"
#include "protocol/urgent/usher.hpp"

namespace landfall::net {

/// The threads that read the urgent lane's connections.
///
/// A thread that wakes on a busy core may have to wait for the kernel's next tick, milliseconds
/// later. So there are two, on different cores, and each message wakes both. See journal/urgent.md.
class UrgentReaders {
 public:
  using Cores = std::function<std::vector<unsigned>()>;

  /// They share out the `cores`, which may change. Throws if there are no descriptors.
  UrgentReaders(Network& network, ReadyQueue& queue, const protocol::Usher& usher, Cores cores);
  UrgentReaders(const UrgentReaders&) = delete;
  UrgentReaders& operator=(const UrgentReaders&) = delete;
  ~UrgentReaders() { stop(); }

  /// They get the caller's priority. Throws if there are no threads.
  void start();
  /// Nothing is pushed once it has returned.
  void stop();

 private:
  void run(Poller& poller, unsigned index);
  void read(protocol::Token token, protocol::UrgentLane::Scratch& scratch);

  ReadyQueue& queue_;
  const protocol::Usher& usher_;
  const Cores cores_;
  const std::span<Poller> pollers_;
  std::atomic<bool> is_stopping_{false};
  std::vector<os::Thread> threads_;
};

}  // namespace landfall::net
