#pragma once

#include <memory>

#include "protocol/urgent/lane.hpp"
#include "tests/sim/world/loop.hpp"

namespace landfall::sim {

class Process;

/// Drives the production UrgentLane as net::UrgentReaders does. A reader may stand still while it
/// has a buffer, and again before it pushes, which lets the engine and the other reader pass it.
class UrgentReaders final : public protocol::UrgentHost {
 public:
  UrgentReaders(World& world, Process& process);

  Loop& loop() { return loop_; }

  protocol::EngineHost::Clocks clocks() override;
  void call_engine() override;
  void hurry_engine(Rank /*peer*/) override {}

 private:
  void read(protocol::Token token);
  [[nodiscard]] bool stalls();

  World& world_;
  Process& process_;
  Loop loop_;
  std::unique_ptr<protocol::UrgentLane::Scratch> scratch_;
};

}  // namespace landfall::sim
