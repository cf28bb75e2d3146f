// A running rank's part in calls that go round a dead link to the keeper.
#pragma once

#include "membership/relays.hpp"
#include "node/core.hpp"
#include "protocol/health/health.hpp"

namespace landfall::detail {

/// From now on, this rank puts others through to that address, or to none if it is all zeros.
inline void relay_to_keeper(Core& core, const wire::Endpoint& keeper) {
  core.command([keeper](protocol::Engine& engine) {
    engine.host().tell_health([keeper](protocol::Health& health) { health.note_keeper(keeper); },
                              true);
  });
}

/// Ranks that seem to run, and may do so for this one.
inline membership::Relays relays_to_keeper(protocol::Engine& engine) {
  return membership::Relays::choose(engine.self().member, engine.size(), [&](Rank rank) {
    const protocol::Peer& peer = engine.peer(rank);
    const bool runs = !peer.member.is_vacancy() && !peer.has_left && !peer.is_suspected();
    return runs ? std::optional(peer.member) : std::nullopt;
  });
}

}  // namespace landfall::detail
