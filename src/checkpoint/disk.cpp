#include "checkpoint/disk.hpp"

#include "node/inner_posts.hpp"

namespace landfall::checkpoint {

using namespace std::chrono_literals;

Chore::~Chore() {
  if (!state_) return;
  state_->errand.abandon();
  const std::scoped_lock lock(state_->mutex);
  // The thread ends by itself, if ever its work does.
  if (!state_->outcome) error_of([this] { thread_->run_at({}, [thread = thread_] {}); });
}

bool Chore::is_stuck_for(Clock::duration time) const {
  const std::scoped_lock lock(state_->mutex);
  return !state_->outcome && Clock::now() - state_->errand.progress().at > time;
}

Chore Disk::begin(const std::string& path, Function<void(Errand&)> work) {
  waiter_.require_view();
  if (const auto last = last_.lock()) {
    const std::scoped_lock lock(last->mutex);
    if (!last->outcome) thread_.reset();
  }
  if (!thread_) thread_ = std::make_shared<store::SideThread>("lf-disk");
  Chore chore(thread_);
  last_ = chore.state_;
  chore.state_->errand.reach(path);
  thread_->run_at({}, [state = chore.state_, work = std::move(work)]() mutable {
    const Error error = error_of([&] { work(state->errand); });
    std::unique_lock lock(state->mutex);
    state->outcome = error;
    Callback done = std::move(state->when_done);
    lock.unlock();
    if (done) done({.error = error});
  });
  return chore;
}

void Disk::await(const Chore& chore, const std::atomic<bool>* is_called_off) {
  Chore::State& state = *chore.state_;
  const auto watch = [&](Callback done) {
    std::unique_lock lock(state.mutex);
    const std::optional<Error> outcome = state.outcome;
    if (!outcome) return void(state.when_done = std::move(done));
    lock.unlock();
    done({.error = *outcome});
  };

  Clock::time_point warned_of{};
  const auto warn_if_stuck = [&] {
    const auto [file, since] = state.errand.progress();
    if (is_called_off != nullptr && *is_called_off)
      fail(ErrorCode::try_again, "the work on {} was called off", file);
    const Clock::time_point now = Clock::now();
    if (now - since >= detail::warn_after_of(node_) && std::exchange(warned_of, since) != since) {
      detail::log_warning(
          node_, fmt::format("the checkpoints of all members wait for the disk of rank {}, which "
                             "has been busy with {} for {} s",
                             node_.rank(), file, (now - since) / 1s));
    }
    return now + 1s;
  };
  waiter_.await_in_view(watch, warn_if_stuck);
}

}  // namespace landfall::checkpoint
