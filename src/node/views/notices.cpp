#include "node/views/notices.hpp"

#include <algorithm>

#include "node/exit_turn.hpp"
#include "node/inner_posts.hpp"

namespace landfall::detail {

void Notices::Listener::tell(Error error) {
  if (is_told_.exchange(true)) return;
  const std::thread::id sleeper = callback_.sleeper();
  auto call = [callback = std::move(callback_), error = std::move(error)]() mutable {
    with_one_exit([&] { callback({.error = std::move(error), .ready_at = Clock::now()}); });
  };
  push(channel_, *Job::from(Waking(sleeper, std::move(call))));
}

Notice Notices::of(std::uint64_t view) const {
  const std::scoped_lock lock(mutex_);
  return view == view_ ? shown_ : Notice();
}

Notice Notices::unheld(std::uint64_t view) const {
  const std::scoped_lock lock(mutex_);
  return view == view_ ? notice_ : Notice();
}

void Notices::set(std::uint64_t view, Notice notice, bool may_job_end) {
  may_job_end_ = may_job_end;
  std::unique_lock lock(mutex_);
  if (std::exchange(view_, view) != view) {
    shown_ = {};
    listeners_.clear();
    prepare_ = {};
    released_ = {};
    held_since_.reset();
  }
  notice_ = std::move(notice);
  update(std::move(lock));
}

void Notices::add(std::uint64_t view, const std::shared_ptr<Listener>& listener) {
  std::unique_lock lock(mutex_);
  if (view != view_) return;
  listeners_.push_back(listener);
  update(std::move(lock));
}

void Notices::hold(std::uint64_t view, Function<void()> prepare) {
  std::unique_lock lock(mutex_);
  if (view != view_) return;
  prepare_ = std::move(prepare);
  update(std::move(lock));
}

void Notices::release(std::uint64_t view, std::span<const Rank> leaving) {
  std::unique_lock lock(mutex_);
  if (view != view_) return;
  released_ |= wire::RankSet(leaving);
  held_since_.reset();
  update(std::move(lock));
}

void Notices::look() { update(std::unique_lock(mutex_)); }

void Notices::update(std::unique_lock<std::mutex> lock) {
  const auto now = std::chrono::system_clock::now();
  const auto is_released = [this](Rank rank) { return released_.contains(rank); };
  bool is_held = prepare_ && !std::ranges::all_of(notice_.leaving, is_released);
  if (is_held && !held_since_) {
    held_since_ = now;
    try {
      prepare_();
    } catch (const std::exception&) {
      prepare_ = {};  // For lack of a thread. The others' patience ends by itself.
      is_held = false;
    }
  }
  is_held = is_held && now - held_since_.value() < (notice_.deadline - now) / 2;
  if (!is_held) shown_ = notice_;
  if (!shown_) return;
  const auto due = std::exchange(listeners_, {});
  lock.unlock();
  for (const auto& weak : due) {
    if (const auto listener = weak.lock()) listener->tell({});
  }
}

}  // namespace landfall::detail
