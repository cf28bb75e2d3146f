#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>

#include "protocol/base/config.hpp"
#include "protocol/messaging/eager_allowance.hpp"

namespace landfall::protocol {

/// What a receiver thinks of bundles.
enum class Bundling : std::uint8_t {
  declined,
  has_shards,    ///< Declined, and blocks should not be pulled either.
  for_overflow,  ///< Only for what the control connection cannot carry.
  accepted,      ///< The sender's own load decides.
  wanted,
};

/// What a sender may send unasked, beyond the share that every connection has.
struct Invitation {
  std::uint16_t share_kib = 0;
  bool may_push = false;  ///< Heads.
  Bundling bundling = Bundling::declined;

  bool operator==(const Invitation&) const = default;
};

/// Chooses the senders that get more than their share of this node's link: the latest few to have
/// sent a block, and only while hardly any others are sending blocks too.
///
/// An invitation is advice. It rides on acknowledgements, and any message is safe without one.
class Invitations {
 public:
  /// Blocks from this many can meet in the network, if they all start at once.
  static constexpr std::size_t most_senders = 16;
  /// Any sender may send a smaller message at once, however many connections there are.
  static constexpr std::uint64_t least_block_bytes = EagerAllowance::least_share_bytes / 2 + 1;

  /// The sender has begun to move blocks. Returns the one that has lost its place, if any has.
  std::optional<Rank> note_busy(Rank rank, Time now) {
    std::optional<Rank> evicted;
    if (const auto found = find(rank); found != senders_.end()) {
      senders_.erase(found);
    } else if (senders_.size() == most_senders) {
      evicted = senders_.back().rank;
      senders_.pop_back();
    }
    senders_.insert(senders_.begin(), {.rank = rank, .busy_since = now, .active_until = never});
    return evicted;
  }

  /// Blocks that queue in a switch arrive one after another, and seem never to meet. So a sender
  /// counts as active for several times as long as it was busy, whatever the link's rate.
  void note_idle(Rank rank, Time now) {
    const auto found = find(rank);
    if (found == senders_.end()) return;
    found->active_until = now + std::clamp<Duration>(8 * (now - found->busy_since), 1ms, 20ms);
  }

  /// A sender is given a free place even before its first block. Beside a rival, long heads would
  /// queue ahead of records.
  Invitation invitation_for(Rank rank, Time now) {
    if (find(rank) == senders_.end()) {
      if (senders_.size() == most_senders) return {};
      senders_.push_back({.rank = rank});
    }
    const auto rivals = std::ranges::count_if(senders_, [&](const Sender& other) {
      return other.rank != rank && other.active_until > now;
    });
    if (rivals > most_rivals) return {};
    const auto is_recent = [&](const Sender& sender) { return sender.active_until > now - memory; };
    const std::uint32_t share_bytes =
        is_recent(*find(rank))
            ? EagerAllowance::share_among(std::ranges::count_if(senders_, is_recent))
            : 0;
    return {.share_kib =
                static_cast<std::uint16_t>(std::clamp(share_bytes, least_bytes, most_bytes) >> 10),
            .may_push = rivals == 0};
  }

 private:
  static constexpr std::ptrdiff_t most_rivals = 2;
  /// The senders of this long divide the pool, since they may all send again at once.
  static constexpr Duration memory = 1s;
  static constexpr std::uint32_t least_bytes = 2 * wire::max_eager_bytes;
  /// A record may wait behind all of it, which is 0.8 ms at 10 Gbit/s.
  static constexpr std::uint32_t most_bytes = 1 << 20;

  struct Sender {
    Rank rank = 0;
    Time busy_since{};
    Time active_until = Time::min();
  };

  Sender* find(Rank rank) { return std::ranges::find(senders_, rank, &Sender::rank); }

  absl::InlinedVector<Sender, most_senders> senders_;  ///< The latest first.
};

}  // namespace landfall::protocol
