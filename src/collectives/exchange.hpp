#pragma once

#include <memory>
#include <vector>

#include "collectives/butterfly.hpp"
#include "collectives/folding.hpp"
#include "collectives/rounds.hpp"

namespace landfall::collectives {

/// A member's place in its group.
struct Seat {
  /// `members` is sorted and holds `self`.
  Seat(std::vector<Rank> members, Rank self);

  [[nodiscard]] const std::vector<Rank>& members() const { return butterfly.members(); }
  [[nodiscard]] std::size_t index_of(Rank member) const;

  Butterfly butterfly;
  std::size_t index;
  Rounds rounds;
};

/// The rounds with which every barrier, allreduce, reduce-scatter and all-gather begins. They are
/// the same whatever the arguments, so members that disagree still meet and find out. A small array
/// travels with them, as a copy.
class Exchange : public Folding {
 public:
  /// Unless it `carries_values`, it gathers the members' sites in their place.
  Exchange(Setting setting, std::shared_ptr<const Seat> seat, Request request,
           bool carries_values = true);

 protected:
  /// Indices into `tags()` from here on are free for other uses.
  static constexpr std::size_t tags_used = 2;

  void begin() override;
  /// Whether all members have passed the same arguments.
  [[nodiscard]] bool is_agreed() const { return round_ == states_.size(); }
  virtual void handle_agreement() {}
  /// Of each member. Call it once they have agreed.
  [[nodiscard]] std::vector<detail::Site> gathered_sites() const;

  const std::shared_ptr<const Seat> seat_;

 private:
  static constexpr std::size_t silent_index = 1;  ///< Nothing is sent on it.

  struct RoundState {
    std::size_t first_slot = 0;  ///< It has one for each operand.
    std::size_t missing = 0;
  };

  [[nodiscard]] bool needs_every_member() const override { return true; }
  [[nodiscard]] std::size_t count_transfers() const override;
  void handle_departure(const Completion& left) override;
  void handle_failure(const Completion& done) override;
  void hand_over() override;

  void receive_operand(std::size_t round, std::size_t slot, const Rounds::Operand& operand);
  void await_revocation_by(Rank peer);
  void start_round();
  void end_round_if_due();
  void merge(const Rounds::Round& round, std::size_t first_slot);
  [[nodiscard]] bool combines_carried() const { return request_.combines() && sites_.empty(); }
  /// What `group` has in `slot`: all values, or in an all-gather its blocks.
  [[nodiscard]] std::span<std::byte> values_in(std::size_t slot, Group group) const;

  std::vector<detail::Site> sites_;  ///< Only this member's is filled in.
  std::span<std::byte> carried_;
  std::vector<std::size_t> block_offsets_;
  Slots slots_;
  std::vector<Signature> signatures_;  ///< By slot.
  std::vector<RoundState> states_;
  std::size_t round_ = 0;
  // What this member has so far. A slot does not change once it has been sent from.
  std::size_t own_slot_ = 0;
  Group own_group_;
  std::vector<std::pair<std::size_t, OperationId>> sends_;  ///< With their targets.
  std::optional<Completion> departure_;
};

}  // namespace landfall::collectives
