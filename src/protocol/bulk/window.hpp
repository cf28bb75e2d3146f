#pragma once

#include <cstdint>
#include <optional>

#include "protocol/base/config.hpp"
#include "protocol/base/list.hpp"
#include "protocol/bulk/trials.hpp"

namespace landfall::protocol {

/// Keeps a link full and its queue short, with two limits that both follow the measured rate.
///
/// The *window* bounds the chunks in flight over all peers, and so decides whose turn it is. It is
/// about a millisecond long, which lets chunks be large and threads wake rarely. The *wire limit*
/// bounds how much of that is on the wire rather than in socket buffers, and so how long a record
/// can queue. It is a little over a round trip long, and TCP enforces it without waking anybody.
///
/// While the link has spare capacity, each limit delivers more than the rate that it was sized for,
/// and grows. On a long path both get headroom for jitter, for as long as the rate is unsteady.
/// A node has one Window for what it pulls and one for what it supplies.
class Window {
 public:
  /// One peer's use of the window.
  struct Share {
    Duration round_trip{};
    std::uint64_t outstanding_bytes = 0;
    std::uint32_t counted_flights = 0;
    unsigned lateness = 0;  ///< Each step halves what the peer may have outstanding.
  };

  /// One chunk between its issue and its arrival.
  struct Flight {
    Share* share = nullptr;
    std::uint64_t bytes = 0;
    Time overdue_at{};  ///< Less the time excused before its issue.
    ListHook counted;
  };

  explicit Window(std::uint64_t min_bytes) : min_bytes_(min_bytes) {}

  [[nodiscard]] std::uint64_t chunk_bytes() const;
  [[nodiscard]] std::uint64_t wire_limit_bytes(const Share& share) const;
  [[nodiscard]] Duration time_for(std::uint64_t bytes) const;
  /// How long a full window takes to arrive.
  [[nodiscard]] Duration window_time() const;
  [[nodiscard]] double bytes_per_second() const { return bytes_per_second_; }

  /// Stops counting overdue flights, so that a sick peer cannot hold the window shut.
  void expire(Time now);
  /// When `expire` next has something to do.
  [[nodiscard]] Time deadline() const;
  /// Whether the peer is within its own limit. Lateness counts only if others could use the room.
  [[nodiscard]] bool allows(const Share& share, bool is_alone) const;
  /// Whether the node is within its limits. With `overdraw`, whether it is within twice those.
  [[nodiscard]] bool has_room_for(const Share& share, bool overdraw = false) const;
  [[nodiscard]] bool is_used_only_by(const Share& share) const;

  void note_round_trip(Share& share, Duration round_trip);
  void issue(Flight& flight, Share& share, std::uint64_t bytes, Time now);
  void arrive(Flight& flight, Time now);
  void abandon(Flight& flight);
  /// Nothing more is wanted for now, so the coming rate would not be the link's.
  void note_idle();
  /// How many peers could use the window now. Without this, it is never spread over several.
  void note_rivals(std::uint64_t peers) { rivals_ = peers; }
  /// Forgets the rate, and starts again from the least window.
  void collapse();

 private:
  /// What has arrived since some moment.
  struct Meter {
    Time start{};
    std::uint64_t bytes = 0;

    [[nodiscard]] double rate(Time now) const;
  };

  [[nodiscard]] std::uint64_t bytes_in(Duration duration) const;
  [[nodiscard]] std::uint64_t window_bytes() const;
  [[nodiscard]] Duration wire_time(const Share& share) const;
  [[nodiscard]] std::uint64_t most_breadth() const;
  [[nodiscard]] std::uint64_t breadth() const;
  void uncount(Flight& flight);
  void sample_rate(std::uint64_t bytes, Time now);
  void adjust_headroom(double rate);
  void sample_breadth(std::uint64_t bytes, Time now);

  std::uint64_t min_bytes_;
  std::uint64_t counted_bytes_ = 0;
  std::uint32_t counted_shares_ = 0;
  List<Flight, &Flight::counted> counted_;
  /// Link time that overdue flights turned out to use. Those behind them are not to blame for it.
  Duration excused_{};

  Duration least_round_trip_ = Duration::max();
  Duration usual_wire_time_{};
  double bytes_per_second_ = 0;
  std::uint64_t arrived_bytes_ = 0;  ///< Since the last collapse.
  Meter interval_;
  bool demand_lapsed_ = true;
  double headroom_ = 1;  ///< The part in use of the most that a path may get.

  /// How many peers share the window. One is best, since the most urgent message then ends soonest,
  /// but a peer whose own path is the bottleneck fills the window while the link stands partly
  /// idle. Short bursts leave no time for trials, and too few peers cost more than too many.
  Trials breadth_{8};
  std::uint64_t rivals_ = 1;
  std::optional<Meter> breadth_interval_;  ///< It starts once the last change has taken effect.
};

}  // namespace landfall::protocol
