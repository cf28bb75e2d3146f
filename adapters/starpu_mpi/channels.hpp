#pragma once

#include <cstdint>

#include "landfall/types.hpp"

namespace landfall::starpu_mpi {

/// All offers share a channel, since a rank must take early messages of communicators that it has
/// yet to use.
inline constexpr ChannelId offers_channel = 0;
inline constexpr ChannelId deadlocks_channel = 1;

/// For a communicator's parked messages. Landfall's own channels are far higher.
inline ChannelId parking_channel(std::uint64_t hash) {
  return 4 * static_cast<ChannelId>(1 + hash % (1U << 29));
}
/// Where a receiver asks for a parked message.
inline ChannelId asking_channel(ChannelId parking) { return parking + 1; }
inline ChannelId barrier_channel(std::uint64_t hash) { return parking_channel(hash) + 2; }

/// An offer's header is its parking channel, plus this if the send may finish only once its receive
/// is ready.
inline constexpr std::uint32_t synchronous = 1;

}  // namespace landfall::starpu_mpi
