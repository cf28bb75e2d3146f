#pragma once

#include <cstdint>

#include "landfall/types.hpp"

namespace landfall::starpu_mpi {

/// All offers share a channel, since a rank must take early messages of communicators that it has
/// yet to use.
inline constexpr ChannelId offers_channel = 0;
inline constexpr ChannelId deadlocks_channel = 1;
inline constexpr ChannelId invitations_channel = 2;

/// For a communicator's parked messages. Landfall's own channels are far higher.
inline ChannelId parking_channel(std::uint64_t hash) {
  return 8 * static_cast<ChannelId>(1 + hash % (1U << 28));
}
inline bool is_parking_channel(ChannelId channel) {
  return channel == parking_channel(channel / 8 - 1);
}
/// Sends that may finish only once their receives are ready park on a channel that is higher by
/// this, so that they hold up no others. An offer's header is the channel that it would park on.
inline constexpr ChannelId synchronous = 1;
/// Where a receiver asks for a message that is parked on that channel.
inline ChannelId asking_channel(ChannelId parked_on) { return parked_on + 2; }
inline ChannelId barrier_channel(std::uint64_t hash) { return parking_channel(hash) + 4; }

}  // namespace landfall::starpu_mpi
