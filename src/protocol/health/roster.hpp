#pragma once

#include <span>
#include <vector>

#include "protocol/base/incarnation.hpp"

namespace landfall::protocol {

/// Which process holds each rank, and which of them have begun to close, as far as health knows.
class Roster {
 public:
  Roster(Rank self, std::span<const wire::Member> members) : self_(self), marks_(members.size()) {
    entries_.reserve(members.size());
    for (const wire::Member& member : members) {
      // A rank that missed a fence may have no other way to hear of that replacement.
      entries_.push_back({.member = member, .change = member.generation > 0 ? ++changes_ : 0});
      marks_[entries_.size() - 1].was_replaced = member.generation > 0;
    }
    entries_[self].acquaintance = Acquaintance::met;
  }

  [[nodiscard]] Rank size() const { return static_cast<Rank>(entries_.size()); }
  [[nodiscard]] const wire::Member& self() const { return (*this)[self_]; }
  const wire::Member& operator[](Rank rank) const { return entries_[rank].member; }
  [[nodiscard]] bool is_current(Rank rank, std::uint64_t life) const {
    return rank < size() && (*this)[rank].life == life;
  }

  /// Keeps `member` unless it is older than the one known.
  Precedence learn(const wire::Member& member, Acquaintance acquaintance) {
    Entry& entry = entries_[member.rank];
    const Precedence precedence =
        precedence_of(member, acquaintance, entry.member, entry.acquaintance);
    if (precedence == Precedence::newer) {
      entry = {.member = member, .change = ++changes_};
      marks_[member.rank] = {.was_replaced = true};
    }
    if (precedence != Precedence::older && acquaintance == Acquaintance::met)
      entry.acquaintance = acquaintance;
    return precedence;
  }
  /// Counts the replacements that have become known.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }
  /// The count at the rank's last replacement, or 0.
  [[nodiscard]] std::uint64_t changed_at(Rank rank) const { return entries_[rank].change; }

  [[nodiscard]] bool was_replaced(Rank rank) const { return marks_[rank].was_replaced; }
  [[nodiscard]] bool has_left(Rank rank) const { return marks_[rank].has_left; }
  void note_departure(Rank rank) { marks_[rank].has_left = true; }

 private:
  struct Entry {
    wire::Member member;
    std::uint32_t change = 0;
    Acquaintance acquaintance = Acquaintance::heard_of;
  };

  /// Every heartbeat reads all of these, so they are kept small and apart.
  struct Marks {
    bool was_replaced = false;
    bool has_left = false;
  };

  Rank self_;
  std::vector<Marks> marks_;
  std::vector<Entry> entries_;
  std::uint32_t changes_ = 0;
};

}  // namespace landfall::protocol
