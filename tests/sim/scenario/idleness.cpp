#include "tests/sim/scenario/idleness.hpp"

namespace landfall::sim {
namespace {

constexpr Duration window = 3900ms;
/// They must not be whole ticks apart, or each could fall on the dials that a tick starts.
constexpr int samples_in_a_window = 11;
/// Five a second.
constexpr std::uint64_t dials_for_an_absent_rank = 20;

struct Usage {
  Application* application;
  std::uint64_t dials_before;
  /// The fewest at any sample, which leaves out the dials that are in flight at the others.
  std::uint32_t sockets;
};

std::uint64_t allowed_dials(Cluster& cluster, const Life& life) {
  const History& history = cluster.stage().history;
  std::vector<bool> is_awaited(history.size, life.watches);
  for (const Record* record : life.records) {
    if (record->done) continue;
    for (const Rank rank : history.involved_in(*record)) is_awaited[rank] = true;
  }
  // A message that came early involves its sender, since it must be dropped if that is lost.
  for (const Record& record : history.records) {
    if (record.is_send() && !record.done && record.peer() == life.rank)
      is_awaited[record.life->rank] = true;
  }
  std::uint64_t dials = 0;
  for (Rank rank = 0; rank < history.size; ++rank) {
    if (rank == life.rank) continue;
    const Life& peer = cluster.latest(rank).life();
    // A rank that has yet to readmit this one is asked again, as one that is gone is.
    const bool is_absent = !peer.is_active() || history.is_superseded(life, {}) ||
                           (is_awaited[rank] && !history.are_in_session(life, peer));
    if (is_absent) dials += dials_for_an_absent_rank;
  }
  return dials;
}

/// Runs for one window.
Verdict measure(Cluster& cluster) {
  std::vector<Usage> usages;
  for (Application& application : cluster.applications()) {
    if (application.life().crashed) continue;
    const Station& station = application.station();
    usages.push_back({&application, station.dials, station.open_sockets});
  }
  for (int i = 0; i < samples_in_a_window; ++i) {
    cluster.stage().world.run_for(window / samples_in_a_window);
    for (Usage& usage : usages) {
      usage.sockets = std::min(usage.sockets, usage.application->station().open_sockets);
    }
  }
  Verdict verdict;
  // A neighbour keeps its health and control connections, and one each way for urgent channels.
  const std::uint32_t for_a_neighbour = cluster.habits().has_urgent_channels ? 4 : 2;
  const std::uint32_t idle_sockets = for_a_neighbour * 2 * cluster.config().watched_each_way + 4;
  for (const auto& [application, dials_before, sockets] : usages) {
    const Life& life = application->life();
    const std::uint64_t dials = application->station().dials - dials_before;
    const std::uint64_t idle_dials = allowed_dials(cluster, life);
    if (sockets <= idle_sockets && dials <= idle_dials) continue;
    verdict.add("settles", "{} holds {} sockets and dials {} times in {} s; idle is {} and {}",
                life.name(), sockets, dials, seconds(window), idle_sockets, idle_dials);
  }
  return verdict;
}

}  // namespace

Verdict wait_until_idle(Cluster& cluster, Duration patience) {
  const World& world = cluster.stage().world;
  const Time limit = world.now() + patience;
  Verdict verdict = measure(cluster);
  while (!verdict.violations.empty() && world.now() < limit) verdict = measure(cluster);
  return verdict;
}

}  // namespace landfall::sim
