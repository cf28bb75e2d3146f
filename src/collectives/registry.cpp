#include "collectives/registry.hpp"

#include <vector>

#include "node/inner_posts.hpp"

namespace landfall::collectives {

Registry::Turn::Turn(ChannelId channel, Tag first_tag) {
  Line own{{{channel, first_tag}, this}};
  place_ = own.extract(own.begin());
}

std::shared_ptr<Registry> Registry::of(const Channel& channel) {
  std::shared_ptr<void>& state = detail::collectives_state_of(channel);
  if (!state) state = std::make_shared<Registry>(detail::generation_of(channel));
  return std::static_pointer_cast<Registry>(state);
}

bool Registry::enter(Turn& turn, Job& resume) {
  const std::scoped_lock lock(line_mutex_);
  const bool is_free = !line_.contains(turn.place_.key());
  if (!is_free) turn.resume_ = &resume;
  turn.in_line_ = line_.insert(std::move(turn.place_));  // It goes behind its equals.
  return is_free;
}

Job* Registry::leave(Turn& turn, bool passes_it_on) {
  const std::scoped_lock lock(line_mutex_);
  const auto key = turn.in_line_->first;
  const auto next = line_.erase(turn.in_line_);
  if (!passes_it_on || next == line_.end() || next->first != key) return nullptr;
  return next->second->resume_.exchange(nullptr);
}

bool Registry::give_up(Turn& turn) {
  if (turn.resume_ == nullptr) return false;
  const std::scoped_lock lock(line_mutex_);
  if (turn.resume_.exchange(nullptr) == nullptr) return false;
  line_.erase(turn.in_line_);
  return true;
}

void Registry::watch_restarts(const Channel& channel, const void* owner, const Sources& members) {
  const std::scoped_lock lock(watch_mutex_);
  watchers_[channel.id()].insert_or_assign(owner, members);
  tell_node(channel);
}

void Registry::forget(const Channel& channel, const void* owner) {
  const std::scoped_lock lock(watch_mutex_);
  const auto entry = watchers_.find(channel.id());
  if (entry == watchers_.end() || entry->second.erase(owner) == 0) return;
  tell_node(channel);
  if (entry->second.empty()) watchers_.erase(entry);
}

void Registry::tell_node(const Channel& channel) {
  std::vector<Rank> ranks;
  for (const auto& [owner, members] : watchers_.at(channel.id())) {
    if (members.is_any()) return channel.revoke_on_restart(members);
    ranks.insert(ranks.end(), members.ranks().begin(), members.ranks().end());
  }
  channel.revoke_on_restart(Sources::of(std::move(ranks)));
}

}  // namespace landfall::collectives
