#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <vector>

#include "protocol/health/health.hpp"

namespace landfall::protocol {

/// Keeps the failure detector told of which peers this node waits for.
///
/// Posting does nothing for this. Once a tick it looks at every peer, a bounded number each turn.
class Watchlist {
 public:
  using Epoch = FailureDetector::Epoch;

  Watchlist(Rank size, Time now) : entries_(size), next_(size), began_(now), last_began_(now) {}

  /// The next wait for the peer starts afresh, and verdicts on earlier ones no longer count.
  void restart(Rank rank) { ++entries_[rank].epoch; }
  [[nodiscard]] bool is_current(Rank rank, Epoch epoch) const {
    return entries_[rank].epoch == epoch;
  }

  void begin_sweep(Time now) {
    if (is_sweeping()) return;
    last_began_ = std::exchange(began_, now);
    next_ = 0;
  }
  [[nodiscard]] bool is_sweeping() const { return next_ < entries_.size(); }
  /// Returns what has changed among the peers that it looked at.
  std::vector<Health::Interest> continue_sweep(absl::FunctionRef<bool(Rank)> is_awaited) {
    constexpr std::size_t peers_in_a_turn = 1024;
    std::vector<Health::Interest> changes;
    for (const auto end = std::min(next_ + peers_in_a_turn, entries_.size()); next_ < end;
         ++next_) {
      Entry& entry = entries_[next_];
      const Epoch epoch = is_awaited(next_) ? entry.epoch : FailureDetector::not_awaited;
      if (std::exchange(entry.told, epoch) != epoch) changes.push_back({next_, epoch});
    }
    return changes;
  }
  /// No wait that this sweep finds began earlier.
  [[nodiscard]] Time changed_since() const { return last_began_; }

 private:
  struct Entry {
    Epoch epoch = 1;
    Epoch told = FailureDetector::not_awaited;
  };

  std::vector<Entry> entries_;
  Rank next_;
  Time began_;
  Time last_began_;
};

}  // namespace landfall::protocol
