#pragma once

#include <chrono>
#include <cstdint>

#include "wire/layout.hpp"
#include "wire/member.hpp"

// The payloads of the frames on a health connection.
namespace landfall::wire {

/// Followed by an `Age` for each rank from `first_rank` on. A large job's takes several frames.
struct Heartbeat {
  std::uint64_t stamp_ns = 0;  ///< The writer's clock. Ages are as of then.
  std::uint64_t echo_ns = 0;   ///< The last stamp that it has read on this connection, or 0.
  std::uint64_t held_ns = 0;   ///< From reading that stamp until writing this one.
  Rank first_rank = 0;
  std::uint32_t wants_reply = 0;
  std::uint32_t shortest_timeout_ms = 0;  ///< The least `peer_timeout` that it has heard of.
  std::uint32_t longest_timeout_ms = 0;   ///< And the greatest.
};

/// The age of the newest proof that a rank was running, and in the top bit whether it has begun to
/// close.
using Age = std::uint16_t;
inline constexpr std::chrono::nanoseconds age_unit = std::chrono::milliseconds(4);
inline constexpr Age no_proof = 0x7FFF;
inline constexpr Age has_left = 0x8000;

/// A word to a process, by relay.
struct Notice {
  enum class Kind : std::uint32_t {
    loss,             ///< Its peer has ended their session. The reason follows as text.
    acknowledgement,  ///< Of a loss.
    call_back,        ///< Its peer's calls do not get through, so it is to call for it.
    stall,            ///< Its peer's frames do not get through. That is a loss if it waits for any.
    any_caller,    ///< Its peer's call has had no challenge. Is any caller still waiting for one?
    no_caller,     ///< The answer, which is sent only if none is.
    tile_trouble,  ///< Its peer keeps failing to pull from it. A `TileTrouble` and a reason follow.
    abort,         ///< The job is aborted, with the status in `session`.
    any_arrivals,  ///< Its peer hears it, but gets no acknowledgement. An `Arrivals` follows.
    arrivals,      ///< The answer, with that filled in.
    detour,  ///< Its peer has moved to the relay in `session`. Any text says that it was padded.
  };

  std::uint64_t from_life = 0;
  std::uint64_t to_life = 0;
  /// 0 if a replacement's first session has yet to begin. In a `call_back`, and in a question
  /// or answer about callers, it names the call.
  std::uint64_t session = 0;
  Rank from = 0;
  Rank to = 0;
  Kind kind = Kind::loss;
  std::uint32_t hops_left = 0;
};

/// How long ago things began, by the receiver of a tile.
struct TileTrouble {
  std::uint32_t age_ms = 0;          ///< The trouble.
  std::uint32_t attempt_age_ms = 0;  ///< The last attempt that failed.
};

/// How much of the asker's stream has come, for when acknowledgements wait behind records.
struct Arrivals {
  std::uint64_t asked_ns = 0;  ///< On the asker's clock.
  std::uint64_t frames = 0;
  std::uint64_t partial_bytes = 0;  ///< Of the next frame.
};

static_assert(Packed<Arrivals> && sizeof(Arrivals) == 24);
static_assert(Packed<TileTrouble> && sizeof(TileTrouble) == 8);
static_assert(Packed<Heartbeat> && sizeof(Heartbeat) == 40);
static_assert(Packed<Notice> && sizeof(Notice) == 40);

}  // namespace landfall::wire
