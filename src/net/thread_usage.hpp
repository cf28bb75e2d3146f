#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "landfall/snapshot.hpp"
#include "net/crowding.hpp"
#include "os/cpu_time.hpp"
#include "os/elapsed_clock.hpp"
#include "protocol/base/host.hpp"

namespace landfall::net {

/// Measures how long the control thread, the movers and the shards run, and how long they wait for
/// a core.
class ThreadUsage {
 public:
  /// Between samples. Only `Crowding` needs them this often, and only while the movers work.
  static constexpr std::chrono::milliseconds usual_interval{2};
  /// A sample takes 15 us, during which the worker that a turn has woken may wait for that core.
  static constexpr std::chrono::milliseconds control_interval{1000};

  /// `warn` is called when the threads lack a core for long.
  ThreadUsage(unsigned movers, unsigned shards, Crowding& crowding,
              Function<void(std::string)> warn)
      : movers_(movers),
        members_(1 + movers + shards),
        crowding_(crowding),
        warn_(std::move(warn)) {}

  /// From now on, the calling thread is the one that serves this loop.
  void enrol(protocol::LoopIndex loop);
  /// Returns once the control thread and the movers run, and so have opened their descriptors.
  void await_members();
  /// For a thread that ends before `stop`.
  void withdraw();
  /// Call it after each turn of any of those loops. It is cheap, and never waits.
  void update(protocol::Time now, protocol::Duration interval = usual_interval);
  void stop();

  [[nodiscard]] ProgressUsage totals() {
    update(os::ElapsedClock::now());
    return {.running = running_.load(), .waiting = waiting_.load()};
  }

 private:
  struct Member {
    pid_t id;
    os::ThreadTimer timer{};
  };

  void take_sample(protocol::Time now);
  void warn_of_long_waits(protocol::Time now);

  const unsigned movers_;
  std::mutex mutex_;
  std::condition_variable enrolled_;
  std::vector<std::optional<Member>> members_;  ///< By loop.
  bool is_stopped_ = false;

  // These change only under the lock.
  std::atomic<protocol::Time> sampled_at_{};
  std::atomic<protocol::Duration> running_{};
  std::atomic<protocol::Duration> waiting_{};
  Crowding& crowding_;
  Function<void(std::string)> warn_;
  protocol::Time watched_since_ = os::ElapsedClock::now();
  protocol::Duration stalled_for_{};  ///< Since then.
};

}  // namespace landfall::net
