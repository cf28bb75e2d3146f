#include "store/relay/swarm.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace landfall::store {
namespace {

/// Chunks that one rank sends, or takes from relays, at a time. They cover the round trip to the
/// owner that lies between the end of one transfer and the start of the next. Any more would only
/// share the link, and so delay each hop.
unsigned window_for(std::size_t chunk_bytes) { return chunk_bytes >= large_chunk_bytes ? 2 : 3; }

}  // namespace

Swarm::Swarm(Rank owner, std::size_t block_bytes, bool is_cached, std::uint32_t owners_rack)
    : owner_(owner),
      owners_rack_(owners_rack),
      is_cached_(is_cached),
      all_(all_chunks(chunk_count(block_bytes, is_cached))),
      window_(window_for(block_bytes / all_.count())) {
  // With many chunks, a share would keep a member waiting for a slow neighbour for too long.
  constexpr unsigned few_chunks = 8;
  // That is one and a half blocks. With one chunk it must be more, or the tree would be a chain.
  if (!is_cached && all_.count() <= few_chunks)
    share_ = std::max<unsigned>(all_.count() * 3 / 2, window_);
}

void Swarm::add(Rank rank, detail::Site site) {
  remove(rank);
  const auto place = std::ranges::lower_bound(
      members_, std::pair(site, rank), {},
      [](const Member& member) { return std::pair(member.site, member.rank); });
  members_.insert(place, {.site = site, .rank = rank});
  has_all_changed_ = true;
}

void Swarm::remove(Rank rank) {
  Member* const member = find(rank);
  if (member == nullptr) return;
  for (Transfer& transfer : member->incoming) write_off(transfer);
  member->feeds = false;
  recount_supply(*member);
  members_.erase(members_.begin() + (member - members_.data()));
  has_all_changed_ = true;
}

void Swarm::note_checksum(unsigned chunk) {
  checksummed_ |= only(chunk);
  has_all_changed_ = true;
}

std::optional<Rank> Swarm::end_transfer(Rank receiver, unsigned chunk, bool has_arrived) {
  Member& member = *find(receiver);
  const auto transfer = std::ranges::find(member.incoming, chunk, &Transfer::chunk);
  if (transfer == member.incoming.end()) return std::nullopt;
  const Rank feeder = transfer->feeder;
  write_off(*transfer);
  member.incoming.erase(transfer);
  if (has_arrived) member.held |= only(chunk);
  recount_supply(member);
  changed_.insert(changed_.end(), {receiver, feeder});
  if (has_arrived) return feeder;

  member.from_owner |= only(chunk);
  has_all_changed_ = true;
  if (Member* const relay = find(feeder)) {
    relay->feeds = false;
    recount_supply(*relay);
    if (is_cached_ && relay->held == all_) remove(feeder);
  }
  return feeder;
}

void Swarm::write_off_transfers() {
  has_stalled_ = true;
  for (Member& member : members_) {
    for (Transfer& transfer : member.incoming) write_off(transfer);
    recount_supply(member);
  }
  has_all_changed_ = true;
}

std::vector<Swarm::Transfer> Swarm::plan(bool owner_has_other_work) {
  std::vector<Member*> changed;
  for (Member& member : members_) {
    if (has_all_changed_ || std::ranges::count(changed_, member.rank) > 0)
      changed.push_back(&member);
  }
  changed_.clear();
  has_all_changed_ = false;
  // They take turns, so that the first does not use up the windows of all its neighbours.
  while (!changed.empty())
    std::erase_if(changed, [this](Member* member) { return !plan_one_with(*member); });

  if (members_.size() == 1 && !owner_has_other_work) stream_to(members_.front());
  const bool has_sent_enough = share_ && sent_by_owner_ >= *share_;
  const bool may_repeat = (!owner_has_other_work && !has_sent_enough) || transfers_ == 0;
  const Repeats preferred = may_repeat ? Repeats::unless_nearby : Repeats::none;
  while (owners_uploads_ < window_ && plan_one_from_owner(preferred)) ++owners_uploads_;
  const bool is_idle = transfers_ == 0 && (checksummed_ == all_ || has_stalled_);
  if (is_idle && plan_one_from_owner(Repeats::any)) ++owners_uploads_;
  return std::exchange(planned_, {});
}

std::vector<Rank> Swarm::dismiss() {
  std::vector<Rank> ranks;
  // Nobody can be asked for its share until the checksums are known.
  const auto is_whole = [this](const Member& member) { return member.held == all_; };
  if (is_cached_ || (share_ && checksummed_ != all_ && !std::ranges::all_of(members_, is_whole)))
    return ranks;
  for (const Member& member : members_) {
    if (member.uploads == 0 && member.held == all_) ranks.push_back(member.rank);
  }
  for (const Rank rank : ranks) remove(rank);
  return ranks;
}

bool Swarm::may_feed(const Member& member) const {
  if (!member.feeds || member.uploads >= window_) return false;
  return share_ ? member.sent < *share_ : is_cached_ || member.held != all_;
}

/// Begins one transfer between `member` and a neighbour, in either direction.
bool Swarm::plan_one_with(Member& member) {
  struct Choice {
    std::tuple<bool, unsigned, unsigned> cost;
    Member* feeder;
    Member* receiver;
    ChunkSet chunks;
  };
  std::optional<Choice> best;
  const auto consider = [&](Member& feeder, Member& receiver) {
    const unsigned downloads = receiver.incoming.size() - count_from_owner(receiver);
    if (!may_feed(feeder) || downloads >= window_) return;
    ChunkSet chunks = feeder.held & checksummed_ & wanted_by(receiver) & ~receiver.from_owner;
    const bool is_remote = feeder.site != receiver.site;
    // One that has fallen so far behind probably has a slow link, and would hold up the receiver.
    if (is_remote && 4 * feeder.held.count() < receiver.held.count()) return;
    if (chunks != 0 && is_remote) chunks &= ~supply_on_host_of(receiver);
    if (feeder.site.rack != receiver.site.rack) chunks &= ~supply_in(receiver.site.rack);
    if (chunks == 0) return;
    const std::tuple cost(is_remote, feeder.uploads + downloads, copies_[rarest_of(chunks)]);
    if (!best || cost < best->cost) best = {cost, &feeder, &receiver, chunks};
  };
  for (Member* const neighbour : neighbours_of(member)) {
    consider(member, *neighbour);
    consider(*neighbour, member);
  }
  if (!best) return false;
  ++best->feeder->uploads;
  ++best->feeder->sent;
  rack_supplies_.erase(best->feeder->site.rack);
  begin_transfer(best->feeder->rank, *best->receiver, best->chunks);
  return true;
}

/// With nobody to relay to there is no hop to delay, and a long path needs more chunks on their
/// way. Each arrival allows one more, so that few are tied up if others ask a moment later.
void Swarm::stream_to(Member& member) {
  constexpr std::size_t most_in_a_stream = 32;
  if (member.held == 0) return;
  const std::size_t limit = std::min(window_ + member.held.count(), most_in_a_stream);
  while (member.incoming.size() < limit && wanted_by(member) != 0) {
    begin_transfer(owner_, member, wanted_by(member));
    member.incoming.back().is_in_stream = true;
  }
}

/// The owner prefers the members that have got furthest, since those have shown that they are fast.
bool Swarm::plan_one_from_owner(Repeats allowed) {
  ChunkSet unsent = 0;
  for_each_chunk(all_, [&](unsigned chunk) { unsent[chunk] = copies_[chunk] == 0; });
  struct Choice {
    std::tuple<bool, bool, unsigned, int> cost;
    Member* receiver;
    ChunkSet chunks;
  };
  std::optional<Choice> best;
  for (Member& member : members_) {
    const ChunkSet wanted = wanted_by(member);
    ChunkSet chunks = wanted & (unsent | member.from_owner);
    const bool is_far = member.site.rack != owners_rack_;
    const bool repeats = chunks == 0;
    const unsigned own = count_from_owner(member);
    const unsigned load = repeats ? member.incoming.size() : own;
    // Slow or silent holders could fill its window for as long as the whole block takes.
    const bool has_room = load < window_ || (is_cached_ && own == 0);
    if (wanted == 0 || !has_room || (repeats && allowed == Repeats::none)) continue;
    if (repeats) chunks = wanted;
    if (repeats && allowed != Repeats::any && member.from_owner == 0) {
      chunks &= checksummed_ & ~supply_on_host_of(member);
      if (is_far) chunks &= ~supply_in(member.site.rack);
    }
    const std::tuple cost(repeats, is_far, load, -static_cast<int>(member.held.count()));
    if (chunks != 0 && (!best || cost < best->cost)) best = {cost, &member, chunks};
  }
  if (best) begin_transfer(owner_, *best->receiver, best->chunks);
  return best.has_value();
}

void Swarm::begin_transfer(Rank feeder, Member& receiver, ChunkSet choices) {
  planned_.push_back({feeder, receiver.rank, rarest_of(choices)});
  receiver.incoming.push_back(planned_.back());
  recount_supply(receiver);
  ++transfers_;
  if (feeder == owner_) ++sent_by_owner_;
}

void Swarm::write_off(Transfer& transfer) {
  if (std::exchange(transfer.is_written_off, true)) return;
  --transfers_;
  if (transfer.feeder == owner_ && !transfer.is_in_stream) --owners_uploads_;
  // The feeder may have left since, or have joined afresh.
  Member* const feeder = find(transfer.feeder);
  if (feeder != nullptr && feeder->uploads > 0) --feeder->uploads;
}

void Swarm::recount_supply(Member& member) {
  ChunkSet supply = member.held;
  for (const Transfer& transfer : member.incoming) {
    if (!transfer.is_written_off) supply |= only(transfer.chunk);
  }
  if (!member.feeds) supply = 0;
  for_each_chunk(supply & ~member.supply, [this](unsigned chunk) { ++copies_[chunk]; });
  for_each_chunk(member.supply & ~supply, [this](unsigned chunk) { --copies_[chunk]; });
  member.supply = supply;
  rack_supplies_.erase(member.site.rack);
}

Swarm::Member* Swarm::find(Rank rank) {
  const auto found = std::ranges::find(members_, rank, &Member::rank);
  return found == members_.end() ? nullptr : &*found;
}

Swarm::Neighbours Swarm::neighbours_of(const Member& member) {
  const std::size_t place = &member - members_.data();
  const std::size_t count = members_.size();
  Neighbours neighbours;
  for (std::size_t distance = 1; distance <= count / 2; distance *= 3) {
    neighbours.push_back(&members_[(place + distance) % count]);
    if (2 * distance < count) neighbours.push_back(&members_[(place + count - distance) % count]);
  }
  return neighbours;
}

unsigned Swarm::count_from_owner(const Member& member) const {
  return std::ranges::count(member.incoming, owner_, &Transfer::feeder);
}

ChunkSet Swarm::wanted_by(const Member& member) const {
  ChunkSet wanted = all_ & ~member.held;
  for (const Transfer& transfer : member.incoming) wanted &= ~only(transfer.chunk);
  return wanted;
}

/// A chunk that a neighbour on the same host can pass on need not cross the host's link again.
ChunkSet Swarm::supply_on_host_of(const Member& member) {
  ChunkSet supply = 0;
  for (const Member* const neighbour : neighbours_of(member)) {
    if (neighbour->site == member.site && !has_sent_its_share(*neighbour))
      supply |= neighbour->supply;
  }
  return supply;
}

/// It leaves out the members that have fallen too far behind to feed other hosts.
ChunkSet Swarm::supply_in(std::uint32_t rack) {
  const auto [known, is_new] = rack_supplies_.try_emplace(rack);
  if (!is_new) return known->second;
  const auto rack_of = [](const Member& member) { return member.site.rack; };
  const std::span members(std::ranges::lower_bound(members_, rack, {}, rack_of),
                          std::ranges::upper_bound(members_, rack, {}, rack_of));
  std::size_t most_held = 0;
  for (const Member& member : members) most_held = std::max(most_held, member.held.count());
  for (const Member& member : members) {
    if (4 * (member.held.count() + window_) >= most_held && !has_sent_its_share(member))
      known->second |= member.supply;
  }
  return known->second;
}

unsigned Swarm::rarest_of(ChunkSet chunks) const {
  std::optional<unsigned> rarest;
  for_each_chunk(chunks, [&](unsigned chunk) {
    if (!rarest || copies_[chunk] < copies_[*rarest]) rarest = chunk;
  });
  return rarest.value();
}

}  // namespace landfall::store
