#include "net/shard_loop.hpp"

#include <sys/prctl.h>

#include "landfall/handover.hpp"
#include "memory/guarded.hpp"
#include "net/memory_shortage.hpp"
#include "net/progress_thread.hpp"
#include "net/shard_loops.hpp"
#include "protocol/engine.hpp"

namespace landfall::net {

using namespace std::chrono_literals;

namespace {

/// From the start of a turn to that of the next, so that nothing stays unread for longer.
constexpr protocol::Duration longest_round = 1ms;
/// A shard with such turns needs much of a core, although the workers may have no backlog.
constexpr protocol::Duration long_turn = 200us;
/// From when a turn was due to its end. A thread beside a worker cannot keep that up.
constexpr protocol::Duration strained_turn = longest_round / 2;
constexpr protocol::Duration memory_of_strain = 20ms;
/// Workers have this long to come before the thread takes a turn.
constexpr protocol::Duration wait_for_a_visit = 120us;
/// The thread sleeps this long at a time while a worker's turn outlasts its round.
constexpr protocol::Duration look_at_a_long_turn = 500us;
/// A worker goes on with the next turn rather than leave for so short a pause.
constexpr protocol::Duration least_pause = wait_for_a_visit;
/// The program may need each of its workers for a step.
constexpr protocol::Duration longest_stay = 4ms;
constexpr protocol::Duration longest_neglect = 10ms;

}  // namespace

ShardLoop::ShardLoop(ShardLoops& group, protocol::ShardIndex index)
    : group_(group),
      index_(index),
      poller_(group.node_.network.poller(group.node_.engine.config().loop_of_shard(index))),
      mailbox_(poller_, &group.boxes_, index) {
  sem_init(&has_got_up_, 0, 0);
}

void ShardLoop::start() {
  if (!thread_.joinable()) thread_ = start_spare_thread([this] { run(); });
}

void ShardLoop::run() {
  take_role(protocol::control_loop, {});
  pthread_setname_np(pthread_self(), "lf-shard");
  prctl(PR_SET_TIMERSLACK, 1'000);
  group_.node_.usage.enrol(group_.node_.engine.config().loop_of_shard(index_));
  this_threads_ = this;
  const protocol::Shards::Scope scope(index_);
  for (bool may_sleep = false;;) {
    const protocol::Time idle_since = os::ElapsedClock::now();
    const auto events = poller_.wait(may_sleep);
    if (!sit_down()) break;
    Next next;
    try {
      next = take_turn(events, idle_since);
      may_sleep = !next.is_under_load && fall_asleep();
      get_up();
    } catch (const protocol::CopyWatch::Displaced& displaced) {
      group_.note_return(index_, *displaced.operation);
      may_sleep = false;
    }
    if (next.is_under_load) rest_until(next.at);
  }
  group_.node_.usage.withdraw();
}

void ShardLoop::rest_until(protocol::Time next) {
  protocol::Time now = os::ElapsedClock::now();
  if (now >= strained_until_ || !group_.offers_turns()) {
    if (next > now) mailbox_.pause(next - now);
    return;
  }
  offer(next, now);
  ShardOffers& offers = *group_.offers_;
  for (protocol::Time called_for{};; now = os::ElapsedClock::now()) {
    const protocol::Time until = offered_until_;
    if (now >= until && offers.take_back(index_)) return;
    protocol::Time wake_at = now < until ? until : now + look_at_a_long_turn;
    if (now < until && called_for != until && offers.are_visits_prompt()) {
      if (now < until - wait_for_a_visit) {
        wake_at = until - wait_for_a_visit;
      } else {
        called_for = until;
        group_.node_.queue.push(Batch(offers.make_visit()));
      }
    }
    if (!mailbox_.pause(wake_at - now)) return offers.insist(index_);
  }
}

void ShardLoop::offer(protocol::Time next, protocol::Time now) {
  ShardOffers& offers = *group_.offers_;
  const bool has_visitors = offers.has_visitors(now);
  offered_until_ = has_visitors ? std::max(next, now + wait_for_a_visit) : next;
  const protocol::Time due = next - wait_for_a_visit;
  // Workers that are idle, or that run callbacks first, have already had the other visits.
  std::unique_lock calls(calling_, std::defer_lock);
  if (has_visitors && due <= now) std::ignore = calls.try_lock();
  offers.offer(index_, due);
  if (calls) group_.node_.queue.push(Batch(offers.make_visit()));
}

void ShardLoop::serve_on_worker() {
  ShardOffers& offers = *group_.offers_;
  if (!runs_as_promptly_as(group_.node_.nice)) offers.end();
  const ProgramsArithmetic set_aside;
  const protocol::Shards::Scope scope(index_);
  this_threads_ = this;
  is_on_worker_ = true;
  const protocol::Time came_at = os::ElapsedClock::now();
  const std::size_t turns_before = turns_;
  protocol::Time now = came_at;
  Next next{.is_under_load = !offers.has_ended(), .at = now};
  try {
    // A shard that needs a whole core keeps this one for a while, and with it its cache.
    while (next.is_under_load && next.at <= now + least_pause && now < came_at + longest_stay &&
           !offers.is_wanted_back(index_) && try_to_sit_down()) {
      offered_until_ = now + longest_round;
      next = take_turn(poller_.wait(false), now);
      get_up();
      now = os::ElapsedClock::now();
    }
  } catch (const protocol::CopyWatch::Displaced& displaced) {
    group_.note_return(index_, *displaced.operation);
    next = {};
  }
  this_threads_ = nullptr;
  is_on_worker_ = false;
  if (!next.is_under_load) {
    mailbox_.end_pause();
    offers.hand_back(index_);
  } else if (now >= strained_until_) {
    offers.hand_back(index_);  // The thread takes it at the end of this round.
  } else if (turns_ == turns_before) {
    offers.offer(index_, now + least_pause);  // The node has it, and the thread's time stands.
  } else {
    offer(next.at, now);
  }
}

bool ShardLoop::sit_down() {
  do {
    seat_.wait(Seat::recalled);
    if (try_to_sit_down()) return true;
  } while (seat_ != Seat::ended);
  return false;
}

bool ShardLoop::try_to_sit_down() {
  if (seat_ != Seat::free) return false;
  const bool gives_way = group_.is_node_wanted();
  Seat seat = Seat::free;
  if (!seat_.compare_exchange_strong(seat, gives_way ? Seat::recalled : Seat::in_turn))
    return false;
  detail::take_over_at(&seat_);
  if (gives_way) group_.call_node();
  return !gives_way;
}

void ShardLoop::get_up() {
  detail::hand_over_at(&seat_);
  Seat seat = Seat::in_turn;
  if (seat_.compare_exchange_strong(seat, Seat::free)) {
    if (group_.shards_.is_node_wanted()) group_.call_node();
    return;
  }
  seat_ = Seat::recalled;
  sem_post(&has_got_up_);
}

ShardLoop::Next ShardLoop::take_turn(std::span<const epoll_event> events,
                                     protocol::Time idle_since) {
  protocol::Engine& engine = group_.node_.engine;
  const ReadyQueue& queue = group_.node_.queue;
  const memory::GuardedTurn turn;
  memory_shortage::keep_handler();
  mailbox_.wake_up();
  const bool has_paused = has_paused_;
  if (has_paused) engine.links().expect_a_group();
  engine.begin_turn();
  const protocol::Time now = engine.wall_time();
  if (has_paused) moderator_.note_backlog_after_pause(queue.backlog(), now);
  engine.host().run_posted();
  ++turns_;
  for (std::size_t i = 0; i < events.size(); ++i) {
    const epoll_event& event = events[(turns_ + i) % events.size()];
    engine.links().handle_socket(event.data.u64, is_readable(event));
  }
  const bool is_busy = engine.end_turn();
  group_.finish_turn();

  // As `ControlLoop::gather`.
  const protocol::Time ended = os::ElapsedClock::now();
  moderator_.note_backlog(queue.backlog(), now);
  const protocol::Duration pause = moderator_.pause_of_a_shard();
  group_.node_.crowding.note_pause(pause, /*is_taken=*/false, now);
  has_paused_ = pause != 0ns && !is_busy && !mailbox_.is_hurried(now) &&
                (has_paused ? !events.empty() : now - idle_since <= 200us);
  const bool was_under_load =
      std::exchange(is_under_load_, has_paused_ || is_busy || ended - now >= long_turn);
  const protocol::Time due = was_under_load ? std::min(next_at_, now) : now;
  // Tasks that wait behind callbacks often wait for each other too, so none should lose its core.
  const bool suits_workers =
      is_on_worker_ && ended - now >= long_turn && group_.offers_->are_visits_prompt();
  if (is_under_load_ && (ended - due >= strained_turn || suits_workers)) {
    strained_until_ = ended + memory_of_strain;
    group_.offers_->ask_for_visits(strained_until_);
  }
  next_at_ = has_paused_ ? std::min(ended + pause, now + longest_round) : ended;
  return {is_under_load_, next_at_};
}

bool ShardLoop::fall_asleep() {
  const protocol::Engine& engine = group_.node_.engine;
  if (!mailbox_.fall_asleep(!engine.could_use_a_receive())) return false;
  poller_.wake_by(engine.deadline(), engine.wall_time());
  return true;
}

void ShardLoop::abandon_turn() {
  this_threads_ = nullptr;
  is_abandoned_ = true;
  has_lost_its_thread_ = !is_on_worker_;
  const std::shared_ptr<ShardOffers> offers = is_on_worker_ ? group_.offers_ : nullptr;
  const protocol::ShardIndex index = index_;
  group_.shards_.call_node();
  get_up();
  if (offers) offers->hand_back(index);
}

void ShardLoop::lend() {
  // A receive that could wait when it was posted may have to fail after the node's turn.
  const bool must_wake = group_.node_.engine.must_wake(index_) || group_.boxes_.has_any_for(index_);
  detail::hand_over_at(&seat_);
  seat_ = Seat::free;
  seat_.notify_one();
  if (must_wake) mailbox_.wake();
}

void ShardLoop::begin_recall() {
  Seat seat = seat_;
  while (!seat_.compare_exchange_weak(
      seat, seat == Seat::in_turn ? Seat::in_last_turn : Seat::recalled)) {
  }
  detail::take_over_at(&seat_);
  is_awaited_ = seat == Seat::in_turn;
}

bool ShardLoop::await_recall(std::chrono::steady_clock::time_point limit) {
  if (!is_awaited_) return true;
  const std::int64_t end = limit.time_since_epoch() / 1ns;
  const timespec deadline{.tv_sec = end / std::nano::den, .tv_nsec = end % std::nano::den};
  is_awaited_ = sem_clockwait(&has_got_up_, CLOCK_MONOTONIC, &deadline) != 0;
  detail::take_over_at(&seat_);
  return !is_awaited_ && seat_ == Seat::recalled;
}

bool ShardLoop::is_neglected(protocol::Time now) {
  if (std::exchange(turns_seen_, turns_) != turns_) turn_seen_at_ = now;
  return now - turn_seen_at_ >= longest_neglect;
}

void ShardLoop::stop() {
  if (!thread_.joinable()) return;
  seat_ = Seat::ended;
  seat_.notify_one();
  mailbox_.end_pause();
  poller_.wake();
  has_lost_its_thread_ ? thread_.detach() : thread_.join();
  const std::lock_guard last_call(calling_);
}

}  // namespace landfall::net
