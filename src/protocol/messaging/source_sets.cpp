#include "protocol/messaging/source_sets.hpp"

#include <cassert>
#include <string_view>

namespace landfall::protocol {
namespace {

std::uint64_t hash_of(std::span<const Rank> ranks) {
  return std::hash<std::string_view>()(
      {reinterpret_cast<const char*>(ranks.data()), ranks.size_bytes()});
}

}  // namespace

SourceSets::SourceSets(const Peers& peers, Rank self)
    : peers_(peers), self_(self), sets_with_(peers.size()) {
  reviewed_.push_back(any_);
}

SourceSet& SourceSets::acquire(const Sources& sources, bool needs_all) {
  const std::uint64_t hash = hash_of(sources.ranks());
  std::list<SourceSet>& sets = by_hash_.find_or_add({.tag = hash}).sets;
  for (SourceSet& set : sets) {
    if (set.needs_all != needs_all) continue;
    if (!std::ranges::equal(set.sources.ranks(), sources.ranks())) continue;
    ++set.users;
    return set;
  }
  if (free_ids_.empty()) free_ids_.push_back(ids_made_++);
  SourceSet& set = sets.emplace_back(SourceSet{.sources = sources,
                                               .needs_all = needs_all,
                                               .hash = hash,
                                               .id = free_ids_.back(),
                                               .users = 1});
  free_ids_.pop_back();
  reviewed_.push_back(set);
  if (sources.is_any()) ++sets_with_all_;
  for (const Rank rank : sources.ranks()) ++sets_with_[rank];
  return set;
}

void SourceSets::release(SourceSet& set) {
  if (--set.users > 0) return;
  assert(set.receives.empty());
  if (set.sources.is_any()) --sets_with_all_;
  for (const Rank rank : set.sources.ranks()) --sets_with_[rank];
  free_ids_.push_back(set.id);
  SameHash& entry = *by_hash_.find({.tag = set.hash});
  entry.sets.remove_if([unused = &set](const SourceSet& each) { return &each == unused; });
  if (entry.sets.empty()) by_hash_.erase(entry);
}

void SourceSets::note_change(Rank rank) {
  ++changes_;
  if (is_gone_[rank]) std::erase(gone_, rank);
  is_gone_[rank] = !peers_.is_live(rank);
  if (is_gone_[rank]) gone_.push_back(rank);
}

Obstacle SourceSets::judge(const SourceSet& set) const {
  const Sources& sources = set.sources;
  const bool few_are_gone = sources.is_any() || gone_.size() < sources.ranks().size();
  std::size_t members = sources.is_any() ? peers_.size() : sources.ranks().size();
  std::size_t left = 0;
  Rank last = 0;
  for (const Rank rank : few_are_gone ? std::span(gone_) : sources.ranks()) {
    if (peers_.find(rank) == nullptr) continue;
    const Peer& peer = *peers_.find(rank);
    if (peer.is_live() || rank == self_ || !sources.contains(rank)) continue;
    if (sources.is_any() && peer.is_out_of_view) {
      --members;
      continue;
    }
    if (peer.state != PeerState::left) return {peer.cause, rank};
    ++left;
    last = rank;
  }
  const bool some_stay = left + (sources.contains(self_) ? 1 : 0) < members;
  if (left == 0 || (some_stay && !set.needs_all)) return {};
  if (gone_.back() != self_ && sources.contains(gone_.back()) &&
      peers_.find(gone_.back())->state == PeerState::left)
    last = gone_.back();
  return {peers_.find(last)->cause, last};
}

void SourceSets::pass(SourceSet& set) {
  set.hook.unlink();
  reviewed_.push_back(set);
}

}  // namespace landfall::protocol
