#pragma once

#include <map>
#include <vector>

#include "chaos/checker/routes.hpp"
#include "chaos/record/history.hpp"

namespace landfall::chaos {

/// The contract's two figures, for the default `peer_timeout`.
inline constexpr Micros error_deadline_us = 10 * second;
inline constexpr Micros longest_hiccup_us = 5 * second;
/// The time that it may take to find a detour, whatever the timeout.
inline constexpr Micros usual_search_us = 3 * second;
inline constexpr Micros longest_search_us = 5 * second;

/// A time in which a peer could not answer.
struct Outage {
  Micros start_us = 0;
  Micros end_us = 0;
  Micros replaced_us = never;  ///< Operations posted later may have been for the next process.
  bool clean = false;          ///< The peer closed its node.
  bool gave_up = false;        ///< The peer ran, but had lost the observer.
  bool is_cut = false;         ///< No route led to the peer.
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
  /// Until when that record has all completions and events. Later ones may have died in the queue.
  [[nodiscard]] Micros recorded_us(const Life& life) const {
    const bool is_whole = life.turns.empty() || fate_of(life).closed_us != never;
    return is_whole ? last_heard_us(life) : life.turns.back().recorded_us;
  }

  /// When the process was stopped.
  [[nodiscard]] const std::vector<Span>& pauses(const Life& life) const {
    return fate_of(life).pauses;
  }
  /// When its worker was behind with its queue.
  [[nodiscard]] const std::vector<Span>& lateness(const Life& life) const {
    return fate_of(life).lateness;
  }
  [[nodiscard]] bool surely_had_a_route(Rank a, Rank b, Span span) const {
    return sure_routes_.gaps(a, b, span).empty();
  }
  /// When anything stood between `observer` and `peer`: in order, and joined where they are close.
  /// A cut with a detour does so only while the pair searches for that.
  [[nodiscard]] const std::vector<Span>& disturbances(const Life& observer, Rank peer) const;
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
    std::vector<Span> lateness{};
  };

  [[nodiscard]] Fate find_fate(const Life& life) const;
  void find_routes();
  /// When a fault acted on the link between two ranks.
  [[nodiscard]] std::vector<Span> link_troubles(Rank a, Rank b) const;
  /// When one of the two was stopped, or the peer was gone.
  [[nodiscard]] std::vector<Span> absences(const Life& observer, Rank peer) const;
  [[nodiscard]] std::vector<Span> find_disturbances(const Life& observer, Rank peer) const;
  [[nodiscard]] const Fate& fate_of(const Life& life) const { return fates_[index_of(life)]; }
  [[nodiscard]] std::size_t index_of(const Life& life) const {
    return &life - history_.lives.data();
  }

  const History& history_;
  std::vector<Fate> fates_;
  /// They differ while a relay joins or closes, and where a fault may or may not stop a connection.
  Routes sure_routes_;
  Routes possible_routes_;
  mutable std::map<std::pair<const Life*, Rank>, std::vector<Span>> disturbances_;
  Micros deadline_us_ = error_deadline_us;
  Micros hiccup_us_ = never;
};

}  // namespace landfall::chaos
