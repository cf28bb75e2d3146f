#include "checkpoint/advance.hpp"

#include "checkpoint/failure.hpp"
#include "checkpoint/spreading.hpp"

namespace landfall::checkpoint {

void Advance::offer(const Group& group, const Label& last, std::int64_t gain) {
  {
    const std::scoped_lock lock(mutex_);
    offer_ = {last, gain};
  }
  if (group_) return;
  group_ = group.aside(Group::Lane::advance);
  node_.core().views.notices.hold(group.view().number(), [this] { begin_round(); });
}

void Advance::stop() {
  if (!group_) return;
  node_.core().views.notices.hold(group_->view().number(), {});
  if (round_.valid()) round_.wait();
  group_.reset();
}

/// All members take part in each round, since all learn in the last one whom that has served.
void Advance::begin_round() {
  if (!thread_) thread_.emplace("lf-advance");
  std::packaged_task<void()> round([this] {
    Group& group = group_.value();
    const Error error = error_of([&] { play_round(group); });
    // Other members may be waiting for this one.
    if (error && error.code != ErrorCode::closed && error.code != ErrorCode::peer_left)
      group.view().channel(Group::collectives_channel).revoke(error.message);
  });
  round_ = round.get_future();
  thread_->run_at({}, std::move(round));
}

void Advance::play_round(Group& group) {
  detail::Notices& notices = node_.core().views.notices;
  const std::uint64_t view = group.view().number();
  const std::vector<Rank> leaving = group.unite(notices.unheld(view).leaving);
  std::unique_lock lock(mutex_);
  const Offer own = offer_;
  lock.unlock();
  // Members may be on either side of a save.
  const auto merge = [](const Offer& one, const Offer& other) {
    return Offer{one.last == other.last ? one.last : Label{}, one.gain + other.gain};
  };
  const Offer all = group.reduce(std::vector{own}, merge).front();
  if (all.last.sequence > 0 && all.gain > 0) {
    const Error error = error_of([&] {
      spread(group, *copies_, {.label = all.last, .last = all.last, .leaving = leaving});
    });
    if (!is_agreed(error.code)) throw_if(error);
  }
  notices.release(view, leaving);
}

}  // namespace landfall::checkpoint
