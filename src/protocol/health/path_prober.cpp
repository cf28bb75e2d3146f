#include "protocol/health/path_prober.hpp"

#include <algorithm>

#include "protocol/base/handshakes.hpp"

namespace landfall::protocol {
namespace {

constexpr int ticks_in_a_period = 20;
constexpr int ticks_to_last_probe = 50;
constexpr int ticks_between_retries = 2;
/// Beyond the share of each tick in the regular probes.
constexpr std::size_t spare_probes_in_a_tick = 4;
/// A probe keeps its socket for at least this long, and for a period if no other needs it.
constexpr Duration shortest_life = 25ms;

}  // namespace

void PathProber::regroup() {
  grouped_at_change_ = roster_.changes();
  for (auto& [address, path] : paths_) path.ranks.clear();
  for (Rank rank = 0; rank < roster_.size(); ++rank) {
    paths_[roster_[rank].endpoint.address].ranks.push_back(rank);
  }
}

bool PathProber::is_awaited(const Path& path) const {
  return std::ranges::any_of(path.ranks, [this](Rank rank) { return detector_.is_awaited(rank); });
}

bool PathProber::needs_last_probe(const Path& path) const {
  if (path.unanswered_since == never) return false;
  const Time due = path.unanswered_since + ticks_to_last_probe * config_.tick();
  return path.probed_at < due && due <= clock_.awake();
}

void PathProber::handle_tick() {
  const Time now = clock_.awake();
  if (grouped_at_change_ != roster_.changes()) regroup();
  std::erase_if(probes_, [&](const auto& entry) {
    return now - entry.second.began.awake > ticks_in_a_period * config_.tick();
  });

  std::vector<std::pair<Time, const Address*>> retries;
  // Ticks that came late are made up for.
  const auto period =
      static_cast<std::uint64_t>(ticks_in_a_period * config_.tick() / config_.pace());
  const std::uint64_t elapsed =
      ticked_at_ == never
          ? 1
          : std::max<std::int64_t>((now - ticked_at_ + config_.pace() / 2) / config_.pace(), 1);
  ticked_at_ = now;
  std::uint64_t phase = (ticks_ += elapsed) + config_.rank;
  for (auto& [address, path] : paths_) {
    const bool has_its_turn = ++phase % period < elapsed;
    if (!is_awaited(path)) {
      path.unanswered_since = never;
    } else if (address == roster_.self().endpoint.address) {
      note_proof(path, clock_.wall());
    } else if (path.unanswered_since == never ? has_its_turn : needs_last_probe(path)) {
      enqueue(address, path);
    } else if (path.unanswered_since != never &&
               now - path.probed_at >= ticks_between_retries * config_.pace()) {
      retries.emplace_back(path.probed_at, &address);
    }
    excuse_delay(path);
  }

  std::ranges::sort(retries, {},
                    [](const auto& retry) { return std::tie(retry.first, *retry.second); });
  for (const auto& [probed_at, address] : retries) {
    if (queue_.size() >= paths_.size() / period + spare_probes_in_a_tick) break;
    enqueue(*address, paths_[*address]);
  }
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
  }
  for (const Rank rank : path.ranks) detector_.note_path(rank, at);
}

void PathProber::enqueue(const Address& address, Path& path) {
  if (!std::exchange(path.is_queued, true)) queue_.push_back(address);
}

void PathProber::handle_turn() {
  auto next = queue_.begin();
  for (; next != queue_.end() && deadline() <= clock_.awake(); ++next) {
    if (probes_.size() >= config_.sockets.probes) probes_.erase(probes_.begin());
    start(*next, paths_[*next]);
  }
  queue_.erase(queue_.begin(), next);
}

Time PathProber::deadline() const {
  if (queue_.empty()) return never;
  if (probes_.size() < config_.sockets.probes) return clock_.awake();
  return probes_.begin()->second.began.awake + shortest_life;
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

void PathProber::start(const Address& address, Path& path) {
  path.is_queued = false;
  if (path.ranks.empty()) return;
  Opened opened = host_.dial(roster_[choose_target(path)].endpoint);
  path.probed_at = clock_.awake();
  path.unanswered_since = std::min(path.unanswered_since, path.probed_at);
  if (opened.socket) {
    opened.socket->abort();
    opened.socket->watch(health_loop, ++last_token_, true);
    probes_.emplace(last_token_, Probe{std::move(opened.socket), address, clock_.now()});
  } else if (DialFailure::of(opened.error, {}).kind == DialFailure::Kind::local) {
    note_proof(path, clock_.wall());  // This node's own shortage is not the peer's fault.
  }
}

bool PathProber::handle_socket(Token token) {
  const auto entry = probes_.extract(token);
  if (!entry) return false;
  const Probe& probe = entry.mapped();
  if (probe.socket->is_connected()) note_proof(paths_[probe.address], probe.began.wall);
  return true;
}

void PathProber::note_proof(Path& path, Time at) {
  path.unanswered_since = never;
  for (const Rank rank : path.ranks) detector_.note_path(rank, at);
}

void PathProber::stop() {
  queue_.clear();
  probes_.clear();
}

}  // namespace landfall::protocol
