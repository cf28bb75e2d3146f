#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <tuple>

#include "protocol/base/ledger.hpp"

namespace landfall::protocol {

/// Lets a cancel take along the deferred posts on its tag. Their tags are known only once they are
/// posted, so each cancel that wins is remembered until the earlier deferrals are posted.
class PastCancels {
 public:
  explicit PastCancels(const Ledger& ledger) : ledger_(ledger) {}

  /// It takes the deferrals whose `order` is at most `through`.
  void add(const Operation& cancelled, std::uint64_t through);
  /// The `through` of the latest cancel on the operation's tag that shares a peer with it, or 0.
  [[nodiscard]] std::uint64_t reach_for(const Operation& operation) const;

 private:
  using Place = std::tuple<Operation::Kind, ChannelId, Tag>;

  struct Reach {
    std::uint64_t furthest = 0;
    std::uint64_t for_all_peers = 0;
    absl::flat_hash_map<Rank, std::uint64_t> by_peer;
  };

  void forget_those_before(std::uint64_t order);

  const Ledger& ledger_;
  absl::flat_hash_map<Place, Reach> reaches_;
  std::deque<std::pair<Place, std::uint64_t>> by_age_;
};

}  // namespace landfall::protocol
