#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "protocol/routes/detours.hpp"

namespace landfall::protocol {

/// Decides which route each peer gets. It gives no verdicts: a session's own deadline runs on while
/// routes are tried.
///
/// A *trial* is a handshake with the peer's health thread over one route. Trouble on the data path
/// starts a *search*, which first tries the route in use. If that passes, the peer was only slow.
/// Otherwise its other addresses, a call back and detours are tried, a few in each round, and the
/// first to pass is taken unless a fresh direct trial passes as quickly. While traffic takes
/// another route, the direct one is tried now and then.
class Pathfinder {
 public:
  struct Trial {
    Rank peer;
    Route route;
    bool is_padded;              ///< It also sends a packet of the largest size each way.
    bool is_for_stripe = false;  ///< It belongs to `Stripes`.
    bool has_a_choice = false;   ///< As in `Onward`.
  };

  class Driver {
   public:
    /// False if there is no socket for it. Only a trial that gets through is heard of again.
    virtual bool start_trial(const Trial& trial) = 0;
    /// Whether the peer's host has taken a direct trial, and may only be slow to answer it.
    [[nodiscard]] virtual bool may_be_busy(Rank peer) const = 0;
    /// Whether it has taken one that has had no challenge, however long ago.
    [[nodiscard]] virtual bool is_in_line_at(Rank peer) const = 0;
    /// Those that are not direct, or all. Those for stripes go on.
    virtual void end_trials(Rank peer, bool keeps_direct) = 0;
    /// Pads those that have yet to greet the peer, and ends the others.
    virtual void pad_trials(Rank peer) = 0;
    /// It `is_news` unless this link was reported as dead not long ago.
    virtual void change_route(Rank peer, const Route& route, bool is_news) = 0;
    /// Has the peer's pathfinder hear of it by `follow`.
    virtual void tell_of_detour(Rank peer, Rank relay, bool is_padded) = 0;

   protected:
    ~Driver() = default;
  };

  Pathfinder(const Config& config, const AwakeClock& clock, const Roster& roster,
             const FailureDetector& detector, const Detours& detours, Driver& driver)
      : config_(config),
        clock_(clock),
        roster_(roster),
        detector_(detector),
        detours_(detours),
        driver_(driver) {}

  /// A connection to the peer has stalled or broken, or a dial is slow or has failed.
  void note_trouble(Rank peer);
  /// A second connection has got through its handshake, after the first one's bytes did not.
  void note_overtaking(Rank peer);
  /// The peer's own trial has come through `relay` or to another address, so the link may be dead
  /// from here too.
  void note_peers_search(Rank peer, std::optional<Rank> relay, bool is_padded);
  /// The peer's traffic has moved to `relay`, or to a chain if that is beyond the last rank.
  void follow(Rank peer, std::uint64_t relay, bool is_padded);
  void note_traffic(Rank peer);
  /// The route in use has just carried many bytes of the peer's session.
  void note_stream(Rank peer);
  /// The path's length explains the `travel` of its time, and the rest is `delay`. Only that is
  /// waited for again, since on a long path the handshakes leave a session no time to spare.
  void note_passed(const Trial& trial, Duration travel, Duration delay);
  /// The peer's address has answered a trial with "not now". Unless the trouble is of large
  /// packets, no other route would do better.
  void note_declined(Rank peer);
  /// Moves the traffic that goes through the rank elsewhere.
  void note_departure(Rank rank);
  void note_replaced(Rank rank);

  [[nodiscard]] Route route_to(Rank peer) const {
    return paths_.contains(peer) ? paths_.at(peer).route : Route{};
  }

  void handle_turn();
  /// On the awake clock.
  [[nodiscard]] Time deadline() const { return deadline_; }

 private:
  static constexpr Time long_ago{-1h};

  struct Plan {
    Route route{};           ///< A detour's relay is chosen when its turn comes.
    unsigned near_card = 0;  ///< The relay's, counted as `Route::far_card` is.
  };

  struct Search {
    Time began;
    Time troubled_at;
    unsigned rounds = 0;
    std::optional<Rank> hint{};  ///< A relay that has worked for the peer.
    std::deque<Plan> untried{};
    unsigned rows = 0;             ///< Of relays that have been planned. Each takes other cards.
    std::optional<Route> found{};  ///< It is taken at the next step.
    Duration grace{};  ///< How much longer a direct trial gets, if it has connected by then.
  };

  struct Path {
    Route route{};
    std::optional<Search> search{};
    std::set<Rank> tried_relays{};
    Time next_step{};  ///< Of the search, or else the next direct trial.
    Time settled_at = long_ago;
    Time moved_at = long_ago;     ///< To the route in use.
    Duration travel{};            ///< Of the last trial that passed.
    Time returned_at = long_ago;  ///< To the direct route.
    Time streamed_at = long_ago;
    Duration trial_delay{};  ///< Of the last that passed on the route in use.
    unsigned relapses = 0;   ///< How often the direct route has failed again soon after a return.
    bool is_padded = false;
    bool has_traffic = false;  ///< Since the last direct trial.
  };

  void search_with_padding(Rank peer, Path& path);
  void take_step(Rank peer, Path& path);
  void try_current_routes(Rank peer, Path& path);
  void try_other_routes(Rank peer, Path& path);
  [[nodiscard]] std::deque<Plan> routes_to(Rank peer, Search& search) const;
  [[nodiscard]] Plan with_cards(Route route, Rank peer, unsigned turn) const;
  /// Chooses the relay of a detour. Empty if there is none.
  [[nodiscard]] std::optional<Route> fill_in(Rank peer, const Path& path, const Plan& plan) const;
  void try_one_relay(Rank peer, Path& path);
  bool start_trial(Rank peer, Path& path, const Route& route);
  void try_better_addresses(Rank peer, Path& path, Route::Kind than);
  void settle(Rank peer, Path& path, Route route);
  void schedule(Path& path, Duration delay);
  [[nodiscard]] Duration time_between_direct_trials(const Path& path) const;

  const Config& config_;
  const AwakeClock& clock_;
  const Roster& roster_;
  const FailureDetector& detector_;
  const Detours& detours_;
  Driver& driver_;

  std::map<Rank, Path> paths_;  ///< Only of peers with another route, or with recent trouble.
  Time deadline_ = never;
};

}  // namespace landfall::protocol
