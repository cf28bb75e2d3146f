#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>

#include "protocol/base/config.hpp"
#include "wire/frame.hpp"

namespace landfall::protocol {

/// Chooses the senders that may push heads to this node: the latest few to have sent a block, and
/// only while hardly any others are sending blocks too.
///
/// An invitation is advice. It rides on acknowledgements, and a head is safe without one.
class Invitations {
 public:
  /// Heads from this many can meet in the network, if they all start at once.
  static constexpr std::size_t most_senders = 16;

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
  wire::Invitation invitation_for(Rank rank, Time now) {
    if (find(rank) == senders_.end()) {
      if (senders_.size() == most_senders) return wire::Invitation::none;
      senders_.push_back({.rank = rank});
    }
    const auto rivals = std::ranges::count_if(senders_, [&](const Sender& other) {
      return other.rank != rank && other.active_until > now;
    });
    if (rivals == 0) return wire::Invitation::any;
    return rivals <= most_rivals ? wire::Invitation::short_blocks : wire::Invitation::none;
  }

 private:
  static constexpr std::ptrdiff_t most_rivals = 2;

  struct Sender {
    Rank rank = 0;
    Time busy_since{};
    Time active_until{};
  };

  Sender* find(Rank rank) { return std::ranges::find(senders_, rank, &Sender::rank); }

  absl::InlinedVector<Sender, most_senders> senders_;  ///< The latest first.
};

}  // namespace landfall::protocol
