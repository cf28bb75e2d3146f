#include "protocol/health/path_prober.hpp"

#include <algorithm>

#include "protocol/base/handshakes.hpp"

namespace landfall::protocol {
namespace {

constexpr int ticks_in_a_period = 20;
constexpr int ticks_to_last_probe = 50;
constexpr int ticks_between_requests = 4;
/// Heartbeats bring a round trip more often than this.
constexpr int ticks_of_cover = 12;
/// A probe keeps its socket for at least this long, and until it times out if no other needs it.
constexpr Duration shortest_life = 25ms;

}  // namespace

void PathProber::regroup() {
  grouped_at_change_ = roster_.changes();
  for (auto& [address, path] : paths_) path.ranks.clear();
  for (Rank rank = 0; rank < roster_.size(); ++rank) {
    paths_[roster_[rank].endpoint.address].ranks.push_back(rank);
  }
  std::uint64_t phase = config_.rank;
  for (auto& [address, path] : paths_) path.phase = ++phase;
}

bool PathProber::is_awaited(const Path& path) const {
  return std::ranges::any_of(path.ranks,
                             [this](Rank rank) { return detector_.is_worth_probing(rank); });
}

bool PathProber::needs_last_probe(const Path& path) const {
  if (path.unanswered_since == never) return false;
  const Time due = path.unanswered_since + ticks_to_last_probe * config_.tick();
  return path.probed_at < due && due <= clock_.awake();
}

/// Between its last probe and the earliest verdict, there is no time to wait for a turn to ask.
bool PathProber::is_nearly_lost(const Path& path) const {
  if (path.unanswered_since == never) return false;
  const Duration unanswered = clock_.awake() - path.unanswered_since;
  return unanswered >= ticks_to_last_probe * config_.tick() &&
         unanswered < config_.lose_after() - ticks_in_a_period * config_.tick();
}

void PathProber::note_round_trip(Rank rank, Time asked_at) {
  Time& crossed_at = paths_[roster_[rank].endpoint.address].crossed_at;
  crossed_at = std::max(crossed_at, asked_at);
}

Time PathProber::note_asked_by(Rank rank) {
  Path& path = paths_[roster_[rank].endpoint.address];
  path.asked_until = clock_.awake() + ticks_in_a_period * config_.pace();
  return path.proved_at;
}

/// The path stays unanswered, so that this node goes on asking and sends no more probes.
void PathProber::note_vouched(Rank rank, Time at) {
  for (const Rank each : paths_[roster_[rank].endpoint.address].ranks)
    detector_.note_path(each, at);
}

void PathProber::handle_tick(absl::FunctionRef<void(Rank, Duration)> ask_for_call) {
  const Time now = clock_.awake();
  if (grouped_at_change_ != roster_.changes()) regroup();
  std::erase_if(probes_, [&](const auto& entry) {
    const Probe& probe = entry.second;
    // A busy process may take seconds to get to a knock, and a late answer still counts.
    const Duration life = probe.has_knocked ? config_.longest_hiccup() : config_.connect_timeout();
    return now - probe.began.awake >= life || paths_[probe.address].unanswered_since == never;
  });
  most_probes_ = config_.sockets.probes;
  shared_.round_trip = detector_.round_trip();

  // Ticks that came late are made up for.
  const auto period =
      static_cast<std::uint64_t>(ticks_in_a_period * config_.tick() / config_.pace());
  const std::uint64_t elapsed =
      ticked_at_ == never
          ? 1
          : std::max<std::int64_t>((now - ticked_at_ + config_.pace() / 2) / config_.pace(), 1);
  ticked_at_ = now;
  ticks_ += elapsed;
  for (auto& [address, path] : paths_) {
    const Duration since_crossed = clock_.wall() - path.crossed_at;
    const bool was_covered = std::exchange(
        path.is_covered, since_crossed < ticks_of_cover * config_.pace() + detector_.round_trip());
    if (was_covered && !path.is_covered) path.phase = period - ticks_ % period;
    const bool has_its_turn = (ticks_ + path.phase) % period < elapsed;
    const bool is_wanted = is_awaited(path);
    const bool may_ask = is_wanted && ((ticks_ + path.phase) % ticks_between_requests < elapsed ||
                                       is_nearly_lost(path));
    if (!is_wanted && now >= path.asked_until) {
      path.unanswered_since = never;
    } else if (address == roster_.self().endpoint.address) {
      note_proof(path, clock_.wall());
    } else if (path.is_covered) {
      note_proof(path, path.crossed_at);
      // Only a probe shows whether there is a proxy.
      if (has_its_turn && !path.is_direct && trusts_handshakes()) enqueue(address, path);
    } else if (path.unanswered_since == never ? has_its_turn : needs_last_probe(path)) {
      enqueue(address, path);
    } else if (may_ask && path.unanswered_since < now - ticks_between_requests * config_.pace() -
                                                      detector_.round_trip()) {
      ask_for_call(choose_target(path), now - path.unanswered_since);
      // With a longer timeout at this end, or a wait that goes on after the verdict.
      if (now - path.probed_at > ticks_to_last_probe * config_.tick()) enqueue(address, path);
    }
    excuse_delay(path);
  }
  // A probe for another rank's sake must not hold up a verdict of this one's.
  std::stable_partition(queue_.begin(), queue_.end(),
                        [this](const Address& address) { return is_awaited(paths_[address]); });
}

/// A probe that waits for a socket, or for this thread to get a core, is no evidence. So a path
/// is never older than it would be if its first and last probes had gone out on time.
void PathProber::excuse_delay(const Path& path) {
  const Time now = clock_.wall();
  Time at{};
  if (path.unanswered_since == never) {
    at = now - (ticks_in_a_period + 1) * config_.tick();
  } else if (needs_last_probe(path)) {
    at = now - (ticks_in_a_period + ticks_to_last_probe + 2) * config_.tick();
    // On time, a call back would have had as long to come. A probe that knocks takes two trips.
    if (path.is_queued && clock_.awake() - path.unanswered_since > config_.longest_hiccup())
      at += 2 * detector_.round_trip();
  }
  for (const Rank rank : path.ranks) detector_.note_path(rank, at);
}

void PathProber::enqueue(const Address& address, Path& path) {
  if (!std::exchange(path.is_queued, true)) queue_.push_back(address);
}

void PathProber::handle_turn() {
  auto next = queue_.begin();
  while (next != queue_.end() && deadline() <= clock_.awake()) {
    if (probes_.size() >= most_probes_) evict_oldest();
    if (start(*next, paths_[*next])) ++next;
  }
  queue_.erase(queue_.begin(), next);
}

/// There is no socket to wait for its answer on, so the handshake has to do.
void PathProber::evict_oldest() {
  const Probe probe = std::move(probes_.extract(probes_.begin()).mapped());
  if (probe.has_knocked && has_direct_path_ && trusts_handshakes())
    note_proof(paths_[probe.address], probe.began.wall);
}

Time PathProber::deadline() const {
  if (queue_.empty()) return never;
  if (probes_.size() < most_probes_) return clock_.awake();
  // Behind a proxy only the far process can answer, and it may be waiting for a core.
  const Duration life = trusts_handshakes() ? shortest_life : 18 * config_.pace();
  return probes_.begin()->second.began.awake + life + detector_.round_trip() * 3 / 2;
}

/// A port that is closed, or whose process has stopped accepting, says nothing of its neighbours.
Rank PathProber::choose_target(Path& path) const {
  if (path.unanswered_since != never) ++path.target;
  for (std::size_t skipped = 0; skipped < path.ranks.size(); ++skipped, ++path.target) {
    const Rank rank = path.ranks[path.target % path.ranks.size()];
    if (!detector_.is_suspected(rank) && !roster_.has_left(rank)) break;
  }
  return path.ranks[path.target % path.ranks.size()];
}

/// Returns false if it has to wait for another probe's descriptor. With none to wait for, the path
/// stays unproven, since only a proof may put off a verdict.
bool PathProber::start(const Address& address, Path& path) {
  Opened opened = path.ranks.empty() ? Opened{} : host_.dial(roster_[choose_target(path)].endpoint);
  const DialFailure failure = DialFailure::of(opened.error, {});
  const bool is_short = failure.kind == DialFailure::Kind::local;
  if (is_short && !probes_.empty()) {
    most_probes_ = probes_.size();
    return false;
  }
  shortage_ = is_short ? "; this process cannot probe: " + failure.why : "";
  path.is_queued = path.has_connected = false;
  path.probed_at = clock_.awake();
  path.unanswered_since = std::min(path.unanswered_since, path.probed_at);
  if (!opened.socket) return true;
  opened.socket->abort();
  opened.socket->watch(health_loop, ++last_token_, true);
  probes_.emplace(last_token_, Probe{std::move(opened.socket), address, clock_.now()});
  return true;
}

bool PathProber::handle_socket(Token token) {
  auto entry = probes_.extract(token);
  if (!entry) return false;
  Probe& probe = entry.mapped();
  Socket& socket = *probe.socket;
  Path& path = paths_[probe.address];
  if (probe.has_knocked) {
    wire::ProbeAnswer answer{.knock = {}};
    const iovec into = iovec_of(wire::writable_bytes_of(answer));
    const std::size_t bytes = socket.read({&into, 1}).bytes;
    if (bytes > 0) note_proof(path, probe.began.wall);
    if (bytes < sizeof answer || answer.knock != wire::probe_knock) return true;
    path.is_direct = answer.port == probe.port && answer.has_large_packets == 0;
    has_direct_path_ = has_direct_path_ || path.is_direct;
    if (!path.is_direct) shared_.is_proxied = true;
  } else if (socket.is_connected() && path.is_direct && trusts_handshakes()) {
    note_proof(path, probe.began.wall);
  } else if (const iovec knock = iovec_of({&wire::probe_knock, 1});
             socket.write({&knock, 1}).bytes > 0) {
    probe.port = socket.ports().local;
    probe.has_knocked = true;
    path.has_connected = trusts_handshakes();
    probe.began = clock_.now();
    socket.watch(health_loop, token, false);
    probes_.insert(std::move(entry));
  }
  return true;
}

void PathProber::note_proof(Path& path, Time at) {
  path.unanswered_since = never;
  path.has_connected = false;
  path.proved_at = std::max(path.proved_at, at);
  for (const Rank rank : path.ranks) detector_.note_path(rank, at);
}

void PathProber::stop() {
  queue_.clear();
  probes_.clear();
}

}  // namespace landfall::protocol
