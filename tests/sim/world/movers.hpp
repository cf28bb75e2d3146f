#pragma once

#include <deque>

#include "protocol/base/shards.hpp"
#include "protocol/bulk/bulk.hpp"
#include "tests/sim/world/loop.hpp"

namespace landfall::sim {

/// Drives Bulk as net::Movers does. A mover may lose its core outside the lock, and then the
/// engine, the other movers and the rest of the world go on without it.
class Movers final : public protocol::BulkHost {
 public:
  using EngineNotice = Function<void(protocol::BulkClient&)>;

  Movers(World& world, const protocol::Config& config,
         Function<void(EngineNotice, Rank)> tell_engine);

  std::deque<Loop>& loops() { return loops_; }
  void submit(Function<void(protocol::Bulk&)> command);
  void dispatch();
  void stop();

  void unlocked(absl::FunctionRef<void()> work) override;
  bool touch_pages(std::span<const iovec> memory, protocol::Access access) override;
  /// A stall here is a nested call, so its loop cannot run until it ends.
  bool replace_mover(protocol::LoopIndex /*loop*/) override { return false; }
  void wake(protocol::LoopIndex loop) override { loops_[loop - 1].wake(); }
  void tell_engine(EngineNotice notice) override {
    tell_engine_(std::move(notice), protocol::no_peer);
  }
  void give_back(const protocol::Operation& operation, EngineNotice notice) override {
    tell_engine_(std::move(notice), operation.is_bundle ? protocol::no_peer : operation.peer());
  }
  Time clock() override { return world_.now(); }

 private:
  void run(protocol::LoopIndex loop, const Loop::Events& events);
  void run_commands();
  void take_turn(protocol::LoopIndex loop);
  void maybe_stall();

  World& world_;
  Function<void(EngineNotice, Rank)> tell_engine_;
  std::deque<Loop> loops_;
  std::deque<Function<void(protocol::Bulk&)>> commands_;
  protocol::Bulk bulk_;
  bool stopped_ = false;
};

}  // namespace landfall::sim
