#pragma once

#include <optional>
#include <vector>

#include "protocol/health/addresses.hpp"
#include "protocol/health/gossip.hpp"
#include "protocol/health/topology.hpp"
#include "protocol/routes/route.hpp"

namespace landfall::protocol {

/// Proposes detours, from what the heartbeats have shown of the job's links.
class Detours {
 public:
  /// What a search has learned about a rank that might relay. Best last.
  enum class Promise : std::uint8_t {
    tried,
    troubled,  ///< This rank's own link to it is in doubt.
    unknown,
    relaying,  ///< It relays for another peer of this rank.
    hinted,    ///< It has worked for this peer.
  };

  Detours(const Config& config, const Roster& roster, const FailureDetector& detector,
          const Topology& topology, const Gossip& gossip, const Addresses& addresses)
      : config_(config),
        roster_(roster),
        detector_(detector),
        topology_(topology),
        gossip_(gossip),
        addresses_(addresses) {}

  /// Through the best relay that has not been tried, if there is one.
  [[nodiscard]] std::optional<Route> best_to(Rank peer,
                                             absl::FunctionRef<Promise(Rank)> promise_of) const;
  /// Along the way that the peer's heartbeats come, unless the two trade heartbeats.
  [[nodiscard]] std::optional<Route> chain_to(Rank peer) const;
  /// `card` counts as `Route::far_card` does.
  [[nodiscard]] wire::Endpoint address_of(Rank rank, unsigned card = 0) const;

 private:
  [[nodiscard]] Route through(Rank relay, bool is_chain) const {
    return {Route::Kind::detour, roster_[relay], address_of(relay), is_chain};
  }

  const Config& config_;
  const Roster& roster_;
  const FailureDetector& detector_;
  const Topology& topology_;
  const Gossip& gossip_;
  const Addresses& addresses_;
};

}  // namespace landfall::protocol
