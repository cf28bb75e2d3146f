#pragma once

#include <array>
#include <cstdint>
#include <limits>

#include "landfall/completion.hpp"

/// The entries of a process's history. One whose last field is zero was only partly written.
namespace landfall::chaos {

/// Microseconds: a duration, or a time since 1970.
using Micros = std::int64_t;
inline constexpr Micros millisecond = 1'000;
inline constexpr Micros second = 1'000'000;
inline constexpr Micros never = std::numeric_limits<Micros>::max() / 2;

/// The wall clock as it stood when this process began, advanced by the steady clock.
Micros now_us();
/// Gives the processes that this one starts the very same `now_us`. Otherwise a step of the wall
/// clock between two starts would make receives seem to precede their sends.
void share_clock_with_children();

inline double in_seconds(Micros time_us) { return static_cast<double>(time_us) / second; }

/// Bit r stands for rank r.
using RankSet = std::uint64_t;
inline constexpr Rank most_ranks = 64;
inline constexpr Rank no_peer = most_ranks;

constexpr RankSet only(Rank rank) { return RankSet{1} << rank; }
constexpr RankSet everyone(Rank size) { return ~RankSet{0} >> (most_ranks - size); }
constexpr bool has(RankSet set, Rank rank) { return (set & only(rank)) != 0; }

/// Unique in a run. A message begins with its id, and the rest of its bytes follow from it.
using MessageId = std::uint64_t;

enum class Call : std::uint8_t {
  send = 1,
  receive,  ///< Posted, accepted from an offer, or taken by a subscription.
  refused,  ///< A `send_copy` that found no room, so that its callback must never run.
  readmit,
  collective,  ///< One that cannot succeed before every member has posted.
  receive_multicast,
  on_room,
  publish,     ///< Its tag is the key. It withdraws the key's earlier block.
  get,         ///< One block of it.
  contribute,  ///< To a reduction. Its tag is the owner.
};

constexpr Tag tag_for_get(Rank owner, Tag key) { return Tag{owner} << 32U | key; }

/// Bits that say how an operation was posted.
enum Style : std::uint8_t {
  standing = 1,  ///< A receive that no message was promised for. It may wait for ever.
  offered = 2,   ///< Timed from the offer, which the workload may accept late.
  copied = 4,
  in_pieces = 8,
  through_c = 16,
  subscribed = 32,
};

/// Violations that the process finds itself, since the history does not hold the evidence.
enum Flaw : std::uint8_t {
  wrong_bytes = 1,
  wrong_size = 2,
  wrong_tag = 4,
  wrote_outside = 8,
  touched_afterwards = 16,
  vague_error = 32,
};

/// Written before the post, and finished by the callback.
struct Operation {
  MessageId message = 0;  ///< Sent, expected or found. 0: a receive that takes whatever comes.
  Tag tag = 0;
  RankSet peers = 0;
  Micros posted_us = 0;
  Micros ready_us = 0;      ///< When the completion entered the ready queue.
  std::uint32_t order = 0;  ///< Its place in the ready queue, counted along with notes.
  std::uint32_t size = 0;
  ChannelId channel = 0;
  ErrorCode expected = ErrorCode::ok;   ///< The outcome if nothing disturbs the operation.
  ErrorCode tolerated = ErrorCode::ok;  ///< Another outcome that the workload may bring about.
  ErrorCode code = ErrorCode::ok;
  Delivery delivery = Delivery::unknown;
  std::uint8_t peer = 0;  ///< As the completion named it.
  std::uint8_t style = 0;
  std::uint8_t flaws = 0;
  std::uint8_t completions = 0;
  Call kind{};

  [[nodiscard]] bool done() const { return completions > 0; }
  [[nodiscard]] bool ok() const { return done() && code == ErrorCode::ok; }
};
static_assert(sizeof(Operation) == 64);

enum class Happening : std::uint8_t {
  started = 1,
  joined,
  closing,
  closed,
  lost,
  left,
  ready,
  readmitted,
  replaced,
};

/// A step in the life of the process, or a peer event.
struct Note {
  Micros at_us = 0;
  std::uint32_t order = 0;
  Rank peer = 0;
  std::uint32_t generation = 0;  ///< In `started`, the `peer_timeout` in milliseconds instead.
  std::array<char, 235> cause{};
  Happening kind{};
};

inline constexpr Micros timely_turn_us = 100 * millisecond;
/// The longest that the load keeps a message or an offer on purpose.
inline constexpr Micros longest_hesitation_us = 200 * millisecond;

/// One pass of the worker through its queue, or the part of one between two sleeps. Only the late
/// ones and the last are kept.
struct Turn {
  Micros recorded_us = 0;  ///< All completions that were queued before this are in the record.
  Micros start_us = 0;
  Micros end_us = 0;
  /// `resumed`: the rest of a pass that was late before its worker slept.
  enum class Kind : std::uint8_t { begun = 1, resumed } kind{};

  [[nodiscard]] bool is_late() const {
    return kind == Kind::resumed || end_us - start_us > timely_turn_us;
  }
};

/// A larger message may have to be pulled.
inline constexpr std::uint32_t surely_a_record_bytes = 128 << 10;

/// More of such a message was in its receive's buffer than a moment before.
struct Growth {
  Micros at_us = 0;
  Rank source = 0;
  std::uint32_t size = 0;  ///< Of the whole message.
  enum class Kind : std::uint8_t { seen = 1 } kind{};
};

/// One of the library's threads waited for a core.
struct Starvation {
  Micros start_us = 0;
  Micros end_us = 0;
  enum class Kind : std::uint8_t { seen = 1 } kind{};
};

/// What the process held at one moment.
struct Sample {
  Micros at_us = 0;
  std::int64_t memory_bytes = 0;   ///< Resident and anonymous, less the workload's own buffers.
  std::int64_t allowed_bytes = 0;  ///< All budgets, and room for the process's own operations.
  std::uint64_t early_peak_bytes = 0;
  std::uint64_t early_budget_bytes = 0;
  std::uint32_t corrupt_frames = 0;
  std::uint32_t refusals = 0;
  std::uint32_t descriptors = 0;
  enum class Kind : std::uint8_t { taken = 1 } kind{};
};

}  // namespace landfall::chaos
