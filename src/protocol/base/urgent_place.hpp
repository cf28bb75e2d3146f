#pragma once

#include <cstdint>

namespace landfall::protocol {

/// What the urgent lane keeps of an operation on an urgent channel.
class UrgentPlace {
 public:
  virtual ~UrgentPlace() = default;

  /// The operation's callback is in the ready queue, so later ones on its tag may follow it there.
  virtual void leave() = 0;

  /// Of a send: its number among the urgent ones to its peer. It wraps, and is never 0.
  std::uint32_t serial = 0;
};

}  // namespace landfall::protocol
