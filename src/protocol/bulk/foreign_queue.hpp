#pragma once

#include <cstdint>

#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// The delay that another program's traffic adds to a path. A window that is sized for the empty
/// path gets almost nothing through such a queue.
///
/// From afar, that looks the same as this node's own queue on a slow link. So when packets wait
/// long, the window is left to drain, and one small chunk is timed alone.
class ForeignQueue {
 public:
  static constexpr std::uint64_t probe_bytes = 4 << 10;

  [[nodiscard]] Duration delay() const { return delay_; }
  /// While it is, a chunk may be issued only when no other counts against the window.
  [[nodiscard]] bool is_probing() const { return is_probing_; }

  /// How long packets have lately waited, in whatever queue.
  void note_wait(Duration wait, Time now);
  /// A chunk could not be timed, since overdue ones were in flight.
  void note_company(Time now);
  /// How long the lone chunk waited.
  void note_probe(Duration wait, Time now);

 private:
  void back_off(Time now);

  Duration delay_{};
  bool was_empty_ = false;  ///< At the last probe.
  bool is_probing_ = false;
  // Since it began to.
  unsigned probes_ = 0;
  unsigned failed_tries_ = 0;
  Duration shortest_{};

  Duration rest_{};
  Time rests_until_ = never;  ///< While packets do not wait.
};

}  // namespace landfall::protocol
