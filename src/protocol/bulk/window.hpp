#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/base/config.hpp"
#include "protocol/base/list.hpp"
#include "protocol/bulk/breadth.hpp"
#include "protocol/bulk/foreign_queue.hpp"
#include "protocol/bulk/rate_meter.hpp"
#include "protocol/bulk/trials.hpp"
#include "wire/bulk.hpp"

namespace landfall::protocol {

/// Keeps a link full and its queue short, with two limits that both follow the measured rate.
///
/// The *window* bounds the chunks in flight over all peers, and so decides whose turn it is. It is
/// about a millisecond long, which lets chunks be large and threads wake rarely. The *wire limit*
/// bounds how much of that is on the wire rather than in socket buffers, and so how long a record
/// can queue. It is a little over a round trip long, and TCP enforces it without waking anybody.
///
/// Peers are served by urgency until they are expected to fill the link. One does, if its path is
/// as fast as the link and it has nobody else to serve. Otherwise the window is *spread* over more,
/// as many as `Breadth` finds.
/// A node has one Window for what it pulls and one for what it supplies.
class Window {
 public:
  /// Of flows to one peer, and of peers that are served at once because they have others to serve.
  static constexpr std::uint32_t most_spread = 16;
  /// A longer path needs more in its send buffer than the system lets a program ask for.
  static constexpr Duration longest_short_round_trip = 100us;

  /// One peer's use of the window.
  struct Share {
    Duration round_trip{};
    Duration wait{};           ///< What queues have lately added to that.
    std::uint32_t rivals = 0;  ///< How many others the peer says that it serves beside this node.
    std::uint64_t flows = 1;
    bool is_relayed = false;  ///< The relay has promised sockets for one flow and a spare.
    std::uint64_t links = 1;  ///< That lead to the peer, each of which needs flows of its own.
    std::uint64_t outstanding_bytes = 0;
    std::uint64_t arrived_bytes = 0;
    RateMeter lately;  ///< Of this peer alone.
    /// Unless it is 0, all that is asked of a sender while it serves many others first.
    std::uint64_t waiting_window_bytes = 0;
    std::uint32_t flights = 0;
    std::uint32_t counted_flights = 0;
  };

  /// One chunk between its issue and its arrival.
  struct Flight {
    Share* share = nullptr;
    std::uint64_t bytes = 0;
    std::uint64_t charged_bytes = 0;
    std::uint64_t opening_bytes = 0;         ///< Those that may leave at once, its peer being idle.
    std::uint64_t arrived_before = 0;        ///< Bytes of all flights, at its issue.
    std::uint64_t peers_arrived_before = 0;  ///< The same of its own peer's.
    bool is_probe = false;                   ///< Of the ForeignQueue.
    bool has_left = false;                   ///< It is in its receiver's socket.
    Time issued_at{};
    Time overdue_at{};  ///< Less the time excused before its issue.
    ListHook counted;
  };

  struct Demand {
    std::uint64_t waiting_peers = 0;  ///< That want more of the window now.
    std::uint64_t busy_peers = 0;     ///< With any transfer under way.
    bool has_one_priority = false;
  };

  explicit Window(std::uint64_t min_bytes, unsigned movers = 1)
      : min_bytes_(min_bytes), flows_in_a_set_(std::clamp(movers, 2U, 4U)) {}
  static Window of_a_sender(std::uint64_t min_bytes);

  [[nodiscard]] std::uint64_t chunk_bytes(const Share& share) const;
  [[nodiscard]] std::uint64_t longest_chunk_bytes() const;
  [[nodiscard]] std::uint64_t wire_limit_bytes(const Share& share) const;
  [[nodiscard]] Duration time_for(std::uint64_t bytes) const;
  /// How long a full window takes to arrive.
  [[nodiscard]] Duration window_time() const;
  /// How many peers like this one it takes to fill the link.
  [[nodiscard]] std::uint64_t spread(const Share& share) const;
  /// How many flows it takes to fill a path.
  [[nodiscard]] std::uint64_t flows(const Share& share) const;

  /// Whether CPU matters more than order, so that the window and its chunks are longer.
  [[nodiscard]] bool is_relaxed() const { return has_backlog_; }
  /// What the peer's sockets must hold.
  [[nodiscard]] wire::Holding holding(const Share& share) const;

  /// Stops counting overdue flights, so that a sick peer cannot hold the window shut.
  void expire(Time now);
  /// When `expire` next has something to do.
  [[nodiscard]] Time deadline() const;
  /// Whether the peer is within its own limit.
  [[nodiscard]] bool allows(const Share& share) const;
  /// Whether the node is within its limits. With `overdraw`, whether it is within twice those.
  [[nodiscard]] bool has_room_for(const Share& share, bool overdraw = false) const;
  [[nodiscard]] bool is_used_only_by(const Share& share) const;
  /// Overdue ones too.
  [[nodiscard]] std::uint64_t flights() const { return flights_; }

  void note_round_trip(Share& share, Duration round_trip);
  /// What a sender says that queues have lately added to it.
  void note_wait(Share& share, Duration wait, Time now);
  /// For a sender, whose receiver has opened so many streams. Returns how many flows that one is to
  /// use, or 0 if it is the only receiver and can find out for itself.
  std::uint16_t choose_flows(Share& share, std::uint64_t streams) const;
  /// What a sender says of its other receivers, and what its `choose_flows` gave.
  void note_rivals(Share& share, std::uint32_t rivals, std::uint64_t chosen_flows);
  /// Whether the movers at either end of the last chunk have been waiting for cores.
  void note_crowding(const Share& share, bool is_crowded, Time now);
  /// The same, for a sender.
  void note_late_movers(bool are_late) { are_movers_late_ = are_late; }
  /// Whether this node's workers have tasks waiting.
  void note_backlog(bool has_backlog) { has_backlog_ = has_backlog; }
  /// Whether they wait for a chain of records.
  void note_chain(bool has_chain) { has_chain_ = has_chain; }
  void note_demand(const Demand& demand) { demand_ = demand; }
  void issue(Flight& flight, Share& share, std::uint64_t bytes, Time now);
  /// TCP has delivered it, so it needs the link no more, however long it waits to be read.
  void leave(Flight& flight);
  void arrive(Flight& flight, Time now);
  void abandon(Flight& flight);
  /// Forgets the rate, and starts again from the least window.
  void collapse();

 private:
  [[nodiscard]] std::uint64_t bytes_in(Duration duration) const;
  [[nodiscard]] Duration foreign_delay(const Share& share) const;
  [[nodiscard]] bool is_late(const Share& share) const;
  [[nodiscard]] Duration empty_wire_time(const Share& share) const;
  [[nodiscard]] Duration wire_time(const Share& share) const;
  [[nodiscard]] std::uint64_t peers(const Share& share) const;
  [[nodiscard]] std::uint64_t flows_for(std::uint64_t count, const Share& share) const;
  [[nodiscard]] std::uint64_t most_paths(const Share& share) const;
  [[nodiscard]] bool is_contested(const Share& share) const;
  [[nodiscard]] std::uint64_t window_bytes(const Share& share) const;
  [[nodiscard]] std::uint64_t peers_window_bytes(const Share& share) const;
  [[nodiscard]] std::uint64_t scaled(std::uint64_t bytes, const Share& share) const;
  void note_peers_rate(Share& share, const Flight& flight, Duration elapsed) const;
  void note_turn(Share& share, Duration elapsed) const;
  void note_probe(const Flight& flight, Time now);
  void estimate_rate(const RateSample& sample);
  void leap_if_short(const Share& share, const Breadth::Arrival& arrival);
  bool may_lack_flows(const Share& share, const Breadth::Arrival& arrival);
  void run_trials(const Share& share, const Breadth::Arrival& arrival);
  void run_senders_trials(const Share& share, const Breadth::Arrival& arrival);
  void uncount(Flight& flight);

  std::uint64_t min_bytes_;
  std::uint64_t flows_in_a_set_;
  bool is_senders_ = false;
  double bytes_per_second_ = 0;
  double last_estimate_ = 1;  ///< When the meter began.
  RateMeter meter_;
  bool is_growing_ = true;  ///< The window has been the limit, and not the link.
  bool has_settled_ = false;
  Breadth paths_{most_spread / 2};
  Trials flows_{4};
  Time flows_doubled_at_ = never;  ///< For a shortfall.
  double peers_rate_before_ = 0;
  ForeignQueue foreign_;
  bool is_crowded_ = false;
  bool are_movers_late_ = false;
  bool has_backlog_ = false;
  bool has_chain_ = false;
  const Share* last_share_ = nullptr;  ///< Only to compare.
  Time alone_since_{};
  Duration least_round_trip_ = Duration::max();
  Duration usual_wire_time_{};
  double headroom_ = 1;  ///< The part in use of the most that a path may get for jitter.

  Demand demand_;
  std::uint64_t flights_ = 0;  ///< Counted or not.
  std::uint64_t arrived_bytes_ = 0;
  std::uint64_t arrived_at_collapse_ = 0;
  std::uint64_t charged_bytes_ = 0;
  std::uint64_t opening_bytes_ = 0;
  std::uint64_t counted_shares_ = 0;
  List<Flight, &Flight::counted> counted_;
  /// Link time that overdue flights turned out to use. Those behind them are not to blame for it.
  Duration excused_{};
};

}  // namespace landfall::protocol
