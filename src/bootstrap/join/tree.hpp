#pragma once

#include <cstddef>
#include <set>
#include <vector>

#include "landfall/types.hpp"

namespace landfall::bootstrap {

/// The tree over which ranks gather. The lowest is the root, and a parent is lower than its
/// children. The children of an absent rank go to its nearest ancestor, or else to the root.
class Tree {
 public:
  static constexpr Rank fan_out = 16;

  explicit Tree(Rank size) : size_(size) {}

  /// For a rank that the launch has gone on without.
  void leave_out(Rank rank) { absent_.insert(rank); }
  [[nodiscard]] const std::set<Rank>& absent() const { return absent_; }

  [[nodiscard]] Rank root() const {
    Rank rank = 0;
    while (absent_.contains(rank)) ++rank;
    return rank;
  }

  /// Of any rank but the root.
  [[nodiscard]] Rank parent_of(Rank rank) const {
    while (rank != 0) {
      rank = (rank - 1) / fan_out;
      if (!absent_.contains(rank)) return rank;
    }
    return root();
  }

  [[nodiscard]] bool is_parent_of(Rank parent, Rank rank) const {
    return rank != root() && parent == parent_of(rank);
  }

  [[nodiscard]] std::vector<Rank> children_of(Rank rank) const {
    std::vector<Rank> children;
    add_children(rank, children);
    if (rank != 0 && rank == root()) {
      add_children(0, children);
      std::erase(children, rank);
    }
    return children;
  }

  /// `rank` and everything below it.
  [[nodiscard]] std::vector<Rank> subtree_of(Rank rank) const {
    std::vector<Rank> ranks{rank};
    for (std::size_t i = 0; i < ranks.size(); ++i) {
      for (const Rank child : children_of(ranks[i])) ranks.push_back(child);
    }
    return ranks;
  }

 private:
  // NOLINTNEXTLINE(misc-no-recursion): the tree has four levels at most
  void add_children(Rank rank, std::vector<Rank>& children) const {
    for (Rank child = rank * fan_out + 1; child <= (rank + 1) * fan_out && child < size_; ++child)
      absent_.contains(child) ? add_children(child, children) : children.push_back(child);
  }

  Rank size_;
  std::set<Rank> absent_;
};

}  // namespace landfall::bootstrap
