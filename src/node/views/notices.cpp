#include "node/views/notices.hpp"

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
  return view == view_ ? notice_ : Notice();
}

void Notices::set(std::uint64_t view, Notice notice) {
  std::vector<std::weak_ptr<Listener>> due;
  {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(view_, view) != view) listeners_.clear();
    notice_ = std::move(notice);
    if (notice_) due.swap(listeners_);
  }
  for (const auto& weak : due) {
    if (const auto listener = weak.lock()) listener->tell({});
  }
}

void Notices::add(std::uint64_t view, const std::shared_ptr<Listener>& listener) {
  {
    const std::scoped_lock lock(mutex_);
    if (view != view_) return;
    if (!notice_) return listeners_.push_back(listener);
  }
  listener->tell({});
}

}  // namespace landfall::detail
