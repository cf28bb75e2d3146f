#pragma once

#include <list>
#include <span>
#include <vector>

#include "protocol/messaging/failures.hpp"
#include "protocol/peers.hpp"

namespace landfall::protocol {

/// What all unmatched receives from the same several sources share.
struct SourceSet {
  Sources sources = Sources::any();
  bool needs_all = false;  ///< As in `Operation`.
  std::uint64_t hash = 0;
  std::uint32_t id = 0;
  std::uint32_t users = 0;
  PeerList receives{};  ///< Oldest first.
  Obstacle obstacle{};
  std::uint64_t obstacle_as_of = 0;  ///< The count of changes of sessions when it was worked out.
  ListHook hook{};
};

/// Keeps each distinct set of sources once, so that work on its members is done for the set and not
/// for each receive.
class SourceSets {
 public:
  SourceSets(const Peers& peers, Rank self);

  SourceSet& any() { return any_; }
  /// The set lasts until each call has been matched by a `release`.
  SourceSet& acquire(const Sources& sources, bool needs_all);
  void release(SourceSet& set);

  [[nodiscard]] bool is_in_a_set(Rank rank) const { return sets_with_all_ + sets_with_[rank] > 0; }
  [[nodiscard]] bool involve(Rank rank) const {
    return !any_.receives.empty() || is_in_a_set(rank);
  }

  /// The peer's session has ended or begun.
  void note_change(Rank rank);
  [[nodiscard]] std::uint64_t changes() const { return changes_; }
  /// A set fails when one of its members is lost, or when all but this rank have left.
  const Obstacle& obstacle_to(SourceSet& set) {
    if (std::exchange(set.obstacle_as_of, changes_) != changes_) set.obstacle = judge(set);
    return set.obstacle;
  }

  /// Starts a walk over all sets, which survives their coming and going.
  void begin_review() { unreviewed_.splice(unreviewed_.end(), reviewed_); }
  /// Null once the walk is over.
  SourceSet* under_review() { return unreviewed_.empty() ? nullptr : &unreviewed_.front(); }
  void pass(SourceSet& set);

 private:
  struct SameHash : TableEntry {
    std::list<SourceSet> sets;
  };

  [[nodiscard]] Obstacle judge(const SourceSet& set) const;

  const Peers& peers_;
  Rank self_;
  List<SourceSet, &SourceSet::hook> reviewed_;
  List<SourceSet, &SourceSet::hook> unreviewed_;
  SourceSet any_;
  Table<SameHash> by_hash_;
  std::vector<std::uint32_t> free_ids_;
  std::uint32_t ids_made_ = 0;
  std::uint32_t sets_with_all_ = 0;
  std::vector<std::uint32_t> sets_with_;  ///< For each rank.
  std::vector<Rank> gone_;                ///< The peers with no session, latest last.
  std::vector<bool> is_gone_ = std::vector<bool>(peers_.size());
  std::uint64_t changes_ = 0;
};

}  // namespace landfall::protocol
