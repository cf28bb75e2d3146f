#pragma once

#include <vector>

#include "protocol/base/config.hpp"
#include "protocol/base/shards.hpp"

namespace landfall::protocol {

/// Decides when the engine is split, and which slices each shard gets.
///
/// One thread is quicker and cheaper while it keeps up, so shards are used only while the records
/// of several peers fill it. See journal/shards.md.
class Balancer {
 public:
  Balancer(const Config& config, Shards& shards, Time now)
      : config_(config), shards_(shards), since_(now) {}

  /// For the node and for shards.
  void note_turn(Duration lasted) { *busy_ += lasted; }

  // For the node.
  /// Sets `Shards::are_wanted`. Returns whether `owners` have changed.
  bool review(Time now);
  /// The engine had to be merged for some other reason.
  void note_merge(Time now);
  /// The likely cause of the last merge is gone.
  void end_rest() { not_before_ = {}; }
  [[nodiscard]] std::span<const ShardIndex> owners() const { return owners_; }

 private:
  /// Gives each slice in turn, the busiest first, to the shard that has least so far.
  [[nodiscard]] std::vector<ShardIndex> share_out() const;
  [[nodiscard]] std::uint64_t highest_load(std::span<const ShardIndex> owners) const;

  const Config& config_;
  Shards& shards_;
  PerShard<Duration> busy_{shards_, Duration::zero()};
  Time since_;
  Time not_before_{};
  unsigned spans_held_up_ = 0;
  Duration rest_{};  ///< After the last merge under load.
  std::vector<std::uint64_t> loads_ = std::vector<std::uint64_t>(shards_.slices());  ///< Of late.
  std::vector<ShardIndex> owners_ = share_out();
};

}  // namespace landfall::protocol
