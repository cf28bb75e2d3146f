#pragma once

#include <memory>
#include <vector>

#include "protocol/messaging/flows.hpp"
#include "protocol/urgent/pipe.hpp"

namespace landfall::protocol {

/// The copy of an urgent message that no reader could deliver. The engine may still have a use for
/// it, until its original comes.
struct Leftover {
  /// For all peers together: in the lane, and again in the engine.
  static constexpr std::size_t most_bytes = 4 * max_urgent_bytes;

  /// The least keeps their number small too.
  [[nodiscard]] std::size_t bytes() const { return std::max<std::size_t>(payload.size(), 1024); }

  std::shared_ptr<Pipe> pipe;
  Envelope message;
  std::uint16_t distance;  ///< To the serial of its tag's last pending send, or 0.
  std::vector<std::byte> payload;
};

}  // namespace landfall::protocol
