#include "net/leader_followers.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "net/progress_thread.hpp"

namespace landfall::net {
namespace {

constexpr protocol::Token events_token = 1;
/// Linux refuses to watch a socket that could wake over 500 pollers.
constexpr unsigned most_members = 256;

thread_local const LeaderFollowers::Sleeper* this_threads_sleeper = nullptr;

}  // namespace

LeaderFollowers::LeaderFollowers(Poller& events, protocol::Duration check_period, int control_nice,
                                 std::function<Outcome()> take_turn)
    : events_(events),
      check_period_(std::chrono::ceil<std::chrono::milliseconds>(check_period)),
      control_nice_(control_nice),
      take_turn_(std::move(take_turn)) {
  sem_init(&turn_, 0, 0);
  control_poller_.watch(events_.descriptor(), events_token, 0, true);
}

// The control thread.

void LeaderFollowers::await_events() {
  rest(false);
  bool is_unattended = false;
  while (!is_unattended && control_poller_.wait_for(check_period_).empty()) {
    is_unattended = events_.has_events();
  }
  resume(is_unattended);
}

void LeaderFollowers::while_pausing(absl::FunctionRef<void()> pause) {
  rest(true);
  pause();
  resume(false);
}

void LeaderFollowers::rest(bool is_pausing) {
  unlock();
  const std::lock_guard lock(mutex_);
  control_ = is_pausing ? Control::pausing : Control::asleep;
  if (leader_ == &control_poller_) promote_next();
}

void LeaderFollowers::resume(bool leader_is_stuck) {
  {
    const std::lock_guard lock(mutex_);
    control_ = Control::working;
    if (leader_is_stuck) {
      pass_over_leader();
    } else if (leader_ == &control_poller_) {
      is_armed_ = false;
    }
    promote(control_poller_);
  }
  while (sem_wait(&turn_) != 0) {
  }
}

/// It follows again as soon as it runs, since it may only have been about to.
void LeaderFollowers::pass_over_leader() {
  const auto stuck = std::ranges::find_if(
      followers_, [this](const Sleeper& worker) { return &worker.poller_ == leader_; });
  if (stuck == followers_.end()) return;
  stuck->should_follow_ = true;
  stuck->poller_.wake();
  followers_.erase(stuck);
}

void LeaderFollowers::end() {
  const std::lock_guard lock(mutex_);
  control_ = Control::ended;
}

// Workers.

// These take no lock, since the caller may be a thread that can be stopped or starved.
LeaderFollowers::Sleeper::Sleeper(LeaderFollowers& group) : group_(group) {
  absl::Cleanup withdraw = [this] { --group_.members_; };
  if (++group_.members_ > most_members) return;
  poller_.watch(group_.events_.descriptor(), events_token, 0, true);
  std::move(withdraw).Cancel();
  may_lead_ = true;
}

LeaderFollowers::Sleeper::~Sleeper() {
  if (may_lead_) --group_.members_;
}

bool LeaderFollowers::Sleeper::wake() {
  is_woken_ = true;
  if (is_asleep_.exchange(false)) {
    ++group_.unanswered_wakes_;
    poller_.wake();
  }
  return !is_in_turn_ || this_threads_sleeper == this;
}

void LeaderFollowers::Sleeper::sleep() {
  if (is_woken_.exchange(false)) return;
  const sigset_t signals = block_signals();
  const bool follows = may_lead_ && runs_as_promptly_as(group_.control_nice_);
  this_threads_sleeper = this;
  should_follow_ = follows;
  for (bool has_work = false; !is_woken_;) {
    if (should_follow_.exchange(false) && group_.follow(*this)) has_work = true;
    if (has_work) group_.lead(*this);
    is_asleep_ = true;
    has_work = !is_woken_ && !poller_.wait_for(Poller::for_ever, &signals).empty() && follows;
    if (!is_asleep_.exchange(false)) --group_.unanswered_wakes_;
  }
  is_woken_.exchange(false);  // It reads the flag, to see what the last waker did before.
  this_threads_sleeper = nullptr;
  if (follows) group_.leave(*this);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
}

bool LeaderFollowers::follow(Sleeper& worker) {
  const std::lock_guard lock(mutex_);
  // Otherwise two workers would take turns on a chain, and each would find its core cold.
  if (!followers_.empty() && leader_ == &followers_.back().poller_ && followers_.back().is_asleep_)
    promote(worker.poller_);
  followers_.push_back(worker);
  if (leader_ != &control_poller_ || control_ == Control::working) return false;
  promote(worker.poller_);
  return control_ == Control::pausing;
}

void LeaderFollowers::lead(Sleeper& worker) {
  Outcome outcome{.needs_control_thread = true};
  worker.is_in_turn_ = true;
  // Whoever has woken it counts on it to return at once.
  if (!worker.is_woken_ && sem_trywait(&turn_) == 0) {
    outcome = take_turn_();
    if (!outcome.was_displaced) unlock();
  }
  worker.is_in_turn_ = false;

  const std::lock_guard lock(mutex_);
  if (worker.is_woken_) worker.following_.unlink();
  if (leader_ != &worker.poller_) return;
  is_armed_ = false;
  if (outcome.needs_control_thread) {
    promote(control_poller_);
  } else {
    promote_next();
  }
}

void LeaderFollowers::leave(Sleeper& worker) {
  const std::lock_guard lock(mutex_);
  worker.following_.unlink();
  if (leader_ == &worker.poller_) promote_next();
}

// The lead.

/// The worker that went idle last has the warmest core.
void LeaderFollowers::promote_next() {
  promote(followers_.empty() ? control_poller_ : followers_.back().poller_);
}

void LeaderFollowers::promote(Poller& sleeper) {
  if (leader_ != &sleeper) arm(*leader_, false);
  leader_ = &sleeper;
  arm(sleeper, leader_ != &control_poller_ || control_ == Control::asleep);
}

/// Arming reports the events that wait already, so none is lost as the lead passes.
void LeaderFollowers::arm(Poller& sleeper, bool wanted) {
  if (std::exchange(is_armed_, wanted) == wanted || control_ == Control::ended) return;
  // Changing an entry takes no memory, so it cannot fail.
  sleeper.watch(events_.descriptor(), events_token, wanted ? EPOLLIN | EPOLLONESHOT : 0, false);
}

}  // namespace landfall::net
