#pragma once

#include <vector>

#include "chaos/record/history.hpp"

namespace landfall::chaos {

/// The contract's two figures, for the default `peer_timeout`.
inline constexpr Micros error_deadline_us = 10 * second;
inline constexpr Micros longest_hiccup_us = 5 * second;

struct Span {
  Micros start_us = 0;
  Micros end_us = 0;
  Micros excuses_from_us = never;  ///< From when on it is reason enough to lose the peer.
};

/// A time in which a peer could not answer.
struct Outage {
  Micros start_us = 0;
  Micros end_us = 0;
  Micros replaced_us = never;  ///< Operations posted later may have been for the next process.
  bool clean = false;          ///< The peer closed its node.
  bool gave_up = false;        ///< The peer ran, but had lost the observer.
  bool is_of_a_link = false;   ///< Other ranks could still show that the peer ran.
};

/// What the faults meant for each process and each pair, worked out from the faults and from the
/// processes' own starts and ends. No report of a loss goes into it.
class Timeline {
 public:
  explicit Timeline(const History& history);

  /// The time that an error may take, by the longest `peer_timeout` of the job.
  [[nodiscard]] Micros deadline_us() const { return deadline_us_; }

  /// The next process of the same rank, or null.
  [[nodiscard]] const Life* successor(const Life& life) const;
  /// These three are `never` if it did not happen.
  [[nodiscard]] Micros killed_us(const Life& life) const { return fate_of(life).killed_us; }
  [[nodiscard]] Micros successor_started_us(const Life& life) const {
    return fate_of(life).successor_started_us;
  }
  [[nodiscard]] Micros fenced_us(const Life& life) const { return fate_of(life).fenced_us; }
  /// The last time in the record of `life`.
  [[nodiscard]] Micros last_heard_us(const Life& life) const { return fate_of(life).last_heard_us; }

  /// When the process was stopped.
  [[nodiscard]] const std::vector<Span>& pauses(const Life& life) const {
    return fate_of(life).pauses;
  }
  /// When a fault acted on the link between two ranks.
  [[nodiscard]] std::vector<Span> link_troubles(Rank a, Rank b) const;
  /// When that link was cut, one way or both.
  [[nodiscard]] std::vector<Outage> cuts(Rank a, Rank b) const;
  /// When anything stood between `observer` and `peer`: in order, and joined where they are close.
  [[nodiscard]] std::vector<Span> disturbances(const Life& observer, Rank peer) const;
  [[nodiscard]] std::vector<Outage> outages(const Life& observer, Rank peer) const;

 private:
  struct Fate {
    Micros closing_us = never;
    Micros closed_us = never;
    Micros killed_us = never;
    Micros successor_started_us = never;
    Micros fenced_us = never;
    Micros last_heard_us = 0;
    std::vector<Span> pauses{};
  };

  [[nodiscard]] Fate find_fate(const Life& life) const;
  [[nodiscard]] const Fate& fate_of(const Life& life) const { return fates_[index_of(life)]; }
  [[nodiscard]] std::size_t index_of(const Life& life) const {
    return &life - history_.lives.data();
  }

  const History& history_;
  std::vector<Fate> fates_;
  Micros deadline_us_ = error_deadline_us;
  Micros hiccup_us_ = never;
};

/// Sorts the spans, and makes one of any that lie within `gap_us` of each other.
std::vector<Span> joined(std::vector<Span> spans, Micros gap_us = 0);

/// The part of the time from `start_us` to `end_us` that lies in none of the disjoint `spans`.
Micros time_outside(const std::vector<Span>& spans, Micros start_us, Micros end_us);

bool overlaps(const std::vector<Span>& spans, Micros start_us, Micros end_us);

}  // namespace landfall::chaos
