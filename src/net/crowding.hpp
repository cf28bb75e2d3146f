#pragma once

#include <sched.h>
#include <sys/types.h>

#include <array>
#include <atomic>

#include "net/chain_watch.hpp"
#include "net/poller.hpp"
#include "os/affinity.hpp"
#include "os/cpu_time.hpp"

namespace landfall::net {

/// Whether tiles are moving among threads that fill the cores, and the control thread's help then.
///
/// A thread that is not given its core as it wakes, or that loses it in a turn, waits until the
/// kernel next looks at that core, which may be at its tick 4 ms later. The movers are awake on
/// other cores several times in each millisecond, so they make it look sooner. See
/// journal/records-under-tiles.md.
class Crowding {
 public:
  /// It is not possible if the movers have cores of their own, and only wait for each other.
  Crowding(const Poller& engines_events, bool is_possible)
      : engines_events_(engines_events), is_possible_(is_possible) {}

  [[nodiscard]] bool is_crowded(protocol::Time now) const {
    return now < crowded_until_.load(std::memory_order_relaxed);
  }
  [[nodiscard]] bool has_backlog(protocol::Time now) const {
    return now < backlog_until_.load(std::memory_order_relaxed);
  }
  /// The movers' CPU time since the last call, in all. Only one thread at a time may call it.
  void note_movers(protocol::Duration ran, protocol::Time now);

  /// Whether a mover may soon take the caller's core, and keep it for milliseconds.
  [[nodiscard]] bool shares_core_with_a_mover(protocol::Time now) const;

  ChainWatch& chain() { return chain_; }

  // For the control thread.
  void enrol_control_thread();
  void begin_turn() {
    note_step(true);
    control_core_.store(sched_getcpu(), std::memory_order_relaxed);
  }
  void end_turn() { note_step(false); }
  /// The workers' backlog allows so long a pause between turns, and the thread may now take it.
  void note_pause(protocol::Duration pause, bool is_taken, protocol::Time now);

  // For the movers.
  /// 0 until it has begun.
  [[nodiscard]] pid_t control_thread() const { return control_thread_; }
  /// Where it took its last turn.
  [[nodiscard]] unsigned control_core() const {
    return control_core_.load(std::memory_order_relaxed);
  }
  void note_core_of_mover(unsigned mover) {
    movers_cores_[mover % movers_cores_.size()].store(1 + sched_getcpu(),
                                                      std::memory_order_relaxed);
  }
  /// Call it between two system calls.
  void help_control_thread(protocol::Time now);

 private:
  void note_step(bool is_in_turn) {
    const std::uint64_t turns = steps_.load(std::memory_order_relaxed) / 2 + 1;
    steps_.store(2 * turns + (is_in_turn ? 1 : 0), std::memory_order_relaxed);
  }

  const Poller& engines_events_;
  const bool is_possible_;
  const std::int64_t cores_ = std::ssize(os::rank_cores());
  std::atomic<protocol::Time> crowded_until_{};
  std::atomic<pid_t> control_thread_{0};

  protocol::Duration running_{};
  protocol::Time times_since_{};
  protocol::Duration process_time_{};  ///< By then, or 0 if the movers were idle.

  alignas(64) std::atomic<std::uint64_t> steps_{0};  ///< Odd during a turn.
  std::atomic<unsigned> control_core_{0};
  std::atomic<protocol::Time> backlog_until_{};
  std::atomic<protocol::Time> pauses_until_{};
  alignas(64) std::atomic<std::uint64_t> steps_seen_{0};
  std::atomic<protocol::Time> looked_at_{};
  std::atomic<unsigned> prompts_{0};
  std::array<std::atomic<int>, 16> movers_cores_{};  ///< Counting from 1.
  ChainWatch chain_;
};

}  // namespace landfall::net
