#pragma once

#include "node/core.hpp"

namespace landfall::checkpoint {

/// Reaches the protected member.
struct OwnNode : Channel {
  explicit OwnNode(const Channel& node) : Channel(node) {}

  [[nodiscard]] detail::Core& core() const { return *core_; }
};

}  // namespace landfall::checkpoint
