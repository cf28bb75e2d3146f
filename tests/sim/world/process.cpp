#include "tests/sim/world/process.hpp"

#include "protocol/health/socket_shares.hpp"

namespace landfall::sim {

using protocol::Engine;
using protocol::Operation;

namespace {

/// As in `net::ShardLoop`.
constexpr Duration longest_neglect = 10ms;

protocol::Config with_shards(protocol::Config config, World& world) {
  if (!world.physics.has_shards) return config;
  config.shards = world.random.pick({0U, 2U, 2U, 3U, 4U});
  config.always_splits = true;
  return config;
}

}  // namespace

Process::Process(Network& network, Station& station, const protocol::Config& config,
                 std::span<const wire::Member> roster)
    : network_(network),
      world_(network.world),
      station_(station),
      loop_(world_, [this](const Loop::Events& events) { take_turn(events); }),
      shared_(roster.size()),
      engine_(protocol::divide_sockets(with_shards(config, world_), roster), *this, shared_,
              roster),
      movers_(world_, engine_.config(),
              [this](Movers::EngineNotice notice, Rank peer) { post(std::move(notice), peer); }),
      health_(network, station, loops_, engine_.config(), shared_, roster,
              [this](HealthLoop::EngineNotice notice) { post(std::move(notice)); }) {
  for (Loop& loop : movers_.loops()) loops_.push_back(&loop);
  for (protocol::ShardIndex index = 1; index <= engine_.shards().count(); ++index) {
    const auto turn = [this, index](const Loop::Events& events) { take_turn_of(index, events); };
    loops_.push_back(&shards_.emplace_back(Shard{Loop(world_, turn)}).loop);
  }
  loops_.push_back(&urgent_readers_.loop());
  loops_.push_back(&health_.loop());
  // A small job's queues are shallow, so only very short turns leave work deferred.
  constexpr std::array steps_per_turn{1U, 3U, 16U, 1024U};
  const auto variant = static_cast<std::size_t>(world_.now().time_since_epoch().count());
  if (roster.size() < 100)
    engine_.messaging().limit_steps_per_turn(steps_per_turn[(variant + config.rank) % 4]);
  station_.on_call = [this] {
    if (accepting_) loop_.wake();
    health_.handle_call();
  };
  loop_.share_with_workers(config.pace());
  loop_.wake();
}

void Process::take_turn(const Loop::Events& events) {
  // It may run while a shard of any process is stalled in its turn.
  const protocol::Shards::Scope scope(protocol::whole_node);
  if (ended_) {
    for (auto& command : std::exchange(mailbox_, {})) command(engine_);
    return engine_.messaging().finish_late_work();
  }
  sleep_ = Sleep::awake;
  const bool has_own_inputs = !mailbox_.empty() || !events.empty() || has_callers();
  if (!recall_shards()) return;
  const bool was_split = engine_.shards().is_split();
  engine_.begin_turn();
  // The shards' posts then wait for the next turn.
  if (has_own_inputs || !engine_.may_leave_posts_to_shards()) run_posted();
  const bool listener_first = has_callers() && world_.random.one_in(2);
  if (listener_first) engine_.handle_listener();
  for (const Loop::Event& event : events) engine_.handle_socket(event.token, event.readable);
  if (!listener_first && has_callers()) engine_.handle_listener();
  cover_for_late_shards();
  const bool busy = engine_.end_turn();
  movers_.dispatch();

  if (engine_.is_finished()) {
    ended_ = true;
    network_.stop_listening(station_);
    movers_.stop();
    if (!mailbox_.empty()) loop_.wake();
  } else if (engine_.lend_shards(!mailbox_.empty())) {
    for (protocol::ShardIndex index = 1; index <= shards_.size(); ++index) {
      Shard& shard = shards_[index - 1];
      if (std::exchange(shard.has_waited, false) || engine_.must_wake(index)) shard.loop.wake();
    }
    has_callers() ? loop_.wake() : loop_.wake_by(engine_.deadline());
  } else if (busy || was_split || !mailbox_.empty() || has_callers()) {
    loop_.wake();
  } else {
    sleep_ = engine_.could_use_a_receive() ? Sleep::asleep : Sleep::sound_asleep;
    loop_.wake_by(engine_.deadline());
  }
  after_each_turn();
}

bool Process::recall_shards() {
  if (!engine_.shards().are_lent()) return true;
  awaits_shards_ = std::ranges::any_of(shards_, &Shard::is_in_turn);
  if (awaits_shards_) return false;
  engine_.recall_shards();
  for (Shard& shard : shards_) {
    mailbox_.insert(mailbox_.begin(), std::move_iterator(shard.mailbox.begin()),
                    std::move_iterator(shard.mailbox.end()));
    shard.mailbox.clear();
  }
  return true;
}

/// On a starved host the node can be due whenever a shard gets a core, and so take all its turns.
void Process::cover_for_late_shards() {
  if (!engine_.shards().is_split()) return;
  for (const Shard& shard : shards_) {
    if (world_.now() - shard.last_turn_at < longest_neglect) continue;
    for (const Loop::Event& event : shard.loop.poll())
      engine_.links().handle_socket(event.token, event.readable);
  }
}

void Process::take_turn_of(protocol::ShardIndex index, const Loop::Events& events) {
  protocol::Shards& shards = engine_.shards();
  Shard& shard = shards_[index - 1];
  // A post for the node may come just too late to keep it from this turn.
  shard.has_waited = !shards.are_lent() || shards.is_node_wanted() || awaits_shards_ ||
                     (!mailbox_.empty() && world_.random.one_in(2));
  if (shard.has_waited) return;
  {
    const protocol::Shards::Scope scope(index);
    shard.is_in_turn = true;
    shard.last_turn_at = world_.now();
    engine_.begin_turn();
    run_posted();
    for (const Loop::Event& event : events)
      engine_.links().handle_socket(event.token, event.readable);
    const bool is_busy = engine_.end_turn();
    is_busy || !shard.mailbox.empty() ? shard.loop.wake() : shard.loop.wake_by(engine_.deadline());
    shard.is_in_turn = false;
  }
  if (shards.is_node_wanted() || awaits_shards_) loop_.wake();
  movers_.dispatch();
  after_each_turn();
}

void Process::run_posted() {
  const protocol::ShardIndex shard = engine_.shards().current();
  Commands& mailbox = shard == protocol::whole_node ? mailbox_ : shards_[shard - 1].mailbox;
  auto commands = std::exchange(mailbox, {});
  auto next = commands.begin();
  runs_posts_ = true;
  engine_.messaging().run_posts(commands.size(), [&] {
    (*next++)(engine_);
    return protocol::Post::any;
  });
  runs_posts_ = false;
  mailbox.insert(mailbox.begin(), std::move_iterator(next), std::move_iterator(commands.end()));
}

void Process::post(Function<void(Engine&)> command, Rank peer) {
  if (peer != protocol::no_peer && engine_.shards().are_lent() && mailbox_.empty()) {
    Shard& shard = shards_[engine_.shards().owner_of(peer) - 1];
    shard.mailbox.push_back(std::move(command));
    return shard.loop.wake();
  }
  mailbox_.push_back(std::move(command));
  sleep_ = Sleep::awake;
  loop_.wake();
}

bool Process::is_resident(std::span<const iovec> memory) {
  for (const iovec& part : memory) network_.on_touch(part);
  return !world_.random.one_in(world_.physics.mover_stall_odds) &&
         std::ranges::all_of(memory, [this](const iovec& part) {
           return network_.reach_of(part) <= world_.physics.resident_bytes;
         });
}

void Process::copy_aside(Operation& operation) {
  post([this, &operation](Engine& engine) {
    // A head may fail to land, as in a buffer with a bad page.
    const protocol::Head* const head = operation.head.get();
    if (head == nullptr ||
        is_resident(slices_of(operation, head->landed, head->arrived - head->landed)))
      protocol::Copies::run(operation);
    engine.handle_copied(operation);
  });
}

void Process::make_urgent(ChannelId channel) {
  protocol::Usher& usher = engine_.usher();
  if (usher.lane() == nullptr) usher.make_lane(urgent_readers_);
  usher.lane()->declare(channel);
  post([channel](Engine& engine) { engine.usher().review(channel); });
}

void Process::post_ending(Function<void(Engine&)> command) {
  post(engine_.usher().ahead_of_copies(std::move(command)));
}

void Process::post(Operation& operation) {
  operation.posted_at = world_.now();
  protocol::UrgentLane* const lane = engine_.usher().lane();
  if (operation.kind <= Operation::Kind::receive && lane != nullptr &&
      lane->is_urgent(operation.channel)) {
    lane->post(operation, [&] { post([&operation](Engine& engine) { engine.post(operation); }); });
    return;
  }
  if (operation.kind == Operation::Kind::send) {
    operation.patient = engine_.outbox().patience().note_post(operation.posted_at);
    // Callbacks run inside a turn here, so they stand for workers that post during one.
    const bool is_first = sleep_ != Sleep::awake || (mailbox_.empty() && !runs_posts_);
    if (is_first && send_express(operation)) return;
  }
  const auto command = [&operation](Engine& engine) { engine.post(operation); };
  const protocol::ClearPaths& paths = engine_.messaging().clear_paths();
  if (operation.kind == Operation::Kind::receive && sleep_ == Sleep::sound_asleep &&
      paths.is_clear(operation, paths.era())) {
    mailbox_.emplace_back(command);
  } else {
    const bool is_for_a_peer =
        operation.kind <= Operation::Kind::receive && operation.names_one_peer();
    post(command, is_for_a_peer ? operation.peer() : protocol::no_peer);
  }
}

bool Process::send_express(Operation& send) {
  static thread_local protocol::ExpressLane::Space space;
  protocol::Peer& peer = engine_.peer(send.peer());
  parcels_.remove_if([](const Parcel& parcel) { return !parcel.is_taken; });
  Parcel& parcel = parcels_.emplace_back();
  const auto entry = engine_.claim_express_lane(send, space, parcel);
  if (entry == protocol::ExpressLane::Entry::refused) return false;
  parcel.is_taken = true;
  parcel.copy.assign(parcel.frames.begin(), parcel.frames.end());
  parcel.frames = parcel.copy;
  if (entry == protocol::ExpressLane::Entry::passenger) return true;

  auto write = [this, &peer, &parcel] {
    if (peer.lane.write(parcel)) post([&peer](Engine& engine) { engine.links().recall(peer); });
    parcel.give_back();
    peer.lane.note_written(world_.now());
    --stalled_writers_;
  };
  ++stalled_writers_;
  if (!world_.random.one_in(world_.physics.writer_stall_odds)) {
    write();
    return true;
  }
  const Duration stall = world_.random.spread(5us, world_.random.one_in(4) ? 12s : 5ms);
  world_.trace("{}: its writer stalls in the lane for {:.6f} s", station_.name, seconds(stall));
  on_stalled_writer(peer.rank(), stall);
  world_.after(stall, [this, write = std::move(write)]() mutable { when_awake(std::move(write)); });
  return true;
}

void Process::when_awake(Function<void()> action) {
  if (paused_) return on_waking_.push_back(std::move(action));
  action();
}

void Process::set_paused(bool paused) {
  paused_ = paused;
  for (Loop* loop : loops_) {
    if (!ended_ || loop == &loop_) loop->set_paused(paused);
  }
  if (paused) return;
  for (auto& action : std::exchange(on_waking_, {})) action();
}

}  // namespace landfall::sim
