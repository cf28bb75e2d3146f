#include "protocol/base/unheard_failures.hpp"

#include "protocol/base/allocation.hpp"
#include "protocol/base/view_channels.hpp"

namespace landfall::protocol {
namespace {

void merge(UnheardFailures::Tally& all, const UnheardFailures::Tally& more) {
  all.sends += more.sends;
  if (!all.first || (more.sends > 0 && all.sends == more.sends)) all.first = more.first;
}

}  // namespace

bool UnheardFailures::report_by(std::uint64_t drain, CauseRef& failure) {
  const std::lock_guard lock(mutex_);
  Tally all;
  for (const std::uint64_t number : {drain, next_drain}) {
    for (const bool is_in_a_view : {false, true}) {
      if (const auto entry = by_drain_.extract({number, is_in_a_view})) merge(all, entry.mapped());
    }
  }
  for (const auto& [id, kept] : std::exchange(left_excusables_, {})) merge(all, kept.tally);
  if (!failure) failure = all.first;
  return all.sends > 0;
}

void UnheardFailures::excuse_views_before(std::uint64_t view) {
  const std::lock_guard lock(mutex_);
  present_view_ = view;
  std::erase_if(by_drain_, [](const auto& entry) { return entry.first.second; });
  std::erase_if(left_excusables_, [](const auto& entry) { return entry.second.view != 0; });
}

void UnheardFailures::excuse(std::uint64_t id) {
  const std::lock_guard lock(mutex_);
  held_excusables_.erase(id);
  left_excusables_.erase(id);
}

UnheardFailures::Tally UnheardFailures::take() {
  const std::lock_guard lock(mutex_);
  Tally all;
  for (const auto& [drain, tally] : std::exchange(by_drain_, {})) merge(all, tally);
  for (const auto& [id, kept] : std::exchange(left_excusables_, {})) merge(all, kept.tally);
  return all;
}

void UnheardFailures::leave(const Kept& failure) {
  const AllocationScope scope(true);  // A destructor calls this.
  const std::lock_guard lock(mutex_);
  if (failure.view != 0 && failure.view < present_view_) return;
  if (failure.excusable_id == 0) {
    merge(by_drain_[{next_drain, failure.view != 0}], failure.tally);
  } else if (held_excusables_.contains(failure.excusable_id)) {
    left_excusables_.emplace(failure.excusable_id, failure);
  }
}

Function<void()> keep_failure(std::shared_ptr<UnheardFailures> among,
                              UnheardFailures::Kept failure) {
  const std::uint64_t id = failure.excusable_id;
  if (id != 0) {
    const std::lock_guard lock(among->mutex_);
    among->held_excusables_.insert(id);
  }
  Untold untold =
      failure.tally.sends > 0 && id == 0 ? Untold(among, failure.tally.first) : Untold();
  UnheardFailures* const all = among.get();
  auto let_go = [among = std::move(among), id](UnheardFailures*) {
    const std::lock_guard lock(among->mutex_);
    among->held_excusables_.erase(id);
  };
  return [held = std::unique_ptr<UnheardFailures, decltype(let_go)>(all, std::move(let_go)),
          untold = std::move(untold), failure = std::move(failure)] { held->leave(failure); };
}

bool is_more_than_an_ended_wait(ErrorCode code, ChannelId channel) {
  if (code == ErrorCode::peer_lost) return view_of(channel) == 0;
  return code == ErrorCode::too_large || code == ErrorCode::invalid_argument ||
         code == ErrorCode::no_room;
}

}  // namespace landfall::protocol
