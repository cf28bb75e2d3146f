#pragma once

#include <memory>
#include <thread>

#include "launch/output/local_gate.hpp"

// A keeper among ranks with networks of their own is a process. It asks its launcher's gate over
// its standard input.
namespace landfall::launch {

/// The launcher's end.
class GateServer {
 public:
  explicit GateServer(std::shared_ptr<LocalGate> gate);
  GateServer(const GateServer&) = delete;
  GateServer& operator=(const GateServer&) = delete;
  ~GateServer();

  [[nodiscard]] int keepers_end() const { return keepers_end_.get(); }

 private:
  os::Descriptor own_end_;
  os::Descriptor keepers_end_;
  std::jthread thread_;
};

/// The keeper's end. It never waits.
membership::MayFinish gate_of_launcher();

}  // namespace landfall::launch
