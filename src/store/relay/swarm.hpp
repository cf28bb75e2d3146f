#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>
#include <vector>

#include "store/relay/chunking.hpp"

namespace landfall::store {

/// The owner's plan for spreading one block: which rank sends which chunk to which, next.
///
/// Members stand in a ring, ordered by rack, host and rank, and trade with those 1, 3, 9, ...
/// places away. Each has a few chunks on their way in and a few on their way out, and gets the next
/// only when one has arrived. So a slow member is given little to do, and no rate has to be
/// measured. The rarest chunk goes first. The owner sends each chunk once, and more only if it has
/// nothing else to send.
///
/// A chunk enters a rack only if no member there has it or is getting it.
///
/// The members of a multicast keep no copy, and feed others only until they are whole. A block of
/// few chunks would hardly be relayed in that time. So there, each stays to send a *share* of the
/// chunks, and the owner keeps to the same share.
///
/// Those are only preferences: while a member wants a chunk and nothing is under way, the owner
/// sends it.
///
/// After each change, call `plan` for the transfers that should begin.
class Swarm {
 public:
  struct Transfer {
    Rank feeder;
    Rank receiver;
    unsigned chunk;
    bool is_written_off = false;
    bool is_in_stream = false;  ///< To a lone member, outside the owner's window.
  };

  Swarm(Rank owner, std::size_t block_bytes, bool is_cached = true, std::uint32_t owners_rack = 0);

  /// The rank starts with nothing, even if it was a member before.
  void add(Rank rank, detail::Site site);
  void remove(Rank rank);
  /// Only the owner sends a chunk until its checksum is known.
  void note_checksum(unsigned chunk);
  /// Ends a transfer, and returns its feeder. A relay whose chunk did not arrive feeds no more.
  std::optional<Rank> end_transfer(Rank receiver, unsigned chunk, bool has_arrived);
  /// Stops counting on the transfers under way, whose receivers may be paused. They may still end.
  void write_off_transfers();

  [[nodiscard]] std::vector<Transfer> plan(bool owner_has_other_work);
  /// Call it after `plan`. It removes and returns the members that keep no copy, are whole, and
  /// have nothing left to pass on.
  [[nodiscard]] std::vector<Rank> dismiss();

  [[nodiscard]] bool is_cached() const { return is_cached_; }
  [[nodiscard]] std::size_t size() const { return members_.size(); }
  [[nodiscard]] bool is_whole(Rank rank) { return find(rank)->held == all_; }
  [[nodiscard]] bool is_receiving(Rank rank) { return !find(rank)->incoming.empty(); }

 private:
  struct Member {
    detail::Site site;
    Rank rank = 0;
    bool feeds = true;
    unsigned uploads = 0;
    unsigned sent = 0;
    ChunkSet held = 0;
    ChunkSet supply = 0;      ///< What it holds or is about to, as far as others can count on that.
    ChunkSet from_owner = 0;  ///< What a relay has failed to bring it.
    std::vector<Transfer> incoming{};
  };
  /// Which chunks the owner may send although a member has them, or is getting them.
  enum class Repeats { none, unless_nearby, any };
  using Neighbours = absl::InlinedVector<Member*, 12>;

  Member* find(Rank rank);
  Neighbours neighbours_of(const Member& member);
  [[nodiscard]] unsigned count_from_owner(const Member& member) const;
  [[nodiscard]] ChunkSet wanted_by(const Member& member) const;
  [[nodiscard]] bool has_sent_its_share(const Member& member) const {
    return share_ && member.sent >= *share_;
  }
  [[nodiscard]] bool may_feed(const Member& member) const;
  ChunkSet supply_on_host_of(const Member& member);
  ChunkSet supply_in(std::uint32_t rack);
  [[nodiscard]] unsigned rarest_of(ChunkSet chunks) const;

  void recount_supply(Member& member);
  void write_off(Transfer& transfer);
  void begin_transfer(Rank feeder, Member& receiver, ChunkSet choices);
  bool plan_one_with(Member& member);
  bool plan_one_from_owner(Repeats allowed);
  void stream_to(Member& member);

  Rank owner_;
  std::uint32_t owners_rack_;
  bool is_cached_;
  ChunkSet all_;
  unsigned window_;
  std::optional<unsigned> share_;
  unsigned sent_by_owner_ = 0;
  ChunkSet checksummed_ = 0;
  std::vector<Member> members_;
  std::array<unsigned, max_chunks> copies_{};                   ///< Among the members' supplies.
  absl::flat_hash_map<std::uint32_t, ChunkSet> rack_supplies_;  ///< Those that are up to date.
  unsigned owners_uploads_ = 0;
  unsigned transfers_ = 0;  ///< Under way, and not written off.
  /// Only pairs that include one of these can have become possible since the last plan.
  std::vector<Rank> changed_;
  bool has_stalled_ = false;  ///< Then checksums that are due no longer count as under way.
  bool has_all_changed_ = false;
  std::vector<Transfer> planned_;
};

}  // namespace landfall::store
