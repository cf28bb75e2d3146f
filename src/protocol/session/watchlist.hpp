#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <vector>

#include <absl/container/fixed_array.h>

#include "landfall/sources.hpp"
#include "protocol/health/health.hpp"

namespace landfall::protocol {

/// Keeps the failure detector told of which peers this node waits for.
///
/// Posting does nothing for this. Once a tick it looks at the peers that need attention, and at a
/// share of the rest, a bounded number each turn. No verdict is near for those, so they can wait.
class Watchlist {
 public:
  using Epoch = FailureDetector::Epoch;

  struct Review {
    bool is_awaited;
    bool needs_attention;
  };

  Watchlist(Rank size, Time now) : entries_(size, {.seen_at = now}), began_(now) {}

  /// The next wait for the peer starts afresh, and verdicts on earlier ones no longer count.
  void restart(Rank rank) {
    ++entries_[rank].epoch;
    entries_[rank].seen_at = began_;
    attend(rank);
  }
  [[nodiscard]] bool is_current(Rank rank, Epoch epoch) const {
    return entries_[rank].epoch == epoch;
  }
  /// From now on they are awaited, whether or not any operation involves them.
  void watch(const Sources& peers) {
    if (peers.is_any()) is_watched_.assign(is_watched_.size(), true);
    for (const Rank rank : peers.ranks()) {
      if (rank < is_watched_.size()) is_watched_[rank] = true;
    }
  }
  [[nodiscard]] bool is_watched(Rank rank) const { return is_watched_[rank]; }
  /// The next sweep looks at the peer.
  void attend(Rank rank) {
    if (!std::exchange(is_attended_[rank], true)) attended_.push_back(rank);
  }

  void begin_sweep(Time now) {
    constexpr std::size_t least_share = 32;
    constexpr std::size_t most_sweeps_between_looks = 16;
    if (is_sweeping()) return;
    began_ = now;
    const std::size_t size = entries_.size();
    for (auto left = std::min(size, std::max(least_share, size / most_sweeps_between_looks + 1));
         left > 0; --left) {
      attend(next_in_turn_);
      if (++next_in_turn_ == size) next_in_turn_ = 0;
    }
    sweep_.swap(attended_);
    std::ranges::sort(sweep_, std::greater());
  }
  [[nodiscard]] bool is_sweeping() const { return !sweep_.empty(); }
  /// Returns what has changed among the peers that it looked at.
  std::vector<Health::Interest> continue_sweep(absl::FunctionRef<Review(Rank)> review) {
    constexpr std::size_t peers_in_a_turn = 1024;
    std::vector<Health::Interest> changes;
    for (auto left = std::min(peers_in_a_turn, sweep_.size()); left > 0; --left) {
      const Rank rank = sweep_.back();
      sweep_.pop_back();
      Entry& entry = entries_[rank];
      is_attended_[rank] = false;
      const auto [is_awaited, needs_attention] = review(rank);
      if (needs_attention) attend(rank);
      const Epoch epoch = is_awaited ? entry.epoch : FailureDetector::not_awaited;
      const Time since = std::exchange(entry.seen_at, began_);
      if (std::exchange(entry.told, epoch) != epoch) changes.push_back({rank, epoch, since});
    }
    return changes;
  }

 private:
  struct Entry {
    Epoch epoch = 1;
    Epoch told = FailureDetector::not_awaited;
    Time seen_at;
  };

  std::vector<Entry> entries_;
  /// The rank is in one of the two lists. In an `Entry` this would take 8 bytes.
  absl::FixedArray<bool, 0> is_attended_ = absl::FixedArray<bool, 0>(entries_.size(), false);
  std::vector<bool> is_watched_ = std::vector<bool>(entries_.size());
  std::vector<Rank> attended_;
  std::vector<Rank> sweep_;  ///< What is left of it, last first.
  Rank next_in_turn_ = 0;
  Time began_;
};

}  // namespace landfall::protocol
