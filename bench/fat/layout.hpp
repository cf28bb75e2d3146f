#pragma once

#include <cstdint>
#include <vector>

#include "bench/harness/parameters.hpp"

namespace landfall::bench::fat {

using SlotIndex = std::uint32_t;

/// One place for a block that goes to a neighbour and comes back. It is used again in each round.
struct Slot {
  Rank neighbour = 0;
  std::uint64_t bytes = 0;
  std::uint64_t round = 0;
};

/// Which blocks rank 0 exchanges with whom. Every rank works out the same from the parameters.
///
/// Rank 0 runs chains of tasks. Each task takes one or two blocks, 1.6 on average, and makes as
/// many. Their echoes are the next task's inputs. Receives are posted several tasks ahead, so each
/// input of a chain has that many slots, and each slot's neighbour is drawn by Zipf's law.
struct Layout {
  struct Chain {
    SlotIndex first_slot = 0;
    unsigned inputs = 0;
  };
  static constexpr unsigned most_inputs = 2;

  /// Throws if the parameters make no sense together.
  explicit Layout(const Parameters& parameters);

  [[nodiscard]] SlotIndex slot_of(const Chain& chain, unsigned input, std::uint64_t step) const {
    return chain.first_slot + input * steps_ahead + step % steps_ahead;
  }
  /// Of the slot's present round.
  [[nodiscard]] Tag tag_of(SlotIndex slot) const;

  unsigned steps_ahead;
  std::uint64_t largest_bytes;
  std::vector<Chain> chains;
  std::vector<Slot> slots;
};

}  // namespace landfall::bench::fat
