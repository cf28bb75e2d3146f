#include "net/control_loop.hpp"

#include <sys/prctl.h>
#include <sys/resource.h>

#include <absl/cleanup/cleanup.h>

#include <ctime>
#include <limits>

#include "memory/guarded.hpp"
#include "net/hand_out.hpp"
#include "net/progress_thread.hpp"
#include "net/stepping_aside.hpp"

namespace landfall::net {

using protocol::Engine;
using protocol::Operation;
using namespace std::chrono_literals;

thread_local const ControlLoop* ControlLoop::this_threads_loop_ = nullptr;

namespace {

constexpr std::size_t most_notices_in_a_turn = 1024;
/// A long frame takes a few reads. An idle worker stops there, since it gets the first callback.
constexpr int most_turns_of_an_idle_worker = 3;
/// Enough for a step's burst of messages. The control thread would take the rest on a worker's
/// core, and might lose that for a whole task.
constexpr int most_turns_of_a_job = 12;
/// A send of this priority waits for no group.
constexpr std::int32_t top_priority = std::numeric_limits<std::int32_t>::max();

class WorkerWait final : public IdleWait {
 public:
  explicit WorkerWait(std::shared_ptr<LeaderFollowers> group) : group_(std::move(group)) {}

  void sleep() noexcept override {
    abort_on_exception([this] { sleeper_.sleep(); });
  }
  bool wake() noexcept override { return sleeper_.wake(); }

 private:
  std::shared_ptr<LeaderFollowers> group_;
  LeaderFollowers::Sleeper sleeper_{*group_};
};

}  // namespace

template <typename Work>
Job* ControlLoop::job_for(Work work) {
  return Job::from(
      [this, work = std::move(work)]() mutable { abort_on_exception([&] { work(engine_); }); });
}

template <typename Work>
void ControlLoop::post_notice(Work work) {
  if (!mailbox_.post_notice(job_for(std::move(work)))) run_after_end();
}

void ControlLoop::add_movers_notice(Movers::EngineNotice notice, Rank peer) {
  Job* const job = job_for([this, notice = std::move(notice)](Engine& engine) mutable {
    hand_offs_->note_tile(engine.wall_time());
    notice(engine);
  });
  if (peer == protocol::no_peer || !shard_loops_.add_notice(job, peer)) mailbox_.add_notice(job);
}

void ControlLoop::wake() {
  if (!mailbox_.wake()) run_after_end();
}

ControlLoop::ControlLoop(Setup setup, ReadyQueue& queue)
    : queue_(queue),
      status_report_(std::move(setup.status_report)),
      shared_(setup.roster.size()),
      network_(std::move(setup.listeners), setup.config.movers, std::move(setup.congestion_control),
               std::move(setup.detours), setup.config.shards),
      engine_(setup.config, *this, shared_, setup.roster),
      crowding_(poller_, !do_movers_take_turns(setup.cores, setup.config.movers)),
      usage_(setup.config.movers, setup.config.shards, crowding_,
             [this](std::string text) {
               post_notice([text = std::move(text)](Engine& engine) {
                 engine.log(LogLevel::warning, text);
               });
             }),
      movers_(setup.config, network_, setup.cores, usage_, crowding_,
              {.tell = std::bind_front(&ControlLoop::add_movers_notice, this),
               .wake =
                   [this] {
                     shard_loops_.wake_for_notices();
                     if (mailbox_.has_notices()) wake();
                   }},
              setup.is_host_packed),
      copiers_(movers_.threads(), setup.cores,
               [this](Operation& copied) {
                 post_notice([&copied](Engine& engine) { engine.handle_copied(copied); });
               }),
      watchdog_(setup.config, shared_, setup.cores, [this](Operation& held) { stand_in(held); }),
      health_(setup.config, network_, shared_, setup.roster, watchdog_,
              [this](HealthLoop::EngineNotice notice) { post_notice(std::move(notice)); }),
      shard_loops_({engine_, queue_, network_, movers_, usage_, crowding_, watchdog_, mailbox_,
                    getpriority(PRIO_PROCESS, 0), [this] { wake(); },
                    [this](Function<void(Engine&)> notice) { post_notice(std::move(notice)); }},
                   slice_boxes_),
      nice_(getpriority(PRIO_PROCESS, 0)),
      is_pinned_(!setup.cores.empty()) {
  memory_shortage::prepare();
  network_.set_urgent_dscp(setup.urgent_dscp);
  health_.start(setup.cores);
}

void ControlLoop::run() {
  crowding_.enrol_control_thread();
  usage_.enrol(protocol::control_loop);
  while (!engine_.is_finished()) {
    try {
      serve();
    } catch (const protocol::CopyWatch::Displaced& displaced) {
      relieve_stand_in(*displaced.operation);
    }
  }

  if (shared_turns_ != nullptr) shared_turns_->end();
  hand_offs_->end();
  stop_urgent_readers();
  shard_loops_.stop();
  health_.stop();
  network_.stop_listening();
  watchdog_.join();
  copiers_.stop();
  movers_.stop();
  ended_ = true;
  mailbox_.end();
  run_after_end();
}

void ControlLoop::close_in_last_turn() {
  // It would confirm receives whose callbacks are not queued, and a queue cannot be entered twice.
  const bool may_close = !ended_ && engine_.ledger().abandon_delivery(*this) &&
                         !engine_.inbox().deliveries().has_receives_to_settle();
  engine_.ledger().stop_reporting();
  if (!may_close) return;
  engine_.links().abandon_turn();
  engine_.sessions().begin_exit(/*closes=*/true);
  for (bool is_busy = true; !engine_.sessions().finish_closing();)
    is_busy = take_turn(poller_.wait_for(is_busy ? 0ms : 1ms));
  health_.stop();
}

void ControlLoop::abandon_shard() {
  // It would confirm receives whose callbacks are not queued.
  if (engine_.ledger().abandon_delivery(*this)) ShardLoop::of_this_thread()->abandon_turn();
}

void ControlLoop::stand_in(Operation& held) {
  engine_.take_over(held);
  if (!std::exchange(is_on_worker_, false)) return serve();
  // The control thread is free to go on. The job wakes a worker for those that the held one pushed.
  engine_.ledger().add_job([] {});
  poller_.wake();
  if (!hand_offs_->give_back()) shared_turns_->unlock();
  worker_has_returned_.wait(false);
  worker_has_returned_ = false;
}

/// The engine cannot finish before this, since `held` is still open.
void ControlLoop::relieve_stand_in(Operation& held) {
  post_notice([this, &held](Engine& engine) {
    engine.handle_copied(held);
    is_relieved_ = true;
  });
  shared_.copy_watch.await_hand_back();
  is_relieved_ = false;
}

void ControlLoop::serve() {
  this_threads_loop_ = this;
  prctl(PR_SET_TIMERSLACK, 1'000);  // The default of 50 us is longer than a short pause.
  for (bool busy = true; should_serve();) {
    const protocol::Time idle_since = os::ElapsedClock::now();
    const bool is_idle = !busy && fall_asleep();
    if (is_idle && shared_turns_ != nullptr) {
      shared_turns_->await_events();
      if (!should_serve()) return;
    }
    const bool has_rested =
        is_idle && queue_.push_takes_no_lock() && may_hand_off() && hand_offs_->rest();
    if (has_rested && !should_serve()) return;
    auto events = poller_.wait(is_idle && shared_turns_ == nullptr && !has_rested);
    for (bool was_taken = is_idle; was_taken && should_hand_off(events);) {
      was_taken = hand_offs_->offer(queue_, os::ElapsedClock::now(), engine_.deadline());
      if (!should_serve()) return;
      events = poller_.wait(false);
    }
    crowding_.begin_turn();
    has_just_woken_ = is_idle && !events.empty();
    busy = take_turn(events);
    has_just_woken_ = false;
    crowding_.end_turn();
    if (!busy && !engine_.shards().is_split())
      gather(engine_.wall_time() - idle_since, events.size());
  }
}

bool ControlLoop::should_hand_off(std::span<const epoll_event> events) {
  return !events.empty() && mailbox_.is_asleep() && may_hand_off();
}

/// A progress thread with a core of its own is in nobody's way, and nor is one on the idle core of
/// a chain. There the offer and the engine's return would only come between a record and its task.
bool ControlLoop::may_hand_off() {
  const protocol::Time now = engine_.wall_time();
  return shared_turns_ == nullptr && !engine_.shards().is_split() && !is_pinned_ && !is_grouping_ &&
         shared_.copy_watch.is_calm() && queue_.worker_count() > 1 && !crowding_.is_crowded(now) &&
         !crowding_.chain().core(now) && hand_offs_->are_wanted(os::ElapsedClock::now());
}

HandOffs::Result ControlLoop::take_handed_turn() {
  using enum HandOffs::Result;
  const bool is_suitable = runs_as_promptly_as(nice_);
  const LeaderFollowers::Outcome outcome =
      is_suitable ? take_turn_on_worker(most_turns_of_a_job)
                  : LeaderFollowers::Outcome{.needs_control_thread = true};
  if (outcome.was_displaced) return displaced;
  if (outcome.needs_control_thread) {
    mailbox_.wake_up();
    poller_.wake();
  }
  return is_suitable ? done : unsuitable;
}

bool ControlLoop::take_turn(std::span<const epoll_event> events) {
  const memory::GuardedTurn turn;
  memory_shortage::keep_handler();
  mailbox_.wake_up();
  shard_loops_.recall();
  engine_.begin_turn();
  answer_memory_shortage();
  if (!events.empty() || !mailbox_.has_only_posts_of_shards() ||
      !engine_.may_leave_posts_to_shards())
    run_posted();
  mailbox_.run_notices(most_notices_in_a_turn);
  // The first socket may use up the turn, and epoll reports the busy ones in the same order.
  ++turns_;
  for (std::size_t i = 0; i < events.size(); ++i) {
    const epoll_event& event = events[(turns_ + i) % events.size()];
    if (event.data.u64 == Network::listener_token) {
      engine_.handle_listener();
    } else {
      engine_.handle_socket(event.data.u64, is_readable(event));
    }
  }
  shard_loops_.cover_for_late_shards();
  cover_for_late_workers();
  const bool busy = engine_.end_turn();
  // A stream keeps a core busy whoever serves it, and each move to another costs it its cache.
  if (engine_.links().has_served_a_stream())
    hand_offs_->note_work_without_workers(engine_.wall_time());
  next_look_ = movers_.watch_closely(!shared_.copy_watch.is_calm(), engine_.wall_time());
  if (const bool is_slow = next_look_ != protocol::never; is_slow != has_slow_fault_)
    has_slow_fault_ = is_slow;
  movers_.dispatch();
  usage_.update(engine_.wall_time(), ThreadUsage::control_interval);
  return shard_loops_.lend(busy);
}

void ControlLoop::answer_memory_shortage() {
  if (const std::uint32_t count = memory_shortage::count(); count != shortages_answered_) {
    shortages_answered_ = count;
    engine_.messaging().handle_memory_shortage();
    // The errors need the reserve's room until they are delivered.
    next_reserve_at_ = engine_.wall_time() + 10s;
  } else if (engine_.wall_time() >= next_reserve_at_) {
    next_reserve_at_ = memory_shortage::prepare() ? protocol::never : engine_.wall_time() + 1s;
  }
  engine_.inbox().budget().set_closed(next_reserve_at_ != protocol::never);
}

/// A queue counts on the worker that it has woken. An empty job has it wake another.
void ControlLoop::cover_for_late_workers() {
  if (shared_turns_ == nullptr || engine_.wall_time() < next_cover_) return;
  next_cover_ = engine_.wall_time() + engine_.config().pace() / 2;
  if (shared_turns_->has_late_worker()) engine_.ledger().add_job([] {});
}

bool ControlLoop::fall_asleep() {
  // Shards wait for the posts that are left here.
  if (!mailbox_.fall_asleep(!engine_.shards().is_split() && !engine_.could_use_a_receive()))
    return false;
  // Setting the timer takes microseconds, while a worker that was just woken may wait for this
  // core. So it keeps running between held confirmations, and is set when nobody waits.
  constexpr protocol::Duration hold = protocol::Patience::longest_wait;
  const protocol::Time now = engine_.wall_time();
  if (engine_.links().holds_confirms()) held_confirms_at_ = now;
  const protocol::Time ahead =
      now < held_confirms_at_ + hold * 3 / 2 ? now + hold : protocol::never;
  poller_.wake_by(std::min({engine_.deadline(), next_look_, ahead}), now);
  return true;
}

LeaderFollowers::Outcome ControlLoop::take_turn_on_worker(int most_turns) {
  // Only one thread at a time can be stood in for.
  if (!should_serve() || !shared_.copy_watch.is_calm()) return {.needs_control_thread = true};
  const ProgramsArithmetic set_aside;
  const absl::Cleanup restore = [&, outer = std::exchange(this_threads_loop_, this)] {
    this_threads_loop_ = outer;
  };
  is_on_worker_ = true;
  try {
    bool has_more = true;
    for (int n = 0; n < most_turns && should_serve(); ++n) {
      has_more = take_turn(poller_.wait(false)) || !should_serve() || !fall_asleep();
      // What has come meanwhile would wake the control thread, only for it to call a worker.
      if (!has_more && !poller_.has_events()) break;
      if (n + 1 >= most_turns_of_an_idle_worker && engine_.links().has_served_a_stream()) break;
    }
    is_on_worker_ = false;
    if (has_more) poller_.wake();
    return {.needs_control_thread = has_more};
  } catch (const protocol::CopyWatch::Displaced& displaced) {
    post_notice([&held = *displaced.operation](Engine& engine) { engine.handle_copied(held); });
    worker_has_returned_ = true;
    worker_has_returned_.notify_one();
    return {.needs_control_thread = true, .was_displaced = true};
  }
}

std::unique_ptr<IdleWait> ControlLoop::make_idle_wait() {
  std::call_once(group_made_, [this] {
    group_ = std::make_shared<LeaderFollowers>(poller_, engine_.config().pace(), nice_, [this] {
      return take_turn_on_worker(most_turns_of_an_idle_worker);
    });
    post_notice([this](Engine&) { shared_turns_ = group_.get(); });
  });
  return std::make_unique<WorkerWait>(group_);
}

void ControlLoop::run_posted() {
  protocol::Messaging& messaging = engine_.messaging();
  protocol::Lookahead::Posts scout(messaging.lookahead());
  Mailbox& mailbox =
      engine_.shards().are_lent() ? ShardLoop::of_this_thread()->mailbox() : mailbox_;
  messaging.run_posts(mailbox.collect(), [&] {
    Job& job = mailbox.take_next();
    scout.step(job);
    const Operation* const operation = protocol::Lookahead::as_operation(job);
    const bool is_brief = operation != nullptr && operation->kind <= Operation::Kind::receive &&
                          operation->names_one_peer();
    job.run();
    return is_brief ? protocol::Post::brief : protocol::Post::any;
  });
  mailbox.finish_run();
}

/// A thread that had time to sleep would have nothing to group.
void ControlLoop::gather(protocol::Duration last_sleep, std::size_t sockets) {
  moderator_.note_backlog(queue_.backlog(), engine_.wall_time());
  const protocol::Duration pause = moderator_.pause(sockets, queue_.worker_count());
  // Bundles pass only where cores are to spare, and this thread is their limit.
  const bool has_bundles =
      !engine_.outbox().bundler().empty() || !engine_.inbox().fetches().hauls().empty();
  const bool is_grouping = !has_bundles && !mailbox_.is_hurried(engine_.wall_time()) &&
                           last_sleep <= 200us && pause != protocol::Duration::zero();
  if (is_grouping != is_grouping_) is_grouping_ = is_grouping;
  crowding_.note_pause(pause, is_grouping,
                       is_grouping ? os::ElapsedClock::now() : engine_.wall_time());
  if (!is_grouping) return;
  const auto sleep = [this, pause] { mailbox_.pause(pause); };
  shared_turns_ != nullptr ? shared_turns_->while_pausing(sleep) : sleep();
  engine_.links().expect_a_group();
  const protocol::Time end = os::ElapsedClock::now();
  engine_.links().note_pause(pause, end);
  moderator_.note_backlog_after_pause(queue_.backlog(), end);
}

/// They would be as soon as they had work, if the workers have tasks waiting and fill the cores.
bool ControlLoop::are_movers_crowded() {
  const protocol::Time now = engine_.wall_time();
  return crowding_.is_crowded(now) ||
         (crowding_.has_backlog(now) && queue_.worker_count() + engine_.config().movers > cores_);
}

/// The closed engine fails whatever it is given, so late posts need no path of their own.
void ControlLoop::run_after_end(bool may_wait) {
  constexpr int most_nested = 8;
  // The push is under the lock too, or a thread's later completion could overtake its earlier one.
  const std::lock_guard lock(after_end_);
  // A chain of callbacks that run inside their posts would overflow the stack.
  if (may_wait && nested_after_end_ >= most_nested) return void(has_late_posts_ = true);
  ++nested_after_end_;
  const absl::Cleanup leave = [this] { --nested_after_end_; };
  do {
    has_late_posts_ = false;
    mailbox_.run_all();
    movers_.dispatch();
    engine_.messaging().finish_late_work();
    if (!delivered_after_end_.empty()) hand_out(std::move(delivered_after_end_), queue_);
  } while (has_late_posts_);
}

void ControlLoop::deliver(Batch batch) {
  if (ended_) return delivered_after_end_.append(std::move(batch));
  const bool is_lone = std::exchange(has_just_woken_, false) && batch.size() <= 2;
  crowding_.chain().note_delivery();
  shard_loops_.add_visits(batch);
  hand_out(std::move(batch), queue_);
  if (is_lone) give_way();
}

/// On a rank whose workers have tasks, one of those would get the core instead.
void ControlLoop::give_way() {
  constexpr double most_cores = 0.6;
  const protocol::Time now = os::ElapsedClock::now();
  if (is_pinned_ || !giving_way_.is_wanted(now) || hand_offs_->cores_in_use(now) > most_cores)
    return;
  sched_yield();
  giving_way_.note_absence(now, os::ElapsedClock::now());
}

void ControlLoop::post(Operation& operation) {
  if (operation.kind > Operation::Kind::receive) return post_routine(operation);
  const ChannelId channel = operation.channel;
  const protocol::Usher& usher = engine_.usher();
  if (usher.lane() != nullptr && is_urgent(channel)) return post_urgent(*usher.lane(), operation);
  post_routine(operation);
  // The engine may have reviewed the channel just before this post reached it.
  if (usher.lane() != nullptr && is_urgent(channel))
    abort_on_exception([&] { declare_urgent(*usher.lane(), channel); });
}

void ControlLoop::post_routine(Operation& operation) {
  operation.posted_at = os::ElapsedClock::now();
  const bool is_urgent = operation.priority == top_priority;
  const bool is_for_a_peer =
      operation.kind <= Operation::Kind::receive && operation.names_one_peer();
  Mailbox* const shard = is_for_a_peer ? shard_loops_.mailbox_for(operation.peer()) : nullptr;
  const bool may_need_core =
      is_urgent || (shard != nullptr ? !shard->is_pausing(operation.posted_at)
                                     : may_wait_for_this_core(operation.posted_at));
  const absl::Cleanup prompt = [this, may_need_core, is_routine = !is_urgent && shard == nullptr,
                                now = operation.posted_at] {
    if (!may_need_core) return;
    if (is_routine && may_need_most_of_a_core()) return step_aside(now);
    prompt_rescheduling(now);
  };
  if (operation.ends_in_a_turn() || is_own_thread())
    hand_offs_->note_work_without_workers(operation.posted_at);
  if (operation.kind == Operation::Kind::send) {
    if (shard == nullptr && may_be_a_hop(operation))
      crowding_.chain().note_post(sched_getcpu(), operation.posted_at);
    // The collectives and the store know whether they wait for a confirmation, and have said so.
    if (operation.alarm == nullptr && !operation.is_inner)
      operation.patient = engine_.outbox().patience().note_post(operation.posted_at);
    if (shard == nullptr && may_write_itself(operation) && send_express(operation)) return;
  }
  Mailbox::leave_trail(operation);
  operation.engine = &engine_;
  operation.action = [](Operation& posted) {
    abort_on_exception([&] { posted.engine->post(posted); });
  };
  if (operation.kind == Operation::Kind::receive) return post_receive(operation, shard != nullptr);
  if (shard != nullptr && shard_loops_.post(&operation, operation.peer(), false)) {
    if (is_urgent && shard->is_pausing(os::ElapsedClock::now())) shard->end_pause();
    return;
  }
  if (operation.kind != Operation::Kind::send) return post_command(&operation);
  const Rank peer = operation.peer();
  post(&operation, false);
  mailbox_.note_send_to(peer);
  hand_offs_->call_a_worker(queue_);
  if (is_urgent && is_grouping_) mailbox_.end_pause();
}

void ControlLoop::post_receive(Operation& receive, bool is_for_a_shard) {
  const protocol::ClearPaths& paths = engine_.messaging().clear_paths();
  const protocol::ClearPaths::Era era = paths.era();
  const bool can_wait = paths.is_clear(receive, era);
  if (!is_for_a_shard || !shard_loops_.post(&receive, receive.peer(), can_wait))
    post(&receive, can_wait);
  if (paths.era() != era) wake();
}

/// A smaller rank's long tasks would lose more to the movers than its chain gained.
bool ControlLoop::may_be_a_hop(const Operation& send) const {
  constexpr unsigned fewest_cores = 8;
  return cores_ >= fewest_cores && send.size <= wire::max_eager_bytes && mailbox_.is_asleep();
}

bool ControlLoop::may_wait_for_this_core(protocol::Time now) const {
  return !mailbox_.is_pausing(now) &&
         (!is_pinned_ || std::cmp_equal(sched_getcpu(), crowding_.control_core()));
}

/// The workers of a smaller rank do not make so many records.
bool ControlLoop::may_need_most_of_a_core() const {
  constexpr unsigned fewest_cores = 8;
  return is_grouping_ && !is_pinned_ && cores_ >= fewest_cores;
}

/// Between two pauses, the control thread stays on its core. If the caller runs there, it waits.
void ControlLoop::step_aside(protocol::Time now) {
  thread_local SteppingAside stepping_aside;
  if (!std::cmp_equal(sched_getcpu(), crowding_.control_core()) || is_own_thread()) return;
  if (mailbox_.is_asleep() || !stepping_aside.is_due(now)) return prompt_rescheduling(now);
  sched_yield();
  stepping_aside.note_absence(now, os::ElapsedClock::now());
}

/// Under a backlog, the engine writes sends in groups. So it does those that its own turn posts.
bool ControlLoop::may_write_itself(const Operation& send) const {
  if (send.awaits_buffer) return false;
  // A poster that loses its core in the lane holds up all later records.
  if (crowding_.shares_core_with_a_mover(send.posted_at)) return false;
  return mailbox_.is_asleep() ||
         (!is_grouping_ && !is_own_thread() && mailbox_.has_nothing_before_a_send_to(send.peer()));
}

void ControlLoop::post_command(Job* job) {
  post(job, false);
  mailbox_.note_command();
}

void ControlLoop::post(Operation& operation, Operation::Action action, Rank peer) {
  Mailbox::leave_trail(operation);
  operation.engine = &engine_;
  operation.action = action;
  if (peer == protocol::no_peer || !shard_loops_.post(&operation, peer, false))
    post_command(&operation);
}

void ControlLoop::post(Function<void(Engine&)> command) {
  post_command(job_for(std::move(command)));
}

void ControlLoop::post_for_next_turn(Function<void(Engine&)> command) {
  post(job_for(std::move(command)), true);
  mailbox_.note_command();
}

void ControlLoop::post(Command& command) { post_command(bind(command)); }

Job* ControlLoop::bind(Command& command) {
  command.engine_ = &engine_;
  return &command;
}

void ControlLoop::post(Job* job, bool can_wait) {
  if (!mailbox_.post(job, can_wait)) run_after_end(/*may_wait=*/true);
}

bool ControlLoop::send_express(Operation& send) {
  using Entry = protocol::ExpressLane::Entry;
  ExpressSlots::Taken slot = express_slots_.take();
  if (!slot) return false;
  const Rank rank = send.peer();  // After the claim, the send may be gone at any moment.
  const Entry entry = engine_.claim_express_lane(send, *slot->space, slot->parcel);
  if (entry == Entry::passenger) std::ignore = slot.release();
  if (entry != Entry::writer) return entry == Entry::passenger;
  protocol::Peer& peer = *engine_.peers().find(rank);
  abort_on_exception([&] {
    if (!peer.lane.write(slot->parcel)) return;
    slot->recall->peer = &peer;
    post(bind(*slot->recall.release()), false);
    hand_offs_->call_a_worker(queue_);
  });
  peer.lane.note_written(os::ElapsedClock::now());
  return true;
}

}  // namespace landfall::net
