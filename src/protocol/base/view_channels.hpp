#pragma once

#include <limits>

#include "landfall/types.hpp"

namespace landfall::protocol {

/// The program's, and then one for the collectives.
inline constexpr ChannelId channels_in_a_view = 9;

/// The limit on revoked channels ends a job long before these run out.
constexpr ChannelId first_channel_of_view(std::uint64_t number) {
  return first_view_channel + static_cast<ChannelId>(number) * channels_in_a_view;
}

/// 0 if the channel is no view's.
constexpr std::uint64_t view_of(ChannelId channel) {
  if (channel < first_view_channel || channel == std::numeric_limits<ChannelId>::max()) return 0;
  return (channel - first_view_channel) / channels_in_a_view;
}

}  // namespace landfall::protocol
