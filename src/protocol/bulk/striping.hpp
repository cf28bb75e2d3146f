#pragma once

#include <algorithm>

#include "protocol/base/config.hpp"
#include "protocol/bulk/trials.hpp"

namespace landfall::protocol {

/// Finds by trial over how many streams, and so movers, to spread one sender's chunks.
///
/// A busy mover does not prove that another would help: on a full link much of its time goes to the
/// kernel's queues, where a second only adds contention and delay.
class Striping {
 public:
  explicit Striping(unsigned movers) : movers_(movers) {}

  [[nodiscard]] std::uint64_t streams() const { return std::min(trials_.count(), movers_); }

  /// Chunks are awaited again after a pause, which the rate leaves out.
  void resume(Time now) { last_event_ = now; }
  void note_arrival(std::uint64_t bytes, Time now, Duration window_time);

 private:
  std::uint64_t movers_;
  Trials trials_{1};
  Time last_event_{};
  Duration measured_{};
  std::uint64_t bytes_ = 0;
};

}  // namespace landfall::protocol
