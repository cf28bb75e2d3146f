#pragma once

#include "launch/base/recovery.hpp"
#include "launch/pool/remote_ranks.hpp"

// A job that recovers, and is detached or started by hand, outlives any host. Each of its
// supervisors is the child of an agent, and starts from that agent's ledger.
namespace landfall::launch {

/// What the job began as.
struct Charter {
  Recovery recovery{};
  std::vector<Berth> berths{};
  std::vector<Berth> spares{};
  unsigned fan_out = 0;
  bool must_be_joined = false;

  static auto fields(auto& m) {
    return std::tie(m.recovery, m.berths, m.spares, m.fan_out, m.must_be_joined);
  }
};

/// Serves as the agent that starts the first supervisor, and returns as `serve_as_agent`.
int found_lasting_job(AgentSetup setup, const Charter& charter);
/// For an agent's child, which gets all else on its standard input. Returns the job's status.
int serve_as_supervisor();

}  // namespace landfall::launch
