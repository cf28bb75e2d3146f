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
    if (part.own || !counted.insert(part.edition).second) continue;
    const Cache::Entry* const entry = cache_.find(part.edition);
    const std::uint64_t charge = Cache::charge_for(part.size);
    demand.total += charge;
    if (entry == nullptr || entry->pins == 0) demand.unpinned += charge;
    if (entry == nullptr) demand.absent += charge;
  }
  return demand;
}

void Gets::admit(Get& get, bool has_heard_owner) {
  if (is_doomed(get)) return;
  leave_line(get);
  const Demand demand = demand_of(get);
  if (demand.total > cache_.capacity()) {
    return fail(get, get.parts.front().name,
                {ErrorCode::too_large,
                 fmt::format("it needs {} bytes of cache{}, and cache_bytes is {}", demand.total,
                             get.parts.size() > 1 ? " with the blocks that go with it" : "",
                             cache_.capacity())});
  }
  if (!reserve(get, demand)) {
    line_.insert(place_of(get));
    has_line_ = true;
    get.need = needs_.insert(demand.unpinned);
    return;
  }
  for (Part& part : get.parts) {
    try {
      if (!part.own) fetch(get, part);
    } catch (const std::bad_alloc&) {
      return fail(get, part.name, {ErrorCode::no_room, "there is no memory for the block"});
    }
  }
  if (get.missing > 0) return;
  if (has_heard_owner) return succeed(get);
  reset(get);
  ask(get);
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
  for (const Edition& edition : wanted) {
    const Cache::Entry* const entry = cache_.find(edition);
    if (edition.owner == peers_.self().rank || (entry != nullptr && entry->pins > 0)) continue;
    for (const GetId id : gets_of(edition)) {
      auto& need = gets_.at(id).need;
      if (!need) continue;
      needs_.erase(std::exchange(*need, needs_.insert(0)));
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
                      .buffer = *entry->memory,
                      .memory = entry->memory,
                      .is_cached = true,
                      .priority = get.priority,
                      .done = [this, edition = part.edition](const Error& error) {
                        handle_download(edition, error);
                      }});
  }
  part.is_pinned = true;
  if (entry->is_whole) return;
  downloads_.raise_priority(part.edition, get.priority);
  ++get.missing;
}

void Gets::unpin(Get& get) {
  get.missing = 0;
  for (Part& part : get.parts) {
    if (std::exchange(part.is_pinned, false)) cache_.unpin(part.edition);
  }
}

void Gets::leave_line(Get& get) {
  if (!get.need) return;
  needs_.erase(*std::exchange(get.need, std::nullopt));
  line_.erase(place_of(get));
  has_line_ = !line_.empty();
}

void Gets::review_line_later() {
  if (line_.empty() || std::exchange(is_review_due_, true)) return;
  host_.defer([this] { review_line(); });
}

void Gets::review_line() {
  is_review_due_ = false;
  for (auto next = line_.begin();
       next != line_.end() && *needs_.begin() <= cache_.unpinned_capacity();) {
    Get& get = gets_.at((next++)->second);
    if (**get.need <= cache_.unpinned_capacity()) admit(get, /*has_heard_owner=*/false);
  }
}

}  // namespace landfall::store
