#include "checkpoint/background.hpp"

#include "node/inner_posts.hpp"

namespace landfall::checkpoint {

Background::Status Background::Status::merge(const Status& one, const Status& other) {
  return {Standing::merge(one.standing, other.standing), one.is_busy || other.is_busy,
          one.is_early || other.is_early, one.is_refused || other.is_refused};
}

Background::Background(Channel node, SharedFolder& folder, std::chrono::milliseconds interval)
    : node_(std::move(node)), folder_(folder), interval_(interval) {}

Background::Status Background::status() {
  const std::scoped_lock lock(mutex_);
  const bool is_early = written_at_ && std::chrono::floor<std::chrono::milliseconds>(
                                           Clock::now() - *written_at_) < interval_;
  return {is_busy_ ? standing_ : folder_.standing(), is_busy_, is_early,
          outcome_.code == ErrorCode::bad_checkpoint};
}

void Background::note_restored() {
  const std::scoped_lock lock(mutex_);
  written_at_ = Clock::now();
}

void Background::start(const Group& group, const Plan& plan, KeptParts kept,
                       std::function<void()> when_written) {
  await();
  *is_called_off_ = false;
  auto work = [this, group = group.aside(Group::Lane::folder), label = plan.label,
               began = Clock::now(), share = Share{{}, plan.share.parts, plan.share.checked},
               kept = std::move(kept), when_written = std::move(when_written)]() mutable {
    const Error error = error_of([&] {
      write(group, label, std::move(share), kept);
      when_written();
      folder_.remove_previous(group);
    });
    kept.clear();
    const bool all_know =
        is_agreed(error.code) || calls_for_next_view(error.code) || error.code == ErrorCode::closed;
    if (error && !all_know) group.view().channel(Group::collectives_channel).revoke(error.message);
    if (is_agreed(error.code) && !*is_called_off_ && group.leads()) {
      detail::log_warning(node_, fmt::format("the checkpoint of step {} is in memory only: {}",
                                             label.step, error.message));
    }
    const std::scoped_lock lock(mutex_);
    outcome_ = error;
    if (!error) written_at_ = began;
    is_busy_ = false;
    has_ended_.notify_all();
  };
  const std::scoped_lock lock(mutex_);
  standing_ = folder_.standing();
  thread_.run_at({}, std::move(work));
  is_busy_ = true;
}

void Background::write(Group& group, const Label& label, Share share, const KeptParts& kept) {
  const std::vector<BlockPlace> places = places_in(kept);
  for (const auto& [part, each, block] : places)
    share.blocks.push_back({part, each->entries[block].key, each->bytes_of(block)});
  // A file gets a checksum of whatever is written, so damage must be found before it is published.
  const auto check_blocks = [&] {
    require_sound(places, ErrorCode::try_again, [&] { group.waiter().require_view(); });
  };
  folder_.write(group, label, std::move(share), check_blocks, is_called_off_);
}

Error Background::await() {
  std::unique_lock lock(mutex_);
  has_ended_.wait(lock, [this] { return !is_busy_; });
  return outcome_;
}

bool Background::await_for(Clock::duration limit) {
  std::unique_lock lock(mutex_);
  return has_ended_.wait_for(lock, limit, [this] { return !is_busy_; });
}

void Background::stop() {
  call_off();
  await();
}

}  // namespace landfall::checkpoint
