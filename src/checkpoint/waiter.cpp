#include "checkpoint/waiter.hpp"

#include "checkpoint/failure.hpp"
#include "node/inner_posts.hpp"

namespace landfall::checkpoint {
namespace {

Error stopped() { return {ErrorCode::revoked, "a member has destroyed its checkpoints"}; }

}  // namespace

Waiter::Waiter(Function<void(std::uint64_t)> on_departure) {
  state_->on_departure = std::move(on_departure);
}

void Waiter::watch(const View& view, const Channel& channel) const {
  {
    const std::scoped_lock lock(state_->mutex);
    state_->view = view.number();
    state_->views_end = {};
  }
  auto note_end = [state = state_, number = view.number()](Completion done) {
    const std::scoped_lock lock(state->mutex);
    if (state->view != number || state->is_stopped) return;
    if (done.error.code == ErrorCode::peer_left) state->on_departure(number);
    state->views_end = std::move(done.error);
    state->has_changed.notify_all();
  };
  PostOptions options;
  options.label = "checkpoint";
  detail::receive(channel, Sources::of({view.members().begin(), view.members().end()}), 0, {},
                  std::move(note_end), options,
                  {.is_guard = true, .needs_all = true, .is_inner = true});
}

void Waiter::stop() const {
  const std::scoped_lock lock(state_->mutex);
  state_->is_stopped = true;
  state_->has_changed.notify_all();
}

void Waiter::require_view() const {
  const std::scoped_lock lock(state_->mutex);
  throw_if(state_->is_stopped ? stopped() : state_->views_end);
}

Waiter::Outcome Waiter::start(Post post) const {
  auto outcome = std::make_shared<std::optional<Error>>();
  post(detail::Waking(detail::any_sleeper(), [state = state_, outcome](Completion done) {
    const std::scoped_lock lock(state->mutex);
    *outcome = std::move(done.error);
    state->has_changed.notify_all();
  }));
  return outcome;
}

void Waiter::await(Post post) const {
  const Outcome outcome = start(post);
  std::unique_lock lock(state_->mutex);
  state_->has_changed.wait(lock, [&] { return *outcome || state_->is_stopped; });
  throw_if(*outcome ? **outcome : stopped());
}

void Waiter::await_in_view(Post post, absl::FunctionRef<Clock::time_point()> remind) const {
  require_view();
  for (const Outcome outcome = start(post);; require_view()) {
    const Clock::time_point next = remind();
    std::unique_lock lock(state_->mutex);
    state_->has_changed.wait_until(
        lock, next, [&] { return *outcome || state_->is_stopped || state_->views_end; });
    if (*outcome) return throw_if(**outcome);
  }
}

}  // namespace landfall::checkpoint
