#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "landfall/ready_queue.hpp"
#include "protocol/base/config.hpp"
#include "protocol/base/shards.hpp"

namespace landfall::net {

/// Lets workers take the turns of busy shards, between two of their jobs.
///
/// Where workers fill the cores, a shard's thread shares one with a worker, and gets half of it or
/// less, in pieces that are milliseconds apart. A worker that takes the turn has the whole core.
/// But a turn on another core finds cold caches. So only a shard whose turns are long or late is
/// *offered* after each, and its thread takes it back only if no worker has come
/// in time. Workers come by *visits*: jobs that ride among the completions, and so leave the ready
/// queue as evenly as those do, however long it is. See journal/shards-near-the-roofline.md.
class ShardOffers : public std::enable_shared_from_this<ShardOffers> {
 public:
  /// `serve` runs on a worker that has taken the shard, and must end with `offer` or `hand_back`.
  ShardOffers(unsigned shards, std::function<void(protocol::ShardIndex)> serve)
      : batons_(shards), serve_(std::move(serve)) {}

  // For whoever has the shard.
  /// Workers may take it from `due` on. If its thread wants it, that has it instead.
  void offer(protocol::ShardIndex shard, protocol::Time due);
  void hand_back(protocol::ShardIndex shard);
  /// Visits from all shards come more evenly than from the few that need them.
  void ask_for_visits(protocol::Time until) {
    wanted_until_.store(until, std::memory_order_relaxed);
  }
  [[nodiscard]] bool are_visits_wanted(protocol::Time now) const {
    return now < wanted_until_.load(std::memory_order_relaxed);
  }
  /// Puts a visit behind every few jobs.
  void add_visits(Batch& jobs);
  Job* make_visit();
  /// Whether an offer is likely to be taken in a moment.
  [[nodiscard]] bool has_visitors(protocol::Time now) const;
  /// Whether hardly any waits, as where callbacks go before tasks. None then comes unless called.
  [[nodiscard]] bool are_visits_prompt() const {
    return std::cmp_less_equal(weak_from_this().use_count() - 1, batons_.size());
  }
  /// Visits do nothing from now on.
  void end() { has_ended_ = true; }
  [[nodiscard]] bool has_ended() const { return has_ended_; }

  // For the shard's thread.
  /// False if a worker has it.
  bool take_back(protocol::ShardIndex shard);
  /// Waits for the end of that worker's turn.
  void insist(protocol::ShardIndex shard);
  /// For that worker.
  [[nodiscard]] bool is_wanted_back(protocol::ShardIndex shard) const {
    return batons_[shard - 1].load() == wanted;
  }

 private:
  /// When an offered shard is due, or one of these, which are later than any time.
  using Baton = std::atomic<protocol::Time>;
  static constexpr protocol::Time kept = protocol::never;
  static constexpr protocol::Time taken = kept - protocol::Duration(1);
  static constexpr protocol::Time wanted = kept - protocol::Duration(2);

  struct Place : Baton {
    Place() : Baton(kept) {}
  };

  void visit();

  std::vector<Place> batons_;  ///< Side by side, since a visit reads them all.
  const std::function<void(protocol::ShardIndex)> serve_;
  std::atomic<bool> has_ended_{false};
  alignas(64) std::atomic<protocol::Time> visited_at_{};
  std::atomic<protocol::Time> wanted_until_{};
};

}  // namespace landfall::net
