#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "wire/frame.hpp"

namespace landfall::protocol {

/// Numbers a session's frames, so that the stream survives its connections without gap or repeat.
///
/// Only control frames are kept for replay. A message that a connection lost is still in its
/// sender's buffer, and the Outbox sends it again exactly as if it had been refused.
struct Sequencer {
  struct Numbered {
    std::uint64_t sequence;
    wire::Frame frame;
  };

  std::uint64_t sent = 0;
  std::uint64_t acknowledged = 0;
  std::uint64_t arrived = 0;  ///< As far as the peer has said, be it only by relay.
  std::uint64_t received = 0;
  std::uint64_t reported = 0;  ///< The last value of `received` that the peer was told.
  std::vector<wire::Frame> unsent;
  std::vector<Numbered> unacknowledged;

  /// Whether the peer may still lack something.
  [[nodiscard]] bool unsettled() const { return acknowledged < sent || !unsent.empty(); }

  void acknowledge(std::uint64_t count) {
    acknowledged = count;
    unacknowledged.erase(unacknowledged.begin(),
                         std::ranges::lower_bound(unacknowledged, count, {}, &Numbered::sequence));
  }

  /// Forgets that anything past `acknowledged` was ever sent.
  void rewind() {
    unsent.insert(unsent.begin(), unacknowledged.size(), {});
    std::ranges::transform(unacknowledged, unsent.begin(), &Numbered::frame);
    unacknowledged.clear();
    sent = acknowledged;
  }
};

}  // namespace landfall::protocol
