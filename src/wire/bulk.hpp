#pragma once

#include <cstdint>

namespace landfall::wire {

/// A receiver that is in no hurry may ask for chunks beyond `max_chunk_bytes`, up to this.
inline constexpr std::uint64_t long_chunk_bytes = 2 << 20;

/// What a grant's `patient` asks of the sender's socket.
enum class Holding : std::uint16_t { shallow, deep, deep_and_paced };

/// Set in a chunk's `patient` if its sender's movers have been waiting for cores.
inline constexpr std::uint16_t crowded_sender = 1 << 15;
/// Set there if other receivers want chunks too, however much less urgently.
inline constexpr std::uint16_t shared_sender = 1 << 14;

}  // namespace landfall::wire
