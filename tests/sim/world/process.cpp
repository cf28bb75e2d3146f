#include "tests/sim/world/process.hpp"

#include "protocol/health/socket_shares.hpp"

namespace landfall::sim {

using protocol::Engine;
using protocol::Operation;

Process::Process(Network& network, Station& station, const protocol::Config& config,
                 std::span<const wire::Member> roster)
    : network_(network),
      world_(network.world),
      station_(station),
      loop_(world_, [this](const Loop::Events& events) { take_turn(events); }),
      shared_(roster.size()),
      engine_(protocol::divide_sockets(config, roster), *this, shared_, roster),
      movers_(world_, engine_.config(),
              [this](Movers::EngineNotice notice) { post(std::move(notice)); }),
      health_(network, station, loops_, engine_.config(), shared_, roster,
              [this](HealthLoop::EngineNotice notice) { post(std::move(notice)); }) {
  for (Loop& loop : movers_.loops()) loops_.push_back(&loop);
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
  if (ended_) {
    for (auto& command : std::exchange(mailbox_, {})) command(engine_);
    return engine_.messaging().finish_late_work();
  }
  sleep_ = Sleep::awake;
  engine_.begin_turn();
  run_posted();
  const bool listener_first = has_callers() && world_.random.one_in(2);
  if (listener_first) engine_.handle_listener();
  for (const Loop::Event& event : events) engine_.handle_socket(event.token, event.readable);
  if (!listener_first && has_callers()) engine_.handle_listener();
  const bool busy = engine_.end_turn();
  movers_.dispatch();

  if (engine_.is_finished()) {
    ended_ = true;
    network_.stop_listening(station_);
    movers_.stop();
    if (!mailbox_.empty()) loop_.wake();
  } else if (busy || !mailbox_.empty() || has_callers()) {
    loop_.wake();
  } else {
    sleep_ = engine_.could_use_a_receive() ? Sleep::asleep : Sleep::sound_asleep;
    loop_.wake_by(engine_.deadline());
  }
  after_each_turn();
}

void Process::run_posted() {
  auto commands = std::exchange(mailbox_, {});
  auto next = commands.begin();
  runs_posts_ = true;
  engine_.messaging().run_posts(commands.size(), [&] { (*next++)(engine_); });
  runs_posts_ = false;
  mailbox_.insert(mailbox_.begin(), std::move_iterator(next), std::move_iterator(commands.end()));
}

void Process::post(Function<void(Engine&)> command) {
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

void Process::post(Operation& operation) {
  operation.posted_at = world_.now();
  if (operation.kind == Operation::Kind::send) {
    operation.patient = engine_.outbox().patience().note_post(operation.posted_at);
    // Callbacks run inside a turn here, so they stand for workers that post during one.
    const bool is_first = sleep_ != Sleep::awake || (mailbox_.empty() && !runs_posts_);
    if (is_first && send_express(operation)) return;
  }
  const auto command = [&operation](Engine& engine) { engine.post(operation); };
  if (operation.kind == Operation::Kind::receive && sleep_ == Sleep::sound_asleep) {
    mailbox_.emplace_back(command);
  } else {
    post(command);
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
