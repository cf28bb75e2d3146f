#pragma once

#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "protocol/base/backoff.hpp"
#include "protocol/health/failure_detector.hpp"
#include "protocol/health/roster.hpp"

namespace landfall::protocol {

/// Decides whom a rank has health connections with, and so whom it dials. Every reason to dial has
/// a fixed rate, which neither load nor failure can raise.
///
/// | Whom | Why | At most |
/// |---|---|---|
/// | Fixed neighbours | They carry the heartbeats | Each every 3 ticks |
/// | A rank whose connection broke | A refusal would prove a crash | Likewise |
/// | Any running rank | It stands in for a missing neighbour | 1 a tick |
/// | Awaited suspects | Silent relays must not condemn them | 1 a tick |
/// | Suspects just above this rank | It may be cut off from other survivors | 20 a tick |
/// | Ranks below, when closing | Somebody must take this rank's news | 1 at a time |
class Topology {
 public:
  Topology(const Config& config, const AwakeClock& clock, const Roster& roster,
           const FailureDetector& detector);

  /// Distances grow geometrically, which keeps every rank within a few hops of every other.
  /// In a job of thousands all but the nearest are pseudo-random, which takes fewer hops still.
  static std::vector<Rank> neighbours_of(Rank rank, Rank size, unsigned each_way);
  /// Whether that rank is among those that call a suspect whom the whole job awaits.
  static bool is_to_ask(Rank rank, Rank suspect, Rank size);
  [[nodiscard]] bool is_neighbour(Rank rank) const { return contacts_[rank].is_neighbour; }
  [[nodiscard]] bool is_linked(Rank rank) const { return contacts_[rank].is_linked; }
  /// A neighbour with no connection, not even a stalled one.
  [[nodiscard]] bool lacks_link(Rank rank) const {
    return is_neighbour(rank) && !contacts_[rank].is_linked;
  }
  [[nodiscard]] bool has_working_link(Rank rank) const {
    return contacts_[rank].is_linked && !contacts_[rank].is_stalled;
  }
  /// Fewer if ranks are many hops apart, so that a proof is never long on its way.
  [[nodiscard]] unsigned ticks_between_heartbeats() const;
  /// The fixed neighbours that carry no heartbeats.
  [[nodiscard]] std::size_t missing_neighbours() const;

  /// Plans the dials of the next tick. `substitutes` is how many this node has.
  /// An awaited rank whose proofs have stopped is called after `patience`.
  void handle_tick(std::size_t substitutes, Duration patience,
                   absl::FunctionRef<std::uint64_t()> random);
  void note_that_all_await_all() { do_all_await_all_ = true; }
  void check_for_crash(Rank rank) { crash_checks_.insert(rank); }
  [[nodiscard]] bool is_checking_for_crashes() const { return !crash_checks_.empty(); }
  void set_seeking_heir(bool is_seeking) { is_seeking_heir_ = is_seeking; }
  /// Whether some rank that has not left might yet answer.
  [[nodiscard]] bool could_find_heir() const;

  /// Whom to dial now. It stays the same until `note_dial`.
  [[nodiscard]] std::optional<Rank> next_dial();
  /// When that may change by itself, on the awake clock.
  [[nodiscard]] Time deadline() const;

  void note_dial(Rank rank);
  void note_dial_ended(Rank rank, bool was_refused);
  void note_linked(Rank rank);
  void note_unlinked(Rank rank);
  /// Its connection gets no answers, so it may be dialled as if there were none.
  void set_stalled(Rank rank, bool is_stalled) { contacts_[rank].is_stalled = is_stalled; }
  void note_replaced(Rank rank);

 private:
  struct Contact {
    Time dialled_at{};  ///< The earliest goes first.
    Time changed_at{};  ///< When its connection began or ended.
    Time next_dial{};
    Backoff backoff{};
    bool is_neighbour = false;
    bool is_linked = false;
    bool is_stalled = false;
    bool is_dialling = false;
    bool was_refused = false;

    /// On the awake clock.
    [[nodiscard]] Time due() const {
      return (is_linked && !is_stalled) || is_dialling ? never : next_dial;
    }
  };

  [[nodiscard]] Rank ahead(Rank distance) const {
    return (config_.rank + distance) % roster_.size();
  }
  [[nodiscard]] bool is_due(Rank rank) const { return contacts_[rank].due() <= clock_.awake(); }
  [[nodiscard]] bool could_be_heir(Rank rank) const;
  [[nodiscard]] std::optional<Rank> next_heir() const;
  void plan_longest_undialled(std::vector<Rank> ranks, std::size_t most);
  void plan_search();
  void plan_substitute(std::uint64_t random);

  const Config& config_;
  const AwakeClock& clock_;
  const Roster& roster_;
  const FailureDetector& detector_;

  std::vector<Rank> neighbours_;
  std::vector<Contact> contacts_;
  std::set<Rank> crash_checks_;
  std::deque<Rank> plan_;
  bool do_all_await_all_ = false;
  bool is_seeking_heir_ = false;
  Time next_heir_dial_{};
};

}  // namespace landfall::protocol
