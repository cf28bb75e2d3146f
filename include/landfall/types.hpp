#pragma once

#include <chrono>
#include <cstdint>

#include "landfall/api.h"

namespace landfall {

/// A process's number in the job, from 0 to size - 1.
using Rank = std::uint32_t;
using Tag = std::uint64_t;
using ChannelId = std::uint32_t;
using Clock = std::chrono::steady_clock;

/// Names a posted operation for `cancel`. It stays safe to use after the operation completes.
enum class OperationId : std::uint64_t { none = 0 };

inline constexpr Rank max_ranks = 65'536;
/// Views use the channels from this one up, so a job with views numbers its own below it.
inline constexpr ChannelId first_view_channel = 0xF000'0000;
inline constexpr std::uint64_t max_message_bytes = std::uint64_t{1} << 40;
/// The largest message on an urgent channel.
inline constexpr std::uint32_t max_urgent_bytes = 32 << 10;
/// This limits nothing, since a gather or scatter list may have any number of pieces. It is here so
/// that programs which name it compile.
inline constexpr std::uint32_t max_pieces = 16'384;
/// Counted over the whole process, from each post until its callback starts. A lost peer may
/// fail them all, and this many take about a second, which the promised 10 s have room for.
inline constexpr std::uint32_t max_pending_operations = 1U << 20;

}  // namespace landfall
