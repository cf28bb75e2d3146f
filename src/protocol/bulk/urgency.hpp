#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <compare>
#include <cstdint>
#include <tuple>

#include "protocol/base/host.hpp"

namespace landfall::protocol {

inline constexpr std::uint64_t bytes_in_a_round = 2 << 20;

/// Less is served sooner: the higher priority, then the much smaller message, then the earlier
/// turn.
///
/// A sender and its receiver rank a message alike, so each tends to be free when the other is.
struct Urgency {
  std::int64_t negated_priority = 0;
  unsigned size_class = 0;  ///< Each spans a factor of four.
  std::uint64_t round = 0;
  /// From the sender's rank up to the receiver's. Messages at one distance share no sender and no
  /// receiver, so an all-to-all that is served by distance keeps every link busy.
  Rank distance = 0;

  auto operator<=>(const Urgency&) const = default;
  /// More urgent by enough to be worth interrupting `other` for.
  [[nodiscard]] bool outranks(const Urgency& other) const {
    return std::tuple(negated_priority, size_class + 1) <
           std::tuple(other.negated_priority, other.size_class);
  }
  /// Whether the two differ only in their turns, so that neither can starve the other. A turn that
  /// is more than one message away was queued behind messages that have since failed.
  [[nodiscard]] bool takes_turns_with(const Urgency& other) const {
    const std::uint64_t largest_in_class = std::uint64_t{1} << std::min(2 * size_class, 63U);
    return negated_priority == other.negated_priority && size_class == other.size_class &&
           round <= other.round + 1 + largest_in_class / bytes_in_a_round;
  }
};

/// Of a set that is sorted by the `urgency` of its members.
bool have_one_priority(const auto& sorted) {
  return sorted.empty() ||
         sorted.begin()->urgency.negated_priority == sorted.rbegin()->urgency.negated_priority;
}

inline unsigned size_class_of(std::uint64_t bytes) { return (std::bit_width(bytes - 1) + 1) / 2; }

/// Start-time fair queueing among peers. Of messages that take turns with each other, every peer
/// has about the same number of bytes in a round.
class Rounds {
 public:
  /// The round of the peer's next message.
  std::uint64_t enter(Rank peer, std::int32_t priority, std::uint64_t bytes) {
    // Where priorities are so many, few messages share one, and forgetting costs only some order.
    constexpr std::size_t most_queues = 8192;
    if (queued_until_.size() == most_queues) queued_until_.clear();
    std::uint64_t& queued_until = queued_until_[{peer, priority, size_class_of(bytes)}];
    const std::uint64_t start = std::max(queued_until, current_ * bytes_in_a_round);
    queued_until = start + bytes;
    return start / bytes_in_a_round;
  }

  /// Takes back the charge for the part of a message that will never move.
  void refund(Rank peer, std::int32_t priority, std::uint64_t bytes, std::uint64_t unmoved_bytes) {
    const auto queue = queued_until_.find({peer, priority, size_class_of(bytes)});
    if (queue != queued_until_.end()) queue->second -= std::min(queue->second, unmoved_bytes);
  }

  void note_served(std::uint64_t round) { current_ = std::max(current_, round); }

 private:
  absl::flat_hash_map<std::tuple<Rank, std::int32_t, unsigned>, std::uint64_t> queued_until_;
  std::uint64_t current_ = 0;
};

}  // namespace landfall::protocol
