#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "landfall/checkpoints.hpp"

/// Who keeps and who runs each part. Every member computes the same answers.
namespace landfall::checkpoint {

/// What tells one member's host from another's.
struct Site {
  std::uint64_t kernel = 0;   ///< Containers on one machine share it, and so may cloned machines.
  std::uint64_t address = 0;  ///< The interfaces of one machine differ in it.
  std::uint64_t rack = 0;     ///< The same for all that name none.
};

/// A member's place in a view's list.
using Seat = std::uint32_t;

class Hosts {
 public:
  /// `sites` is indexed by seat. Members share a host if they share a kernel or an address, unless
  /// that makes one host of all. Where the job has only one host, each process counts as one.
  ///
  /// A whole rack counts as one host, unless the rest would then have to keep more than two
  /// members' copies each.
  explicit Hosts(std::span<const Site> sites);

  [[nodiscard]] bool has(Seat seat) const { return seat < host_.size(); }
  [[nodiscard]] bool are_apart(Seat one, Seat other) const { return host_[one] != host_[other]; }
  /// The member on another host that keeps a copy for `seat`. A lone member is its own.
  [[nodiscard]] Seat partner_of(Seat seat) const { return partner_[seat]; }

 private:
  std::vector<Seat> host_;  ///< The first seat on each member's host.
  std::vector<Seat> partner_;
};

/// Chooses who keeps the parts while some members are about to leave.
class Stayers {
 public:
  /// Both are by seat. If all members leave, none counts as leaving.
  Stayers(std::span<const Site> sites, const std::vector<bool>& is_leaving);

  /// In place of the two that would keep a part otherwise. Those of them that stay are kept, since
  /// they may have its unchanged blocks, and the others take turns. So all members must ask for the
  /// same parts in the same order. Both are the same if only one stays.
  std::pair<Seat, Seat> keepers_for(Seat holder, Seat partner);

 private:
  std::vector<Seat> seats_;   ///< Of those that stay.
  std::vector<Seat> places_;  ///< In that list, by seat.
  /// By those places, if any leave. Racks may no longer count, if too few stay in some of them.
  std::optional<Hosts> hosts_;
  std::size_t turn_ = 0;
};

/// One part in a restore.
struct Holding {
  static constexpr Seat nobody = UINT32_MAX;

  Seat owner = nobody;   ///< The only member that wants it, if there is just one.
  Seat first = nobody;   ///< It has a copy.
  Seat second = nobody;  ///< So has this one, on another host.
};

/// For each part that has an owner, who keeps its other copy. One that has it already is best, but
/// gets no more parts than a save would give it.
std::vector<Seat> partners_of_owners(const Hosts& hosts, Seat members,
                                     std::span<const Holding> parts);

/// `members` is in rising order.
std::vector<Rank> deal(std::span<const Rank> members, PartId parts);

}  // namespace landfall::checkpoint
