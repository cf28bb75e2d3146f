#include "protocol/health/lease.hpp"

#include "wire/majority.hpp"

namespace landfall::protocol {

void Lease::note_newcomer(const wire::Member& member, Time at) {
  Newcomer& newcomer = newcomers_[member.rank];
  if (std::pair(member.generation, at) > std::pair(newcomer.generation, newcomer.heard_at))
    newcomer = {member.generation, at};
}

/// One that had long been silent may have helped to replace this process before it died.
void Lease::note_crash(const wire::Member& member, Time proof) {
  if (clock_.wall() - proof < config_.lose_after()) crashed_lives_[member.rank] = member.life;
}

bool Lease::renew(NewestProof proof_of) {
  // A count looks at every rank, and a young lease is in no hurry for one.
  if (clock_.wall() - ranks_heard_since_ < 10 * config_.pace()) return false;
  ranks_heard_since_ = std::max(ranks_heard_since_, count(proof_of));
  extend_to(ranks_heard_since_);
  if (clock_.wall() - ranks_heard_since_ < 35 * config_.pace() || clock_.wall() < next_question_)
    return false;
  next_question_ = clock_.wall() + 4 * config_.pace();
  return true;
}

Time Lease::count(NewestProof proof_of) const {
  wire::Majority majority(wire::Majority::Tie::loses);
  Time survivors_heard_since = clock_.wall();
  const auto add = [&](Time proof, bool has_crashed) {
    majority.add_heard(proof);
    if (!has_crashed) survivors_heard_since = std::min(survivors_heard_since, proof);
  };
  for (Rank rank = 0; rank < roster_.size(); ++rank) {
    if (rank == config_.rank) {
      add(clock_.wall(), false);
    } else if (!roster_.has_left(rank)) {
      const auto crashed = crashed_lives_.find(rank);
      add(proof_of(rank), crashed != crashed_lives_.end() && crashed->second == roster_[rank].life);
    }
  }
  for (const auto& [rank, newcomer] : newcomers_) {
    if (roster_.has_left(rank) && newcomer.generation > roster_[rank].generation)
      add(newcomer.heard_at, false);
  }
  // The dead may have been a living side's majority, so they are left out only if there is none.
  return std::max(majority.heard_since().value_or(Time{}), survivors_heard_since);
}

void Lease::extend_to(Time since) {
  since_ = {std::max(since_.wall, since), std::max(since_.awake, clock_.to_awake(since))};
  if (ends_at() > clock_.wall() + 2 * config_.pace()) usable_at_ = clock_.awake();
}

}  // namespace landfall::protocol
