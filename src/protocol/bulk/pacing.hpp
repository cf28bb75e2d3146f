#pragma once

#include <cstdint>

#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// The rate at which a sender's kernel may send to one receiver, while its sockets hold several
/// milliseconds of chunks.
///
/// Unpaced, each acknowledgement releases the next packet into a standing queue. On a fast link
/// that chain keeps one core in interrupts for milliseconds, and any thread that sends a record can
/// be caught by it. So the rate is kept a little under the link's: it is cut when packets wait, and
/// then creeps up, faster the longer none does.
class Pacing {
 public:
  /// For all flows together. 0 is no limit.
  [[nodiscard]] double bytes_per_second() const;

  /// The bytes that one flow has had acknowledged since its last sample, and what queues have
  /// lately added to its round trip.
  void note_sample(std::uint64_t bytes, Duration wait, Time now);
  /// The receiver has run out of grants. A rate that spanned the pause would not be the link's.
  void note_pause();

 private:
  void hold_back(double rate);
  void grow(double rate);

  double limit_ = 0;
  double best_ = 0;            ///< The highest rate since the link last slowed.
  double growth_ = 0;          ///< Of the limit, in the last step.
  unsigned queued_steps_ = 0;  ///< In a row.
  unsigned slow_steps_ = 0;

  // Since the last pause. The older steps count for less.
  unsigned steps_ = 0;
  double bytes_ = 0;
  double seconds_ = 0;

  Time stepped_at_{};
  Duration least_wait_{};  ///< Since then.
};

}  // namespace landfall::protocol
