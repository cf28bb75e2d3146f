#pragma once

#include <optional>

#include "protocol/base/operation.hpp"

namespace landfall::protocol {

/// Why a receive cannot succeed, and which of its sources is the reason.
struct Obstacle {
  CauseRef cause{};
  std::optional<Rank> culprit{};
};

/// Knows which operations must fail, whether through a lost peer, a revocation or closing.
class Failures {
 public:
  /// Why nothing can be done on the channel, or null.
  [[nodiscard]] virtual CauseRef obstacle_on(ChannelId channel) const = 0;
  /// The same for the operation's channel, or for the one peer that it names.
  [[nodiscard]] virtual Obstacle obstacle_to(const Operation& operation) const = 0;
  virtual void set_failure(Operation& operation, CauseRef cause) = 0;
  virtual void fail_operations_on(ChannelId channel, const CauseRef& cause) = 0;
  virtual void fail_operations_on_every_channel(const CauseRef& cause) = 0;

 protected:
  ~Failures() = default;
};

}  // namespace landfall::protocol
