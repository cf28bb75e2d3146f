#include "tests/sim/scenario/cluster.hpp"

#include "tests/sim/world/process.hpp"

namespace landfall::sim {
namespace {

int& count_of(Fault::Kind kind, Path& path) {
  if (kind == Fault::Kind::cut) return path.cuts;
  if (kind == Fault::Kind::swallow) return path.swallows;
  return kind == Fault::Kind::bulk_cut ? path.bulk_cuts : path.noises;
}

membership::Roster draw_founders(World& world, Rank size) {
  membership::Roster roster;
  for (Rank rank = 0; rank < size; ++rank) {
    roster.push_back({.life = world.random.next(),
                      .rank = rank,
                      .endpoint = endpoint_of(rank, 0),
                      .cards = cards_of(world, rank)});
  }
  return roster;
}

}  // namespace

Cluster::Cluster(World& world, Rank size, protocol::Config config, Habits habits,
                 std::map<Rank, Duration> peer_timeouts)
    : world_(world),
      config_(std::move(config)),
      habits_(habits),
      peer_timeouts_(std::move(peer_timeouts)),
      stage_(world, size),
      job_(draw_founders(world, size)),
      latest_(size) {
  world_.max_events = std::max<std::uint64_t>(world_.max_events, 4000ULL * size * size);
  stage_.history.max_revoked_channels = config_.max_revoked_channels;
  stage_.history.shows_progress = world.physics.bytes_per_second >= 100'000;
  stage_.history.needs_a_majority = config_.needs_a_majority;
  stage_.history.has_relays = config_.max_relayed_sockets > 0;
  for (Rank rank = 0; rank < size; ++rank) {
    Life& life = add_life(rank);
    Station& station = stage_.network.add_station(rank, life.name());
    stage_.network.listen(station, job_.roster()[rank].endpoint);
    start(life, station);
  }
}

Life& Cluster::add_life(Rank rank) {
  return stage_.history.lives.emplace_back(Life{.rank = rank,
                                                .generation = job_.roster()[rank].generation,
                                                .roster = std::vector<std::uint32_t>(size()),
                                                .born = stage_.moment()});
}

void Cluster::start(Life& life, Station& station) {
  for (const wire::Member& member : job_.roster()) life.roster[member.rank] = member.generation;
  life.joined = stage_.moment();
  protocol::Config config = config_;
  config.rank = life.rank;
  if (world_.is_traced()) {
    config.log_level = LogLevel::info;
    config.log_sink = [this, sink = config.log_sink, &life](LogLevel level, std::string_view line) {
      world_.trace("{} logs: {}", life.name(), line);
      if (sink) sink(level, line);
    };
  }
  if (peer_timeouts_.contains(life.rank)) config.peer_timeout = peer_timeouts_.at(life.rank);
  latest_[life.rank] =
      &applications_.emplace_back(stage_, life, station, config, job_.roster(), habits_);
}

void Cluster::pause(Application& application, Duration duration) {
  const Life& life = application.life();
  const bool is_paused = std::ranges::any_of(stage_.history.faults, [&](const Fault& fault) {
    return fault.life == &life && fault.end == never;
  });
  if (life.crashed || is_paused) return;
  world_.trace("{} is paused for {:.6f} s", life.name(), seconds(duration));
  Fault& fault = stage_.history.faults.emplace_back(
      Fault{.kind = Fault::Kind::pause, .start = world_.now(), .life = &life});
  ++disturbances_;
  stop(application);
  world_.after(duration, [this, &application, &fault] {
    world_.trace("{} resumes", application.life().name());
    fault.end = world_.now();
    --disturbances_;
    resume(application);
  });
}

void Cluster::starve(Application& application, Duration gap, Duration duration) {
  const Life& life = application.life();
  world_.trace("{} gets a core every {:.6f} s, for {:.6f} s", life.name(), seconds(gap),
               seconds(duration));
  ++disturbances_;
  withhold_core(application,
                stage_.history.faults.emplace_back(Fault{.kind = Fault::Kind::starved,
                                                         .start = world_.now(),
                                                         .end = world_.now() + duration,
                                                         .life = &life,
                                                         .gap = gap}));
}

void Cluster::withhold_core(Application& application, const Fault& starved) {
  if (world_.now() + starved.gap > starved.end) {
    --disturbances_;
    return;
  }
  stop(application);
  world_.after(starved.gap, [this, &application, &starved] {
    resume(application);
    // Just long enough for each thread to take a turn.
    world_.after(world_.physics.wake_up + 10us,
                 [this, &application, &starved] { withhold_core(application, starved); });
  });
}

void Cluster::stop(Application& application) {
  if (stops_[&application]++ == 0) application.process().set_paused(true);
}

void Cluster::resume(Application& application) {
  if (--stops_[&application] == 0) application.process().set_paused(false);
}

void Cluster::spoil(Fault::Kind kind, Rank from, Rank to, Duration duration) {
  constexpr std::array kinds{"", "is cut", "swallows bulk", "turns noisy", "swallows"};
  world_.trace("the path from {} to {} {} for {:.6f} s", from, to,
               kinds[static_cast<std::size_t>(kind)], seconds(duration));
  stage_.history.faults.push_back({kind, world_.now(), world_.now() + duration, nullptr, from, to});
  Path& path = stage_.network.path(from, to);
  // Noise may spare the handshake, or that and the first frame, so that repair seems to work.
  if (kind == Fault::Kind::noise)
    path.clean_bytes = world_.random.pick<std::size_t>({0, handshake_bytes, first_frame_bytes});
  if (kind == Fault::Kind::swallow)
    path.relayed_bytes =
        world_.random.pick<std::size_t>({0, 40, handshake_bytes, first_frame_bytes});
  ++count_of(kind, path);
  ++disturbances_;
  world_.after(duration, [this, kind, &path] {
    --count_of(kind, path);
    --disturbances_;
    note_healing();
  });
}

void Cluster::reject(Rank from, Rank to, Duration duration) {
  spoil(Fault::Kind::cut, from, to, duration);
  world_.trace("     and answers with resets");
  Path& path = stage_.network.path(from, to);
  ++path.rejecting_cuts;
  world_.after(duration, [&path] { --path.rejecting_cuts; });
}

/// Once for all the paths that heal together, since it visits every socket.
void Cluster::note_healing() {
  if (std::exchange(is_healing_, true)) return;
  world_.after(0s, [this] {
    is_healing_ = false;
    stage_.network.note_healing();
  });
}

void Cluster::partition(const std::vector<Rank>& inside, Ways ways, Duration duration) {
  for (Rank outside = 0; outside < size(); ++outside) {
    if (std::ranges::find(inside, outside) != inside.end()) continue;
    for (const Rank rank : inside) {
      if (ways != Ways::inward) spoil(Fault::Kind::cut, rank, outside, duration);
      if (ways != Ways::outward) spoil(Fault::Kind::cut, outside, rank, duration);
    }
  }
}

void Cluster::flip_a_bit(Rank from, Rank to) { ++stage_.network.path(from, to).flips; }

void Cluster::mishandle_a_write(Rank from, Rank to) {
  Path& path = stage_.network.path(from, to);
  path.writes_to_mishap = world_.random.between(1, 5);
  path.copies = world_.random.pick({0U, 2U});
}

void Cluster::reset_connections(Rank rank) { stage_.network.reset_some(rank); }

void Cluster::swallow_connections(Rank from, Rank to) {
  world_.trace("a relay swallows some connections from {} to {}", from, to);
  stage_.network.swallow(from, to, [this](const Tcp&) { return world_.random.one_in(2); });
}

void Cluster::harm_connections(Rank from, Rank to, const Harm& harm, unsigned odds) {
  world_.trace("one in {} connections from {} to {} is {}", odds, from, to, harm.describe());
  stage_.network.harm(from, to, harm, [&](const Tcp&) { return world_.random.one_in(odds); });
}

void Cluster::harm_calls(Rank from, Rank to, const Harm& harm, Duration duration) {
  Path& path = stage_.network.path(from, to);
  if (path.calls.kind != Harm::Kind::none) return;
  world_.trace("calls from {} to {} are {} at the {} for {:.6f} s", from, to, harm.describe(),
               harm.is_of_callee ? "callee" : "caller", seconds(duration));
  stage_.history.faults.push_back(
      {Fault::Kind::calls, world_.now(), world_.now() + duration, nullptr, from, to});
  path.calls = harm;
  ++disturbances_;
  world_.after(duration, [this, &path] {
    path.calls = {};
    --disturbances_;
    note_healing();
  });
}

void Cluster::limit_syns(Rank rank, unsigned per_second, Duration duration) {
  world_.trace("the path to {} admits {} calls a second for {:.6f} s", rank, per_second,
               seconds(duration));
  Machine& machine = stage_.network.machine(rank);
  machine.syns_per_second = per_second;
  ++disturbances_;
  world_.after(duration, [this, &machine] {
    machine.syns_per_second = 0;
    --disturbances_;
  });
}

void Cluster::fail_card(Rank rank, unsigned network, Duration duration) {
  world_.trace("the card of {} in network {} fails for {:.6f} s", rank, network, seconds(duration));
  bool& is_dead = stage_.network.machine(rank).has_dead_card.at(network);
  is_dead = true;
  ++disturbances_;
  world_.after(duration, [this, &is_dead] {
    is_dead = false;
    --disturbances_;
    note_healing();
  });
}

/// Without leases, a replacement has nothing to wait for.
membership::Entry::Deaths Cluster::deaths_of(const Life& life) const {
  const bool may_have_a_lease = config_.needs_a_majority && !life.crashed && !life.closed;
  return may_have_a_lease ? membership::Entry::unknown : membership::Entry::witnessed;
}

void Cluster::restart(Rank rank) {
  if (!joining_.insert(rank).second) return;
  const Life& old = latest(rank).life();
  const std::uint32_t generation = job_.roster()[rank].generation + 1;
  wire::Member successor{.life = world_.random.next(),
                         .generation = generation,
                         .rank = rank,
                         .endpoint = job_.roster()[rank].endpoint,
                         .cards = cards_of(world_, rank)};
  if (!(old.crashed || old.closed) || world_.random.one_in(2)) {
    successor.endpoint = endpoint_of(rank, generation);
  }
  Station& station = stage_.network.add_station(rank, fmt::format("{}.{}", rank, generation));
  world_.trace("{} starts at port {}", station.name, successor.endpoint.port);
  stage_.network.listen(station, successor.endpoint);

  ++disturbances_;
  job_.follow({membership::Entry::Kind::replace, {successor}, deaths_of(old)});
  Life* const life = &add_life(rank);
  const auto on_end = [=, this, &station](bool has_joined) {
    world_.trace("{} {}", station.name, has_joined ? "has joined" : "gives up joining");
    --disturbances_;
    joining_.erase(rank);
    if (has_joined) return start(*life, station);
    life->crashed = stage_.moment();
    stage_.network.end(station, Station::State::gone);
  };
  joiners_.emplace_back(stage_, station, *life, job_, config_.secret,
                        Joiner::Hooks{[this] { log_ended_processes(); }, on_end});
}

/// As their parents would. It waits until a replacement needs it, so that the other ranks must
/// mostly notice a crash by themselves.
void Cluster::log_ended_processes() {
  using Kind = membership::Entry::Kind;
  for (const Life& life : stage_.history.lives) {
    const wire::Member member = job_.roster()[life.rank];
    if (member.generation != life.generation) continue;
    if (life.closed || life.crashed)
      job_.follow({life.closed ? Kind::finish : Kind::retire, {member}, deaths_of(life)});
  }
}

void Cluster::intrude(Rank claimed, Rank target) {
  wire::Member member = job_.roster()[claimed];
  ++member.generation;
  wire::Secret guess = config_.secret;
  guess.key.back() ^= 1;
  callers_.emplace_back(stage_.network, stage_.network.add_station(claimed, "stranger"),
                        job_.roster()[target].endpoint,
                        membership::make_fence(member, target, size(), {}), guess,
                        [](const wire::Greeting&) {});
}

}  // namespace landfall::sim
