#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "protocol/base/incarnation.hpp"
#include "protocol/health/proofs.hpp"

namespace landfall::protocol {

/// Which process holds each rank, and which of them have begun to close, as far as health knows.
class Roster {
 public:
  Roster(Rank self, std::span<const wire::Member> members)
      : self_(self), marks_(Proofs::padded(members.size())) {
    entries_.reserve(members.size());
    for (const wire::Member& member : members) {
      entries_.push_back({.member = member});
      mark(size() - 1);
      // Another replacement may still be joining, and nobody may hear of it until it runs.
      if (member.is_vacancy()) announce(size() - 1);
    }
    announce(self);
  }

  [[nodiscard]] Rank size() const { return static_cast<Rank>(entries_.size()); }
  [[nodiscard]] const wire::Member& self() const { return (*this)[self_]; }
  const wire::Member& operator[](Rank rank) const { return entries_[rank].member; }
  [[nodiscard]] bool is_current(Rank rank, std::uint64_t life) const {
    return rank < size() && (*this)[rank].life == life;
  }

  /// Keeps `member`, which is a vacancy or has joined, unless it is older than the one known.
  Precedence learn(const wire::Member& member) {
    const Precedence precedence = precedence_of(member, (*this)[member.rank]);
    if (precedence == Precedence::newer) {
      entries_[member.rank] = {.member = member};
      mark(member.rank);
    }
    if (precedence != Precedence::older) announce(member.rank);
    return precedence;
  }
  /// Counts the replacements that have become known.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }
  /// The count at the rank's last replacement, or 0.
  [[nodiscard]] std::uint64_t changed_at(Rank rank) const { return entries_[rank].change; }

  /// The ranks that their founders no longer hold.
  [[nodiscard]] std::span<const Rank> replaced() const { return replaced_; }
  /// For each rank, `wire::has_left` or 0. They are padded as `Proofs` are.
  [[nodiscard]] std::span<const wire::Age> marks() const { return marks_; }
  /// Also true of a vacant rank, which is as little worth a call.
  [[nodiscard]] bool has_left(Rank rank) const { return marks_[rank] != 0; }
  void note_departure(Rank rank) {
    marks_[rank] = wire::has_left;
    announce(rank);
  }

 private:
  struct Entry {
    wire::Member member;
    std::uint32_t change = 0;
  };

  void mark(Rank rank) {
    const wire::Member& member = (*this)[rank];
    marks_[rank] = member.is_vacancy() ? wire::has_left : 0;
    if (member.is_changed() && !std::ranges::binary_search(replaced_, rank))
      replaced_.insert(std::ranges::lower_bound(replaced_, rank), rank);
  }

  /// Makes a changed rank news for the other ranks, once.
  void announce(Rank rank) {
    Entry& entry = entries_[rank];
    if (entry.member.is_changed() && entry.change == 0) entry.change = ++changes_;
  }

  Rank self_;
  std::vector<wire::Age> marks_;  ///< Every heartbeat reads all of these, so they are kept apart.
  std::vector<Rank> replaced_;
  std::vector<Entry> entries_;
  std::uint32_t changes_ = 0;
};

}  // namespace landfall::protocol
