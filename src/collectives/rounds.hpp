#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "collectives/tree.hpp"

namespace landfall::collectives {

/// One member's part in giving every member the combination of all their values. Members are
/// counted by their indices, and any two send each other at most one message.
///
/// Leaders swap values on a butterfly, in one hop for each level, and each speaks for a tree of its
/// successors. In a small group all are leaders. In a larger one the tree's fewer messages win.
class Rounds {
 public:
  struct Operand {
    std::size_t source;  ///< This member, for the value that it has.
    Group group;         ///< Whose values it stands for.
  };
  /// The member sends what it has to `targets`. From then on it has the combination of `operands`.
  struct Round {
    std::vector<std::size_t> targets;
    std::vector<Operand> operands;
  };

  Rounds(std::size_t members, std::size_t self);

  [[nodiscard]] const std::vector<Round>& all() const { return rounds_; }
  [[nodiscard]] std::optional<std::size_t> parent() const { return place_.parent; }
  /// The target through which this member's value reaches `other`. If there is none, `other` is
  /// in this member's tree, and gets it with the last round.
  [[nodiscard]] std::optional<std::size_t> first_hop_to(std::size_t other) const;

 private:
  [[nodiscard]] std::size_t run_of(std::size_t member) const;
  void add_butterfly();

  std::size_t self_;
  std::vector<Group> runs_;  ///< The first of each is its leader.
  TreePlace place_;
  std::vector<Round> rounds_;
};

}  // namespace landfall::collectives
