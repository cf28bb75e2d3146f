#include "node/sum_threads.hpp"

#include <pthread.h>

#include <algorithm>
#include <exception>

#include "net/progress_thread.hpp"

namespace landfall::detail {
namespace {

/// One adds up several times as much as a link of 10 Gbit/s brings.
constexpr std::size_t most_threads = 4;

}  // namespace

SumThreads::~SumThreads() {
  stop();
  std::ranges::for_each(threads_, &os::Thread::detach);
}

SumThreads::Reservation SumThreads::reserve() {
  Reservation reservation = reservations_;
  const std::scoped_lock lock(state_->mutex);
  grow_to(std::min<std::size_t>(reservation.use_count() - 1, most_threads));
  return reservation;
}

bool SumThreads::submit(Job& job) {
  const std::shared_ptr<State> state = state_;  // The job may destroy this object.
  {
    const std::scoped_lock lock(state->mutex);
    grow_to(1);
    if (state->serving == 0) return false;
    state->jobs.push(&job);
  }
  state->has_work.notify_one();
  return true;
}

void SumThreads::grow_to(std::size_t count) try {
  while (!state_->is_stopping && threads_.size() < count) {
    threads_.reserve(most_threads);
    threads_.push_back(net::start_spare_thread([state = state_] {
      // Like a mover, it should win a core from a task.
      net::take_role(protocol::control_loop + 1, {});
      pthread_setname_np(pthread_self(), "lf-sum");
      state->serve();
    }));
    ++state_->serving;
  }
} catch (const std::exception&) {
  return;  // The threads that there are will do, or else the workers.
}

void SumThreads::stop() {
  std::unique_lock lock(state_->mutex);
  state_->is_stopping = true;
  state_->has_work.notify_all();
  // A queue that runs callbacks inside `push` gets here on one of the threads.
  if (std::ranges::any_of(threads_, &os::Thread::is_this_thread)) return;
  state_->has_ended.wait(lock, [this] { return state_->serving == 0; });
  std::ranges::for_each(threads_, &os::Thread::join);
}

void SumThreads::State::serve() {
  std::unique_lock lock(mutex);
  for (;;) {
    has_work.wait(lock, [this] { return !jobs.empty() || is_stopping; });
    Job* const job = jobs.pop();
    if (job == nullptr) break;
    lock.unlock();
    job->run();
    lock.lock();
  }
  --serving;
  has_ended.notify_all();
}

}  // namespace landfall::detail
