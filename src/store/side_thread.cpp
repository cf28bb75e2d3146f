#include "store/side_thread.hpp"

#include <pthread.h>

#include <system_error>

#include "net/progress_thread.hpp"

namespace landfall::store {

SideThread::SideThread(const char* name)
    : thread_(net::start_spare_thread([state = state_, name] {
        pthread_setname_np(pthread_self(), name);
        state->serve();
      })) {}

SideThread::~SideThread() {
  {
    const std::scoped_lock lock(state_->mutex);
    state_->is_stopping = true;
  }
  state_->has_changed.notify_one();
  thread_.is_this_thread() ? thread_.detach() : thread_.join();
}

void SideThread::run_at(Clock::time_point time, Function<void()> work) {
  state_->add(time, std::move(work));
}

void SideThread::State::add(Clock::time_point time, Function<void()> work) {
  std::unique_lock lock(mutex);
  const auto added = agenda.emplace(time, std::move(work));
  if (added != agenda.begin()) return;
  lock.unlock();
  has_changed.notify_one();
}

void SideThread::run_aside(Function<void()> work) {
  try {
    if (!second_) second_ = std::make_unique<SideThread>();
  } catch (const std::system_error&) {
    return work();
  }
  // The work may destroy both objects before the call has returned.
  const std::shared_ptr<State> state = second_->state_;
  state->add(Clock::now(), std::move(work));
}

void SideThread::State::serve() {
  std::unique_lock lock(mutex);
  while (!is_stopping) {
    if (agenda.empty()) {
      has_changed.wait(lock);
    } else if (const Clock::time_point due = agenda.begin()->first; due > Clock::now()) {
      has_changed.wait_until(lock, due);
    } else {
      auto next = agenda.extract(agenda.begin());
      lock.unlock();
      std::exchange(next.mapped(), {})();
      lock.lock();
    }
  }
}

}  // namespace landfall::store
