#include "collectives/exchange.hpp"

#include <algorithm>
#include <array>

#include "memory/guarded.hpp"

namespace landfall::collectives {

Seat::Seat(std::vector<Rank> members, Rank self)
    : butterfly(std::move(members), self),
      index(index_of(self)),
      rounds(butterfly.members().size(), index) {}

std::size_t Seat::index_of(Rank member) const {
  return std::ranges::lower_bound(members(), member) - members().begin();
}

Exchange::Exchange(Setting setting, std::shared_ptr<const Seat> seat, Request request,
                   bool carries_values)
    : Folding(std::move(setting), std::move(request)),
      seat_(std::move(seat)),
      own_group_{seat_->index, 1} {
  if (carries_values && seat_->members().size() > 1) carried_ = request_.values;
  if (request_.kind == Kind::all_gather && !carried_.empty())
    block_offsets_ = request_.block_offsets();
  if (!carries_values) {
    sites_.resize(seat_->members().size());
    sites_[seat_->index] = detail::site_of(channel());
    carried_ = std::as_writable_bytes(std::span(sites_));
    for (std::size_t member = 0; member <= sites_.size(); ++member)
      block_offsets_.push_back(member * sizeof(detail::Site));
  }
  std::size_t slots = 1;
  for (const Rounds::Round& round : seat_->rounds.all()) {
    states_.push_back({.first_slot = slots, .missing = round.operands.size()});
    slots += round.operands.size();
  }
  slots_.make_room(slots, carried_.size(), sites_.empty() ? request_.combiner.element_bytes : 1);
  signatures_.resize(slots);
  sends_.reserve(slots);
}

std::size_t Exchange::count_transfers() const {
  // It has a slot for its value, and in each round one for its own operand and for each receive.
  return std::max<std::size_t>(2, signatures_.size() - states_.size());
}

void Exchange::begin() {
  // Writing it back shows now that the result will fit, while the others can still be failed too.
  if (!memory::read_guarded(carried_, slots_[0]) || !memory::write_guarded(carried_, slots_[0]))
    return fail_for_bad_buffer();
  const std::vector<Rounds::Round>& rounds = seat_->rounds.all();
  for (std::size_t round = 0; round < rounds.size(); ++round) {
    for (std::size_t slot = states_[round].first_slot; const auto& each : rounds[round].operands)
      receive_operand(round, slot++, each);
  }
  start_round();
}

void Exchange::receive_operand(std::size_t round, std::size_t slot,
                               const Rounds::Operand& operand) {
  if (operand.source == seat_->index) {
    --states_[round].missing;
    return;
  }
  const Rank peer = seat_->members()[operand.source];
  receive(peer, tags()[0], {bytes_of(signatures_[slot]), values_in(slot, operand.group)},
          [this, round, slot, peer] {
            if (peer < channel().rank() && !signature_.agrees_with(signatures_[slot]))
              return await_revocation_by(peer);
            if (!agrees_with(peer, signatures_[slot])) return;
            --states_[round].missing;
            if (round == round_) end_round_if_due();
          });
}

/// That rank has this one's arguments too. Leaving the report to it gives every run the same error.
void Exchange::await_revocation_by(Rank peer) {
  receive(peer, tags()[silent_index], {}, [] {});
}

void Exchange::start_round() {
  if (is_agreed()) return handle_agreement();
  for (const std::size_t target : seat_->rounds.all()[round_].targets) {
    const std::array<ConstBuffer, 2> pieces{ConstBuffer(&signature_, sizeof signature_),
                                            values_in(own_slot_, own_group_)};
    // A parent answers with the result, on which its confirmation can ride.
    const OperationId id = send(
        seat_->members()[target], tags()[0], pieces, [] {}, target == seat_->rounds.parent());
    sends_.emplace_back(target, id);
  }
  end_round_if_due();
}

void Exchange::end_round_if_due() {
  if (states_[round_].missing > 0) return;
  const Rounds::Round& round = seat_->rounds.all()[round_];
  const std::size_t first_slot = states_[round_].first_slot;
  const bool is_unchanged = round.operands.size() == 1 && round.operands[0].source == seat_->index;
  const auto next = [this, &round, slot = is_unchanged ? own_slot_ : first_slot] {
    own_slot_ = slot;
    own_group_.first = round.operands.front().group.first;
    own_group_.size = round.operands.back().group.end() - own_group_.first;
    ++round_;
    start_round();
  };
  if (is_unchanged || carried_.empty()) return next();
  const std::size_t operands = round.operands.size();
  work_then(
      operands > 1 && combines_carried() ? place_to_combine(operands * carried_.size())
                                         : Where::here,
      [this, &round, first_slot] {
        merge(round, first_slot);
        return true;
      },
      next);
}

/// Combining in the order of arrival would round differently from run to run.
void Exchange::merge(const Rounds::Round& round, std::size_t first_slot) {
  for (std::size_t index = 0; index < round.operands.size(); ++index) {
    const auto [source, group] = round.operands[index];
    const std::size_t slot = source == seat_->index ? own_slot_ : first_slot + index;
    if (index > 0 && combines_carried()) {
      combine(slots_[first_slot], slots_[slot]);
    } else if (slot != first_slot) {
      std::ranges::copy(values_in(slot, group), values_in(first_slot, group).begin());
    }
  }
}

std::span<std::byte> Exchange::values_in(std::size_t slot, Group group) const {
  if (block_offsets_.empty()) return slots_[slot];
  const std::size_t offset = block_offsets_[group.first];
  return slots_[slot].subspan(offset, block_offsets_[group.end()] - offset);
}

std::vector<detail::Site> Exchange::gathered_sites() const {
  std::vector<detail::Site> sites(sites_.size());
  std::ranges::copy(slots_[own_slot_], std::as_writable_bytes(std::span(sites)).begin());
  return sites;
}

void Exchange::hand_over() {
  if (!is_agreed() || carried_.empty() || !sites_.empty()) return;
  work_then(
      detail::is_resident(channel(), carried_) ? Where::here : Where::aside,
      [this] { return memory::write_guarded(carried_, slots_[own_slot_]); }, [] {});
}

/// No member can finish before this rank's value has reached it, so until then one that leaves has
/// not done its part. Only the first rank on the way knows whether it has taken the value, and a
/// cancel asks it. If it has, that rank has entered and reasons in the same way.
void Exchange::handle_departure(const Completion& left) {
  const auto hop = seat_->rounds.first_hop_to(seat_->index_of(left.peer));
  if (!hop && is_agreed()) return;
  const auto sent = std::ranges::find(sends_, hop, &decltype(sends_)::value_type::first);
  if (sent == sends_.end()) return Folding::handle_failure(left);
  departure_ = left;
  channel().cancel(sent->second);
}

void Exchange::handle_failure(const Completion& done) {
  const bool is_answer = done.error.code == ErrorCode::cancelled && departure_;
  Folding::handle_failure(is_answer ? *departure_ : done);
}

}  // namespace landfall::collectives
