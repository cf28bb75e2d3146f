#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <queue>
#include <thread>
#include <tuple>

#include "bench/peers/setup.hpp"
#include "bench/peers/transport.hpp"
#include "landfall/job_stack.hpp"

namespace landfall::bench {

/// A transport and the thread that drives it: the communication thread of a task runtime.
class Lane {
 public:
  Lane(std::unique_ptr<Transport> transport, ReadyQueue& queue, const Setup& setup, Wait wait,
       std::optional<unsigned> own_core);
  ~Lane();

  /// From any thread.
  void post(Operation& operation);

  /// For the transport, from within a call to it.
  void finish(Operation& operation, Error error = {});
  /// For the transport, from a thread of its own.
  void finish_elsewhere(Operation& operation);

 private:
  struct LessUrgent {
    bool operator()(const Operation* a, const Operation* b) const {
      return std::tie(a->priority, b->ticket) < std::tie(b->priority, a->ticket);
    }
  };

  void drive();
  void rest();
  void wake();
  bool post_directly(Operation& operation);
  void begin(Operation& operation);
  std::size_t start_next_chunk(Operation& whole);
  bool start_waiting_sends();
  void deliver(std::unique_lock<std::mutex>& lock);

  ReadyQueue& queue_;
  const Setup& setup_;
  Wait wait_;
  int alarm_;
  JobStack inbox_;
  std::atomic<bool> sleeping_{false};
  std::atomic<bool> stopping_{false};

  std::mutex mutex_;  // Guards what follows.
  Batch finished_;
  std::priority_queue<Operation*, std::vector<Operation*>, LessUrgent> waiting_sends_;
  unsigned chunks_in_flight_ = 0;
  std::uint64_t tickets_ = 0;
  std::vector<pollfd> descriptors_;
  std::unique_ptr<Transport> transport_;

  std::jthread thread_;
};

}  // namespace landfall::bench
