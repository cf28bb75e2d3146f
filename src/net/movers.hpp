#pragma once

#include <atomic>
#include <bitset>
#include <memory>
#include <mutex>
#include <vector>

#include "landfall/job_stack.hpp"
#include "net/network.hpp"
#include "net/placement.hpp"
#include "net/seat.hpp"
#include "net/slow_faults.hpp"
#include "net/thread_reserve.hpp"
#include "net/thread_usage.hpp"
#include "os/elapsed_clock.hpp"
#include "protocol/base/shards.hpp"
#include "protocol/bulk/bulk.hpp"

namespace landfall::net {

/// The threads that run Bulk. They share its state under one lock, and move bytes outside it.
class Movers final : public protocol::BulkHost {
 public:
  using EngineNotice = Function<void(protocol::BulkClient&)>;
  struct EngineLink {
    /// With the peer whose shard may run it, if any. It wakes nobody.
    Function<void(EngineNotice, Rank)> tell;
    Function<void()> wake;
  };

  Movers(const protocol::Config& config, Network& network, const Placement& cores,
         ThreadUsage& usage, Crowding& crowding, EngineLink engine, bool is_host_packed);
  ~Movers() { stop(); }

  /// For the control loop, which must never wait for a mover that has lost its core. `dispatch`
  /// runs the submitted commands if the lock is free, and otherwise leaves them to its holder.
  void submit(Function<void(protocol::Bulk&)> command);
  void dispatch();
  /// Slow buffers tend to come together, and at a tick each they would hold up the healthy ones. So
  /// while a mover is held up, or if `is_wary`, the control loop calls this by the time it returns.
  protocol::Time watch_closely(bool is_wary, protocol::Time now);
  void stop();
  ThreadReserve& threads() { return threads_; }

  void unlocked(absl::FunctionRef<void()> work) override;
  bool touch_member(std::span<const iovec> memory, protocol::Access access) override;
  bool touch_pages(std::span<const iovec> memory, protocol::Access access) override;
  void populate(std::span<std::byte> part) override { memory::populate(part); }
  bool is_resident(std::span<const iovec> memory) override { return memory::is_resident(memory); }
  bool are_faults_slow() override { return slow_faults_.are_common(); }
  void run_aside(Function<void()>&& work) override;
  bool replace_mover(protocol::LoopIndex loop) override;
  void wake(protocol::LoopIndex loop) override { to_wake_.set(loop); }
  void tell_engine(EngineNotice notice) override;
  void give_back(const protocol::Operation& operation, EngineNotice notice) override;
  protocol::Time clock() override { return os::ElapsedClock::now(); }
  bool is_crowded(protocol::Time now) override { return crowding_.is_crowded(now); }
  bool has_chain(protocol::Time now) override { return crowding_.chain().core(now).has_value(); }
  /// Movers with a core of their own take no time from the tasks, so there is none to save.
  bool has_backlog(protocol::Time now) override {
    return crowding_.has_backlog(now) && !do_movers_take_turns(cores_, loops_);
  }

 private:
  struct Mover {
    bool is_unlocked = false;  ///< Within `unlocked`.
    bool is_replaced = false;  ///< It ends when the turn that it is in does.
    std::optional<Seat> seat;  ///< Unless it is pinned. Only its own thread touches this.
  };

  void start(protocol::LoopIndex loop);
  void run(protocol::LoopIndex loop, Mover& mover);
  void lock();
  void release();
  void unlock();
  void take_turn(protocol::LoopIndex loop);

  static thread_local Mover* this_mover_;

  Network& network_;
  const Placement cores_;
  const unsigned loops_;
  EngineLink engine_;
  ThreadUsage& usage_;
  Crowding& crowding_;
  JobStack commands_;
  std::mutex mutex_;
  protocol::Bulk bulk_;
  std::bitset<64> to_wake_;  ///< By loop, once the lock is released.
  std::atomic<bool> stopping_{false};
  std::atomic<std::size_t> held_up_{0};  ///< Replaced movers, and work aside, that go on.
  SlowFaults slow_faults_;
  protocol::Time next_close_look_{};
  std::vector<std::shared_ptr<Mover>> serving_;  ///< By loop, and under the lock.
  ThreadReserve threads_;
};

}  // namespace landfall::net
