#pragma once

#include <optional>

#include "chaos/workload/peers.hpp"
#include "chaos/workload/workload.hpp"
#include "landfall/store.hpp"

namespace landfall::chaos {

/// This rank's use of a store. It keeps putting new blocks under a few keys, and gets those of the
/// others. On each beat of the clock all ranks ask for one block, which they then relay.
class Shelf {
 public:
  static constexpr std::uint64_t cache_bytes = 8 << 20;

  Shelf(Context& context, const Peers& peers, const Load& load, unsigned incarnation);

  void start_due_work();
  /// The cache, and what its pool may keep beside it.
  [[nodiscard]] std::uint64_t memory_bytes() const { return store_ ? cache_bytes + (10 << 20) : 0; }

 private:
  [[nodiscard]] BlockName draw_name(Random& random) const;
  void replace_block(BlockKey key);
  void get(std::vector<BlockName> names);
  void check(Operation& get, Pinned block);

  Context& context_;
  const Peers& peers_;
  Load load_;
  std::vector<Rank> users_;
  std::optional<Store> store_;  ///< Empty on a rank that takes no part.
  MessageId last_id_;
  Micros last_beat_ = 0;
};

}  // namespace landfall::chaos
