#pragma once

#include <array>
#include <chrono>
#include <cstdint>

#include "landfall/types.hpp"
#include "wire/layout.hpp"
#include "wire/work.hpp"

// What `landfall top` and `landfall trace` ask of a rank, and what it answers.
namespace landfall::wire {

/// The `session` of a `status` greeting.
enum class Question : std::uint8_t {
  status,       ///< Answered in JSON.
  activity,     ///< An `Activity`, then a `LinkActivity` for each peer that it has dealt with.
  start_trace,  ///< Answered with nothing.
  trace,        ///< The `TracedTransfer`s that the rank has kept, oldest first. Ends a trace.
  nothing,
  copies,  ///< Of checkpoints in memory. See docs/internals/checkpoints.md.
};

/// A rank samples or traces for this long after it was last asked to.
inline constexpr std::chrono::seconds observation_span{30};
/// How many transfers a rank keeps.
inline constexpr std::size_t traced_transfers = 32'768;

/// All counts only grow, so an observer takes the difference of two answers.
struct Activity {
  std::int64_t time_us = 0;       ///< On the rank's own clock.
  std::uint64_t incarnation = 0;  ///< Differs if the rank has a new process, with new counts.
  std::uint64_t samples = 0;
  std::uint64_t waiting = 0;  ///< Samples in which it waited for a peer.
  std::uint64_t changes = 0;  ///< Samples in which it had begun or ceased to wait.
  std::uint64_t busy = 0;     ///< Samples in which no worker was free to run a callback.
  std::uint64_t awake = 0;    ///< Samples in which one worker, taken for all, was not asleep.
  std::uint64_t active = 0;   ///< Samples in which some worker was not asleep.
  std::uint64_t messages = 0;
  std::uint64_t pending_operations = 0;  ///< At present.
  Work work{};
};

/// Of the connections to one peer, in the direction towards it.
struct LinkActivity {
  Rank peer = 0;
  std::uint32_t round_trip_us = 0;  ///< TCP's present estimate, the lowest of any connection.
  std::uint64_t awaited = 0;        ///< Samples in which an operation waited for this peer.
  std::uint64_t congested = 0;      ///< Samples in which data was queued on the way there.
  std::uint64_t bytes = 0;          ///< That TCP has had acknowledged.
  std::uint64_t segments = 0;
  std::uint64_t retransmissions = 0;
  Rank relay = 0;  ///< If it has a detour.
  std::uint32_t is_detour = 0;
};

/// A send or receive that has completed. Times are nanoseconds since 1970 on the rank's host, and 0
/// for a step that was not seen.
struct TracedTransfer {
  std::uint64_t message_id = 0;  ///< The same at both ends. With the sender's rank, it is unique.
  Tag tag = 0;
  std::uint64_t bytes = 0;
  std::int64_t posted_ns = 0;
  std::int64_t matched_ns = 0;
  std::int64_t completed_ns = 0;
  std::int64_t called_back_ns = 0;
  Rank peer = 0;
  std::uint32_t channel = 0;
  std::array<char, 24> label{};
  std::uint8_t is_send = 0;
  std::uint8_t is_task = 0;  ///< It is one of the program's, with only a label, a start and an end.
  std::uint16_t is_internal = 0;  ///< A step of a collective or the store, which chose its tag.
  std::uint32_t error_code = 0;
};

static_assert(Packed<Activity> && Packed<LinkActivity> && Packed<TracedTransfer>);

}  // namespace landfall::wire
