#include "protocol/base/unheard_failures.hpp"

#include "protocol/base/allocation.hpp"
#include "protocol/base/view_channels.hpp"

namespace landfall::protocol {
namespace {

void merge(UnheardFailures::Tally& all, const UnheardFailures::Tally& more) {
  all.count += more.count;
  all.receives += more.receives;
  if (!all.first || (more.count > 0 && all.count == more.count)) all.first = more.first;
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
  std::erase_if(left_excusables_, [&](const auto& entry) {
    const bool is_due = entry.second.first_drain <= drain;
    if (is_due) merge(all, entry.second.tally);
    return is_due;
  });
  if (!failure) failure = all.first;
  return all.count > 0;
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

UnheardFailures::Tally UnheardFailures::untold(bool was_open) {
  const std::lock_guard lock(mutex_);
  Tally all = untold_;
  for (const auto& [id, cause] : held_excusables_) {
    if (cause && (was_open || cause->code != ErrorCode::peer_left)) merge(all, {1, cause});
  }
  return all;
}

Untold::Untold(std::shared_ptr<UnheardFailures> among, const CauseRef& cause,
               std::uint64_t excusable_id)
    : among_(std::move(among)), excusable_id_(excusable_id), must_be_heard_(cause != nullptr) {
  if (excusable_id != 0) {
    const std::lock_guard lock(among_->mutex_);
    among_->held_excusables_.try_emplace(excusable_id);
  }
  count(cause);
}

void Untold::tell() { count(nullptr); }

Function<void()> Untold::keep(const CauseRef& cause, UnheardFailures::Kept failure) && {
  count(cause);
  return [untold = std::move(*this), failure = std::move(failure)] { untold.leave(failure); };
}

void Untold::count(const CauseRef& cause) {
  const bool counts = must_be_heard_ && cause != nullptr;
  if (!among_ || std::exchange(is_counted_, counts) == counts) return;
  const std::lock_guard lock(among_->mutex_);
  if (excusable_id_ != 0) {
    const auto held = among_->held_excusables_.find(excusable_id_);
    if (held != among_->held_excusables_.end()) held->second = cause;
  } else if (counts) {
    among_->untold_ = {among_->untold_.count + 1, cause};
  } else {
    --among_->untold_.count;
  }
}

void Untold::leave(const UnheardFailures::Kept& failure) const {
  const AllocationScope scope(true);  // A destructor calls this.
  const std::lock_guard lock(among_->mutex_);
  if (failure.view != 0 && failure.view < among_->present_view_) return;
  if (excusable_id_ == 0) {
    merge(among_->by_drain_[{UnheardFailures::next_drain, failure.view != 0}], failure.tally);
  } else if (among_->held_excusables_.contains(excusable_id_)) {
    among_->left_excusables_.emplace(excusable_id_, failure);
  }
}

void Untold::end() {
  tell();
  if (excusable_id_ == 0) return;
  const std::lock_guard lock(among_->mutex_);
  among_->held_excusables_.erase(excusable_id_);
}

bool is_more_than_an_ended_wait(ErrorCode code, ChannelId channel) {
  if (code == ErrorCode::peer_lost) return view_of(channel) == 0;
  return code == ErrorCode::too_large || code == ErrorCode::invalid_argument ||
         code == ErrorCode::no_room;
}

}  // namespace landfall::protocol
