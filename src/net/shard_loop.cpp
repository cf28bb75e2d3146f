#include "net/shard_loop.hpp"

#include <sys/prctl.h>

#include "memory/guarded.hpp"
#include "net/memory_shortage.hpp"
#include "net/progress_thread.hpp"
#include "net/shard_loops.hpp"
#include "protocol/engine.hpp"

namespace landfall::net {

using namespace std::chrono_literals;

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
    if (pause_ != 0ns) mailbox_.pause(pause_);
    const auto events = poller_.wait(may_sleep);
    if (!sit_down()) break;
    try {
      may_sleep = take_turn(events, idle_since);
      get_up();
    } catch (const protocol::CopyWatch::Displaced& displaced) {
      group_.note_return(index_, *displaced.operation);
      may_sleep = false;
    }
  }
  group_.node_.usage.withdraw();
}

bool ShardLoop::sit_down() {
  for (;;) {
    seat_.wait(Seat::recalled);

    const bool gives_way = group_.is_node_wanted();
    Seat seat = Seat::free;
    if (!seat_.compare_exchange_strong(seat, gives_way ? Seat::recalled : Seat::in_turn)) {
      if (seat == Seat::ended) return false;
    } else if (gives_way) {
      group_.call_node();
    } else {
      return true;
    }
  }
}

void ShardLoop::get_up() {
  Seat seat = Seat::in_turn;
  if (seat_.compare_exchange_strong(seat, Seat::free)) {
    if (group_.shards_.is_node_wanted()) group_.call_node();
    return;
  }
  seat_ = Seat::recalled;
  sem_post(&has_got_up_);
}

bool ShardLoop::take_turn(std::span<const epoll_event> events, protocol::Time idle_since) {
  protocol::Engine& engine = group_.node_.engine;
  const ReadyQueue& queue = group_.node_.queue;
  const memory::GuardedTurn turn;
  memory_shortage::keep_handler();
  mailbox_.wake_up();
  const bool has_paused = std::exchange(pause_, 0ns) != 0ns;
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
  if (is_busy) return false;

  // As `ControlLoop::gather`.
  moderator_.note_backlog(queue.backlog(), now);
  const protocol::Duration pause = moderator_.pause(events.size(), queue.worker_count());
  group_.node_.crowding.note_pause(pause, /*is_taken=*/false, now);
  if (pause != 0ns && !mailbox_.is_hurried(now) &&
      (has_paused ? !events.empty() : now - idle_since <= 200us)) {
    pause_ = pause;
    return false;
  }
  if (!mailbox_.fall_asleep(!engine.could_use_a_receive())) return false;
  poller_.wake_by(engine.deadline(), now);
  return true;
}

void ShardLoop::abandon_turn() {
  this_threads_ = nullptr;
  is_abandoned_ = true;
  group_.shards_.call_node();
  get_up();
}

void ShardLoop::lend() {
  // A receive that could wait when it was posted may have to fail after the node's turn.
  const bool must_wake = group_.node_.engine.must_wake(index_) || group_.boxes_.has_any_for(index_);
  seat_ = Seat::free;
  seat_.notify_one();
  if (must_wake) mailbox_.wake();
}

void ShardLoop::begin_recall() {
  Seat seat = seat_;
  while (!seat_.compare_exchange_weak(
      seat, seat == Seat::in_turn ? Seat::in_last_turn : Seat::recalled)) {
  }
  is_awaited_ = seat == Seat::in_turn;
}

bool ShardLoop::await_recall(std::chrono::steady_clock::time_point limit) {
  if (!is_awaited_) return true;
  const std::int64_t end = limit.time_since_epoch() / 1ns;
  const timespec deadline{.tv_sec = end / std::nano::den, .tv_nsec = end % std::nano::den};
  is_awaited_ = sem_clockwait(&has_got_up_, CLOCK_MONOTONIC, &deadline) != 0;
  return !is_awaited_ && seat_ == Seat::recalled;
}

void ShardLoop::stop() {
  if (!thread_.joinable()) return;
  seat_ = Seat::ended;
  seat_.notify_one();
  mailbox_.end_pause();
  poller_.wake();
  is_abandoned_ ? thread_.detach() : thread_.join();
}

}  // namespace landfall::net
