#pragma once

#include <semaphore.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "landfall/ready_queue.hpp"
#include "landfall/snapshot.hpp"
#include "net/placement_policy.hpp"
#include "os/cpu_time.hpp"
#include "protocol/base/host.hpp"

namespace landfall::net {

/// Measures the control thread and the movers, and keeps them where the PlacementPolicy says.
///
/// To borrow a core, it pushes itself to the ready queue, and the worker that runs it sleeps. Each
/// loan is short, and then another worker takes over, so no task waits long for a certain worker.
/// Nothing depends on the job being run, and a progress thread never waits for that worker.
class CpuPlacement final : public std::enable_shared_from_this<CpuPlacement>, private Job {
 public:
  /// Unless `may_move`, it only measures. `warn` is called when the threads lack a core for long.
  CpuPlacement(unsigned loops, bool may_move, ReadyQueue& queue, Function<void(std::string)> warn);

  /// From now on, the calling thread is the one that serves this loop.
  void enrol(protocol::LoopIndex loop);
  /// Returns once each loop has its thread, and so once they have opened their descriptors.
  void await_members();
  /// For a thread that ends before `stop`.
  void withdraw();
  /// Call it after each turn. It is cheap, and never waits.
  void update();
  /// For a mover, between two chunks. The control thread may be waiting for the same core.
  void give_way() const;
  /// Ends the loan. Afterwards neither the threads nor the queue are touched.
  void stop();

  [[nodiscard]] ProgressUsage usage() const;

 private:
  struct Member {
    pid_t id;
    os::ThreadTimer timer{};
  };

  /// The worker's side of a loan.
  void run() noexcept override;
  [[nodiscard]] bool sleeps() const noexcept override { return true; }
  void lend_core(std::unique_lock<std::mutex>& lock);

  void review(protocol::Time now);
  PlacementPolicy::Sample take_sample();
  std::vector<unsigned> survey(protocol::Time now);
  void apply_policy();
  void confine(const Member& member) const;
  void warn_of_long_waits(protocol::Time now);

  ReadyQueue& queue_;
  const std::vector<unsigned> cores_;
  std::atomic<protocol::Time> reviewed_at_;
  std::atomic<bool> has_home_{false};
  std::atomic<protocol::Duration> running_{};
  std::atomic<protocol::Duration> waiting_{};
  std::atomic<protocol::Duration> borrowed_{};

  std::mutex mutex_;  ///< For all that follows.
  std::condition_variable enrolled_;
  std::vector<std::optional<Member>> members_;  ///< By loop.
  protocol::Duration process_time_ = os::process_cpu_time();
  PlacementPolicy policy_;
  std::vector<unsigned> home_;
  std::map<unsigned, std::chrono::milliseconds> user_times_;
  protocol::Time surveyed_at_{};
  std::shared_ptr<CpuPlacement> queued_;  ///< Itself, while it is on the ready queue.
  /// Where the lender sleeps, if there is one. Notifying a condition variable may wait for it.
  sem_t* lender_ = nullptr;
  protocol::Time lent_at_{};
  bool is_stopped_ = false;

  Function<void(std::string)> warn_;
  protocol::Time watched_since_;
  protocol::Duration stalled_for_{};  ///< Since then.
};

}  // namespace landfall::net
