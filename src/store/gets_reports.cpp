// What the gets tell people: warnings, status reports and samples.

#include <fmt/format.h>

#include "protocol/base/other_waits.hpp"
#include "store/gets.hpp"

namespace landfall::store {

using std::chrono::milliseconds;

/// For its grant or for its bytes.
bool Gets::awaits(const Get& get, const Part& part) const {
  if (get.ungranted > 0) return asks_.contains(ask_of(part));
  return part.pinned != nullptr && !part.pinned->is_whole;
}

/// If it waits only for room, that is its first.
const Gets::Part& Gets::awaited_part(const Get& get) const {
  const auto part = std::ranges::find_if(get.parts, [&](auto& each) { return awaits(get, each); });
  return part != get.parts.end() ? *part : get.parts.front();
}

void Gets::warn_later() {
  if (std::exchange(is_warning_due_, true)) return;
  host_.after(host_.warn_after(), [this] { warn_of_old_gets(); });
}

/// Gets are often posted far ahead, so it explains only one in each period.
void Gets::warn_of_old_gets() {
  is_warning_due_ = false;
  const Clock::time_point from = std::exchange(warned_until_, host_.now() - host_.warn_after());
  bool has_warned = false;
  for (const auto& [id, get] : gets_) {
    if (get.posted_at >= warned_until_) return warn_later();
    if (get.posted_at < from || get.missing > 0 || std::exchange(has_warned, true)) continue;
    const BlockName name = awaited_part(get).name;
    host_.warn(fmt::format(
        "get of key {} from rank {} has waited for {:.1f} s, as one of {} pending: {}", name.key,
        name.owner, std::chrono::duration<double>(host_.now() - get.posted_at).count(),
        gets_.size(),
        get.need ? "too much of the cache is pinned; let go of blocks, or raise cache_bytes"
                 : "its owner has not published that key, or has withdrawn it"));
  }
}

std::vector<PendingOperation> Gets::oldest(std::size_t most) const {
  std::vector<PendingOperation> listed;
  for (const auto& [id, get] : gets_) {
    if (listed.size() == most) break;
    const Part& part = awaited_part(get);
    const char* const stage = get.need ? "waiting for room in the cache" : "moving its bytes";
    listed.push_back({.peers = {part.name.owner},
                      .tag = part.name.key,
                      .size = part.size,
                      .stage = get.ungranted > 0 ? "waiting for the owner to publish it" : stage,
                      .age = duration_cast<milliseconds>(host_.now() - get.posted_at),
                      .is_get = true});
  }
  return listed;
}

void Gets::add_awaited(std::set<Rank>& ranks, std::size_t most) const {
  const Clock::time_point now = host_.now();
  for (auto newest = gets_.rbegin(); newest != gets_.rend(); ++newest) {
    const Get& get = newest->second;
    if (protocol::is_left_standing(now - get.posted_at, started_ - get.order, gets_.size())) return;
    for (const Part& part : get.parts) {
      if (most-- == 0) return;
      if (awaits(get, part)) ranks.insert(part.name.owner);
    }
  }
}

std::optional<milliseconds> Gets::quiet_for() const {
  if (!last_completed_at_) return std::nullopt;
  return duration_cast<milliseconds>(host_.now() - *last_completed_at_);
}

void Gets::add_to(StoreSnapshot& snapshot) const {
  snapshot.pending_gets = gets_.size();
  snapshot.gets_without_room = line_.size();
  cache_.add_to(snapshot);
}

}  // namespace landfall::store
