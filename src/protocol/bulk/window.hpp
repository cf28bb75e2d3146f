#pragma once

#include <cstdint>

#include "protocol/base/config.hpp"
#include "protocol/base/list.hpp"

namespace landfall::protocol {

/// Keeps a link full and its queue short, by bounding the chunks in flight over all peers.
///
/// The window is the measured rate times a target delay a little above the idle round trip. While
/// the link has spare capacity, chunks return sooner than the target and the window grows. Once it
/// is full the rate stops rising, and so does the queue that records must wait in.
///
/// A node has one for the chunks that it pulls and one for those that it supplies.
class Window {
 public:
  /// One peer's use of the window.
  struct Share {
    std::uint64_t outstanding_bytes = 0;
    std::uint64_t limit_bytes = 0;  ///< Halves when the peer is late, and grows when it is not.
    Duration fastest = Duration::zero();
  };

  /// One chunk between its issue and its arrival.
  struct Flight {
    Share* share = nullptr;
    std::uint64_t bytes = 0;
    Time issued{};
    Time overdue_at{};
    ListHook counted;
  };

  explicit Window(std::uint64_t min_bytes) : min_bytes_(min_bytes) {}

  [[nodiscard]] std::uint64_t bytes() const;
  [[nodiscard]] std::uint64_t chunk_bytes() const;
  [[nodiscard]] bool has_room(const Share& share) const;
  /// Stops counting overdue flights, so that a sick peer cannot hold the window shut.
  bool has_room(Time now);
  [[nodiscard]] bool is_used_only_by(const Share& share) const;
  /// When `has_room` may next change by itself.
  [[nodiscard]] Time deadline() const;

  void issue(Flight& flight, Share& share, std::uint64_t bytes, Time now);
  /// `held` is the time that the chunk waited at the far end, which says nothing about the link.
  void arrive(Flight& flight, Time now, Duration held);
  void abandon(Flight& flight);
  /// Nothing more is wanted for now, so the coming rate would not be the link's.
  void note_idle() { demand_lapsed_ = true; }
  void collapse() { bytes_per_second_ = 0; }

 private:
  [[nodiscard]] Duration target_delay() const;
  void uncount(Flight& flight);
  void sample_delay(Duration delay);
  void sample_rate(std::uint64_t bytes, Time now);

  std::uint64_t min_bytes_;
  std::uint64_t counted_bytes_ = 0;
  List<Flight, &Flight::counted> counted_;

  Duration base_delay_ = Duration::zero();
  double bytes_per_second_ = 0;
  Time interval_start_{};
  std::uint64_t interval_bytes_ = 0;
  bool demand_lapsed_ = true;
};

}  // namespace landfall::protocol
