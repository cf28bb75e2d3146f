// The middle stage of a get: waiting in line for room in the cache, and taking it.
//
// The line is ordered by priority and age, but a get that fits passes those that do not. Otherwise
// a program that holds a pin while it waits for a small get could be stuck behind a large one.

#include <fmt/format.h>

#include "store/gets.hpp"

namespace landfall::store {

Gets::Demand Gets::demand_of(const Get& get) {
  Demand demand;
  std::set<Edition> counted;
  for (const Part& part : get.parts) {
    if (is_own(part) || !counted.insert(part.edition).second) continue;
    const Cache::Entry* const entry = cache_.find(part.edition);
    const std::uint64_t charge = Cache::charge_for(part.size);
    demand.total += charge;
    if (entry == nullptr || entry->pins == 0) demand.unpinned += charge;
    if (entry == nullptr) demand.absent += charge;
  }
  return demand;
}

void Gets::admit(Get& get, bool has_heard_owner) {
  leave_line(get);
  if (is_doomed(get)) return;
  const Demand demand = demand_of(get);
  if (demand.total > cache_.capacity()) {
    return fail(get, get.parts.front().name,
                {ErrorCode::too_large,
                 fmt::format("it needs {} bytes of cache{}, and cache_bytes is {}", demand.total,
                             get.parts.size() > 1 ? " with the blocks that go with it" : "",
                             cache_.capacity())});
  }
  if (!reserve(get, demand)) return enter_line(get, demand.unpinned);
  if (!pin_own_blocks(get)) {
    reset(get);
    return ask(get);
  }
  for (Part& part : get.parts) {
    try {
      if (!is_own(part)) fetch(get, part);
    } catch (const std::bad_alloc&) {
      return fail(get, part.name, {ErrorCode::no_room, "there is no memory for the block"});
    }
  }
  if (get.missing > 0) return;
  if (has_heard_owner) return succeed(get);
  reset(get);
  ask(get);
}

/// False if one has been withdrawn since its grant. A get that still waits must not hold it back.
bool Gets::pin_own_blocks(Get& get) {
  for (Part& part : get.parts) {
    if (!is_own(part)) continue;
    part.own = uploads_.find(part.edition.version);
    if (!part.own) return false;
  }
  return true;
}

/// Makes room for the blocks that the cache lacks. If it can, the caller pins them all.
bool Gets::reserve(Get& get, const Demand& demand) {
  if (demand.unpinned > cache_.unpinned_capacity()) return false;
  std::vector<Edition> wanted;
  for (const Part& part : get.parts) wanted.push_back(part.edition);
  std::ranges::sort(wanted);
  // An evicted block takes room until the chunks that it is feeding to others have gone.
  if (!cache_.make_room(demand.absent, wanted)) return false;

  // Those in line that share a block which is pinned from now on need less than they did.
  std::map<Edition, std::uint64_t> sizes;
  if (!line_.empty()) {
    for (const Part& part : get.parts) sizes.emplace(part.edition, part.size);
  }
  for (const auto& [edition, size] : sizes) {
    const Cache::Entry* const entry = cache_.find(edition);
    if (edition.owner == peers_.self().rank || (entry != nullptr && entry->pins > 0)) continue;
    for (const Sharer& each : gets_of(edition)) {
      Get& sharer = *each.get;
      ++sharers_visited_;
      if (sharer.need.value_or(0) == 0) continue;
      by_need_.erase({*sharer.need, place_of(sharer)});
      *sharer.need -= std::min(*sharer.need, Cache::charge_for(size));
      by_need_.emplace(*sharer.need, place_of(sharer));
      review_line_later();
    }
  }
  return true;
}

void Gets::fetch(Get& get, Part& part) {
  Cache::Entry* entry = cache_.find(part.edition);
  if (entry != nullptr) {
    cache_.pin(*entry);
  } else {
    entry = &cache_.add(part.edition, part.size);
    downloads_.start({.edition = part.edition,
                      .buffer = entry->block,
                      .memory = entry->shared_from_this(),
                      .is_cached = true,
                      .priority = get.priority,
                      .done = [this, edition = part.edition](const Error& error) {
                        handle_download(edition, error);
                      }});
  }
  part.pinned = entry;
  if (entry->is_whole) return;
  downloads_.raise_priority(part.edition, get.priority);
  ++get.missing;
}

void Gets::unpin(Get& get) {
  get.missing = 0;
  for (Part& part : get.parts) {
    if (part.pinned != nullptr) cache_.unpin(*std::exchange(part.pinned, nullptr));
  }
}

void Gets::enter_line(Get& get, std::uint64_t need) {
  get.need = need;
  line_.insert(place_of(get));
  by_need_.emplace(need, place_of(get));
  has_line_ = true;
}

void Gets::leave_line(Get& get) {
  if (!get.need) return;
  by_need_.erase({*std::exchange(get.need, std::nullopt), place_of(get)});
  line_.erase(place_of(get));
  has_line_ = !line_.empty();
}

void Gets::review_line_later() {
  if (line_.empty() || std::exchange(is_review_due_, true)) return;
  host_.defer([this] { review_line(); });
}

/// The first near the head of the line, or else the one that needs least. To look further for the
/// first would walk the whole line for each block that is let go.
Gets::Get* Gets::next_that_may_fit() {
  constexpr std::size_t most_passed = 64;
  const std::uint64_t room = cache_.unpinned_capacity();
  if (line_.empty() || by_need_.begin()->first > room) return nullptr;
  auto next = line_.begin();
  for (std::size_t passed = 0; passed < most_passed; ++passed, ++next) {
    if (Get& get = gets_.at(next->second); *get.need <= room) return &get;
  }
  return &gets_.at(by_need_.begin()->second.second);
}

void Gets::review_line() {
  // Failing goes first. To admit a part takes far longer than to visit one.
  constexpr std::size_t visits_per_part = 16;
  const std::uint64_t end = sharers_visited_ + most_parts_in_a_step;
  for (std::size_t parts = 0; !is_failing_ && sharers_visited_ + parts * visits_per_part < end;) {
    Get* const get = next_that_may_fit();
    is_review_due_ = get != nullptr;
    if (!is_review_due_) return;
    parts += get->parts.size();
    const GetId id = get->id;
    admit(*get, /*has_heard_owner=*/false);
    // Its room is still taken by evicted blocks, and the end of each brings another review.
    const auto waiting = gets_.find(id);
    if (waiting != gets_.end() && waiting->second.need &&
        *waiting->second.need <= cache_.unpinned_capacity()) {
      is_review_due_ = false;
      return;
    }
  }
  host_.after({}, [this] { review_line(); });
}

}  // namespace landfall::store
