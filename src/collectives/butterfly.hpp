#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "collectives/tree.hpp"
#include "landfall/types.hpp"
#include "node/site.hpp"

namespace landfall::collectives {

/// One member's place in a butterfly network over any number of members.
///
/// The members are cut into up to `radix` parts of consecutive ranks and near-equal size, and each
/// part again, down to single members. At each level, from the bottom up, a member talks to its
/// counterparts in the other parts of its group. Combining the parts from left to right keeps rank
/// order, and groups the operands in the same way on every member.
///
/// A large array is cut into one block for each member, and the members of a group share it out in
/// slices. A member's slice in a group lies within its slice in its part, so it only ever gives
/// bytes away, and sends as few as it would in a ring. For that, the blocks are laid out with the
/// parts interleaved: see `owners`.
class Butterfly {
 public:
  static constexpr std::size_t radix = 4;
  static constexpr std::size_t max_levels = 16;
  /// Slices are measured in these fractions of a block, so they fit arrays of any size.
  static constexpr std::uint64_t units_per_block = 1 << 20;

  struct Slice {
    std::uint64_t first = 0;
    std::uint64_t end = 0;
  };
  struct Transfer {
    Rank peer;
    std::size_t part;  ///< The peer's.
    Slice slice;
  };

  struct Level {
    std::vector<Group> parts;
    std::size_t own_part = 0;

    // To exchange whole values.
    std::vector<Rank> sources;  ///< One in each part. In its own, this member.
    std::vector<Rank> targets;

    // To reduce slices. Gathering them makes the same transfers in the other direction.
    Slice kept;
    std::vector<Transfer> taken;  ///< From each other part, all of `kept`.
    std::vector<Transfer> given;
  };

  /// `members` is sorted and holds `self`. An `order` of their indices replaces rank order.
  Butterfly(std::vector<Rank> members, Rank self, std::span<const std::size_t> order = {});

  [[nodiscard]] const std::vector<Rank>& members() const { return members_; }
  /// From the bottom up.
  [[nodiscard]] const std::vector<Level>& levels() const { return levels_; }
  /// For each block as the slices count them, the index of the member that ends up with it.
  [[nodiscard]] const std::vector<std::size_t>& owners() const { return owners_; }

 private:
  std::vector<Rank> members_;
  std::vector<std::size_t> owners_;
  std::vector<Level> levels_;
};

/// The members' indices, with those of each host together, and the hosts of each rack. Most bytes
/// move at the lowest levels, and in this order those stay near. Empty if rank order is like that.
std::vector<std::size_t> order_by_site(std::span<const detail::Site> sites);

}  // namespace landfall::collectives
