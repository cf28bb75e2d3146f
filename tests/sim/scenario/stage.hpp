#pragma once

#include <absl/container/flat_hash_map.h>

#include "tests/sim/scenario/buffers.hpp"
#include "tests/sim/world/network.hpp"

namespace landfall::sim {

/// What all the processes of one run share.
struct Stage {
  Stage(World& simulated, Rank size) : world(simulated), network(world, size) {
    history.size = size;
    network.on_touch = [this](const iovec& memory) { buffers.note_touch(memory); };
    network.reach_of = [this](const iovec& memory) { return buffers.reach_of(memory); };
  }

  Moment moment() { return history.moment(world); }

  World& world;
  Network network;
  History history;
  Verdict verdict;
  Buffers buffers{verdict};
  bool has_short_turns = false;
  /// Hears of each `readmit` that a peer event leads to.
  Function<void(Rank rank, Rank peer)> on_readmit;
  /// Short messages cannot name themselves, so a receive is traced to its send by the id on the
  /// wire. Its bytes are then checked against that send's.
  absl::flat_hash_map<std::uint64_t, Record*> sends_by_id;
};

}  // namespace landfall::sim
