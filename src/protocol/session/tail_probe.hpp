#pragma once

#include <optional>

#include "protocol/base/config.hpp"

namespace landfall::protocol {

/// Decides when a ping should follow a message that has had no answer.
///
/// Linux takes a whole retransmission timeout, 200 ms or more, to resend a lone packet. Any packet
/// behind it shows the loss within a round trip. The ping does that for a lost message, and its
/// answer for a lost confirmation.
class TailProbe {
 public:
  /// Longer than a patient confirmation waits.
  static constexpr Duration look_every = 3ms;
  /// Among hosts whose turns take longer, a ping's round trip saves nothing.
  static constexpr Duration slowest_turn = 100ms;

  /// The stream's count after the latest message is `awaited`. Returns how long the peer has been
  /// seen to leave it unanswered, or nothing if no ping can become due.
  std::optional<Duration> look(std::uint64_t awaited, std::uint64_t acknowledged, Time now) {
    if (acknowledged >= awaited_ || acknowledged != acknowledged_)
      since_ = awaited > acknowledged ? now : never;
    awaited_ = awaited;
    acknowledged_ = acknowledged;
    return since_ == never ? std::nullopt : std::optional(now - since_);
  }
  /// Nothing more is due until the peer has acknowledged something.
  void finish() { since_ = never; }

 private:
  std::uint64_t awaited_ = 0;
  std::uint64_t acknowledged_ = 0;
  Time since_ = never;
};

}  // namespace landfall::protocol
