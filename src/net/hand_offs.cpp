#include "net/hand_offs.hpp"

#include <algorithm>
#include <system_error>

#include "landfall/handover.hpp"
#include "net/progress_thread.hpp"
#include "os/cpu_time.hpp"
#include "os/elapsed_clock.hpp"

namespace landfall::net {
namespace {

using namespace std::chrono_literals;

constexpr protocol::Token events_token = 1;
/// With the turn itself, a message is read within a millisecond.
constexpr protocol::Duration longest_wait = 800us;
/// A few of a solver's steps.
constexpr protocol::Duration weighing_time = 10ms;

}  // namespace

/// A process that uses less than one core has no threads that could get in each other's way.
bool HandOffs::are_wanted(protocol::Time now) {
  if (!are_possible_ || now < none_until_.load() || is_queued_) return false;
  return cores_in_use(now) > 1;
}

double HandOffs::cores_in_use(protocol::Time now) {
  if (now - weighed_at_ >= weighing_time) {
    const protocol::Duration cpu_time = os::cpu_time_of_process();
    const std::chrono::duration<double> used = cpu_time - std::exchange(cpu_time_, cpu_time);
    cores_in_use_ = used / (now - std::exchange(weighed_at_, now));
  }
  return cores_in_use_;
}

bool HandOffs::prepare() {
  try {
    own_.emplace().watch(events_.descriptor(), events_token, 0, true);
  } catch (const std::system_error&) {
    own_.reset();  // The process is short of descriptors, and sockets need them more.
    are_possible_ = false;
  }
  return are_possible_;
}

bool HandOffs::offer(ReadyQueue& queue, protocol::Time now, protocol::Time deadline) {
  if (!own_ && !prepare()) return false;
  detail::hand_over_at(this);
  turn_ = Turn::offered;
  push_job(queue);
  return await_engine(std::min(deadline, now + longest_wait));
}

bool HandOffs::rest() {
  if (!own_ && !prepare()) return false;
  free_engine();
  return await_engine(protocol::never);
}

void HandOffs::call_a_worker(ReadyQueue& queue) {
  if (turn_ != Turn::free) return;
  const std::unique_lock lock(calling_, std::try_to_lock);
  if (lock && turn_ == Turn::free && queue.push_takes_no_lock())
    abort_on_exception([&] { push_job(queue); });
}

/// A post may outlast its node, and the queue may be destroyed as soon as that has closed.
void HandOffs::end() {
  const std::lock_guard lock(calling_);
  own_.reset();
}

void HandOffs::push_job(ReadyQueue& queue) {
  if (!is_queued_.exchange(true))
    queue.push(Batch(Job::from([self = shared_from_this()] { self->run_job(); })));
}

bool HandOffs::await_engine(protocol::Time deadline) {
  for (;;) {
    const protocol::Time now = os::ElapsedClock::now();
    Turn turn = Turn::offered;
    if (now >= deadline && turn_.compare_exchange_strong(turn, Turn::kept)) return false;
    if (now < deadline && turn_ == Turn::offered) own_->wake_by(deadline, now);
    if (own_->wait(true).empty()) continue;
    // While the turn is offered or taken, whoever frees the engine will ask for a new report.
    do {
      turn_.wait(Turn::freeing);
      turn = Turn::free;
    } while (!turn_.compare_exchange_strong(turn, Turn::kept) && turn == Turn::freeing);
    if (turn != Turn::free) continue;
    detail::take_over_at(this);
    return true;
  }
}

void HandOffs::run_job() {
  is_queued_ = false;
  Turn turn = turn_;
  do {
    if (turn != Turn::offered && turn != Turn::free) return;
  } while (!turn_.compare_exchange_weak(turn, Turn::taken));
  detail::take_over_at(this);
  // A signal handler must not stop a thread that has the engine.
  const sigset_t signals = block_signals();
  abort_on_exception([this] {
    const Result result = take_turn_();
    if (result == Result::displaced) return;
    if (result == Result::unsuitable) are_possible_ = false;
    give_back();
  });
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
}

bool HandOffs::give_back() {
  if (turn_ != Turn::taken) return false;
  free_engine();
  return true;
}

/// The control thread sleeps on until the next event, or wakes for one that waits already.
void HandOffs::free_engine() {
  turn_ = Turn::freeing;
  own_->watch(events_.descriptor(), events_token, EPOLLIN | EPOLLONESHOT, false);
  detail::hand_over_at(this);
  turn_ = Turn::free;
  turn_.notify_one();
}

}  // namespace landfall::net
