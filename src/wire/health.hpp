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
};

/// The age of the newest proof that a rank was running, and whether it has begun to close.
struct Age {
  static constexpr std::chrono::milliseconds unit{4};
  static constexpr std::uint16_t no_proof = 0x7FFF;

  std::uint16_t units : 15 = no_proof;
  std::uint16_t has_left : 1 = 0;
};

/// Tells a process, by relay, that its peer has ended their session. The reason follows as text.
struct LossNotice {
  std::uint64_t from_life = 0;
  std::uint64_t to_life = 0;
  std::uint64_t session = 0;  ///< 0 if a replacement's first session has yet to begin.
  Rank from = 0;
  Rank to = 0;
  std::uint32_t is_acknowledgement = 0;
  std::uint32_t hops_left = 32;
};

static_assert(Packed<Heartbeat> && sizeof(Heartbeat) == 32);
static_assert(Packed<Age> && sizeof(Age) == 2);
static_assert(Packed<LossNotice> && sizeof(LossNotice) == 40);

}  // namespace landfall::wire
