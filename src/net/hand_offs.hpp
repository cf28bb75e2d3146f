#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "landfall/ready_queue.hpp"
#include "net/poller.hpp"

namespace landfall::net {

/// Has a worker read what has arrived, as an ordinary job of the ready queue.
///
/// On a rank whose workers fill its cores, a turn of the control thread takes a core from one of
/// them, and the kernel may leave that worker, or the thread, waiting for a whole task. No callback
/// can run before a worker is free anyway. So the thread only offers the turn, and takes it itself
/// if no worker comes in time. The price is a wake-up of a worker before the read, rather than
/// after it. See journal/who-reads-and-writes.md.
class HandOffs : public std::enable_shared_from_this<HandOffs> {
 public:
  /// How a worker's turn ended.
  enum class Result {
    done,
    unsuitable,  ///< The worker may not have the engine, so no further turn is offered.
    displaced,   ///< A stand-in has taken over, and calls `give_back`.
  };

  /// `take_turn` runs on workers, and only during a call of `offer` or `rest`.
  HandOffs(Poller& events, std::function<Result()> take_turn)
      : events_(events), take_turn_(std::move(take_turn)) {}

  /// Streams, and callbacks that run inside a turn, make progress while every worker is busy. Any
  /// thread may call it.
  void note_work_without_workers(protocol::Time now) { suspend(now, quiet_time); }
  /// So do tiles. But a solver that has one block pulled in each step must not lose its hand-offs.
  void note_tile(protocol::Time now) { suspend(now, quiet_time / 10); }

  // For whoever has the engine.

  /// Whether a turn is worth offering.
  bool are_wanted(protocol::Time now);
  /// By the whole process, lately.
  double cores_in_use(protocol::Time now);
  /// For the control thread. Returns false if the turn is still to be taken, soon after `now` and
  /// by `deadline`. Otherwise a worker has taken it, and there are new events.
  bool offer(ReadyQueue& queue, protocol::Time now, protocol::Time deadline);
  /// For the control thread. Sleeps until there are events, and leaves the engine to a job
  /// meanwhile. False if it cannot.
  bool rest();
  /// For a thread that has left a send in the mailbox. The control thread may not get a core soon,
  /// so whichever of it and a worker comes first takes the turn.
  void call_a_worker(ReadyQueue& queue);
  /// Returns false unless the engine was with a worker by way of `offer`.
  bool give_back();
  /// A job may still be in the queue, and will do nothing.
  void end();

 private:
  enum class Turn {
    kept,
    offered,  ///< The control thread takes it back at a deadline.
    free,     ///< Or here, as soon as there are events.
    taken,
    freeing
  };

  static constexpr std::chrono::milliseconds quiet_time{20};

  void suspend(protocol::Time now, protocol::Duration span) {
    if (none_until_.load(std::memory_order_relaxed) < now + span / 2)
      none_until_.store(now + span, std::memory_order_relaxed);
  }
  void push_job(ReadyQueue& queue);
  /// Returns false if `deadline` has ended an offer.
  bool await_engine(protocol::Time deadline);
  void free_engine();
  void run_job();
  bool prepare();

  Poller& events_;
  std::function<Result()> take_turn_;
  /// The control thread sleeps here while it has no engine. It contains `events_`.
  std::optional<Poller> own_;
  std::atomic<Turn> turn_{Turn::kept};
  std::atomic<bool> is_queued_{false};
  std::mutex calling_;  ///< Held by a post while it uses the queue.

  std::atomic<protocol::Time> none_until_{};
  bool are_possible_ = true;
  double cores_in_use_ = 0;
  protocol::Time weighed_at_{};
  protocol::Duration cpu_time_{};
};

}  // namespace landfall::net
