#pragma once

#include "landfall/channel.hpp"

namespace landfall::detail {

/// Reaches the protected member, which a public header should not offer.
struct Inside : Channel {
  static const std::shared_ptr<Core>& core_of(const Channel& channel) {
    return channel.*&Inside::core_;
  }
};

}  // namespace landfall::detail
