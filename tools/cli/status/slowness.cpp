#include "cli/status/slowness.hpp"

#include <algorithm>
#include <array>
#include <functional>
#include <set>

namespace landfall::cli::status {
namespace {

/// Of the time. Smaller differences are within the noise of a few hundred samples.
constexpr double telling_share = 0.25;
/// A slow link has its queue for this many times as long as other ranks need for as much data.
constexpr double slowdown = 4;
/// Delayed acknowledgements can add nearly this much to TCP's estimate of a round trip.
constexpr double round_trip_noise_s = 0.1;

/// Of two middle values, it takes the one that `order` puts first.
template <typename Load>
double median(const std::vector<Load>& loads, auto share, auto order) {
  std::vector<double> shares;
  shares.reserve(loads.size());
  for (const Load& load : loads) shares.push_back(std::invoke(share, load));
  std::ranges::sort(shares, order);
  return shares.empty() ? 0 : shares[(shares.size() - 1) / 2];
}

/// A link also has a queue when its host's interface is simply full, as at a hub. So the data of
/// the port's other queued links counts too, and other ranks must be seen to move as much with
/// ease.
bool is_outdone(const LinkLoad& link, const Port& own, const std::vector<Port>& ports) {
  double queued_bytes_per_second = 0;
  for (const LinkLoad* other : own.links)
    queued_bytes_per_second +=
        other->bytes_per_second * std::min(other->congested / link.congested, 1.0);
  int better = 0;
  int alike = 0;
  for (const Port& port : ports) {
    if (&port == &own || port.bytes_per_second <= 0.75 * queued_bytes_per_second) continue;
    const bool is_better = port.bytes_per_second * link.congested >
                           slowdown * queued_bytes_per_second * std::min(port.congested, 1.0);
    ++(is_better ? better : alike);
  }
  return better > alike;
}

std::vector<LinkLoad> find_slow_links(const JobLoad& job) {
  const std::vector<Port> senders = ports_of(job, &LinkLoad::from);
  const std::vector<Port> receivers = ports_of(job, &LinkLoad::to);
  std::vector<LinkLoad> slow;
  const double typical_round_trip_s = median(job.links, &LinkLoad::round_trip_s, std::less{});
  for (const LinkLoad& link : job.links) {
    const bool is_narrow = link.congested >= telling_share &&
                           is_outdone(link, senders[link.from], senders) &&
                           is_outdone(link, receivers[link.to], receivers);
    const bool is_long = link.awaited >= telling_share && link.bytes_per_second > 0 &&
                         link.round_trip_s > slowdown * typical_round_trip_s + round_trip_noise_s;
    if (is_narrow || is_long) slow.push_back(link);
  }
  std::ranges::stable_sort(slow, std::greater{}, &LinkLoad::congested);
  // Acknowledgements wait in a queue too, so both directions look slow when one is.
  std::set<std::pair<Rank, Rank>> pairs;
  std::erase_if(slow, [&](const LinkLoad& link) {
    return !pairs.insert(std::minmax(link.from, link.to)).second;
  });
  return slow;
}

/// Workers that have time to spare hold nobody up, even if the other ranks' have more.
double excess(const SlowRank& rank) {
  const double own = rank.load.*rank.sign;
  if (rank.sign == &RankLoad::waiting) return rank.typical - own;
  return own >= 1 - telling_share ? own - rank.typical : 0;
}

/// For each rank, the share for which two others, at least, wait for it. One alone may be a rank
/// that has little to do.
std::vector<double> waiting_of_waiters(const JobLoad& job) {
  std::vector<double> longest(job.size);
  std::vector<double> second(job.size);
  for (const LinkLoad& link : job.links) {
    second[link.to] = std::max(second[link.to], std::min(longest[link.to], link.awaited));
    longest[link.to] = std::max(longest[link.to], link.awaited);
  }
  return second;
}

/// Empty unless two ranks have reported tasks.
std::optional<double> typical_pace(const JobLoad& job) {
  std::vector<wire::Work> work;
  for (const RankLoad& load : job.ranks) {
    if (load.work.has_tasks()) work.push_back(load.work);
  }
  if (work.size() < 2) return std::nullopt;
  return median(work, &wire::Work::pace, std::less{});
}

}  // namespace

std::vector<Port> ports_of(const JobLoad& job, Rank LinkLoad::*end) {
  std::vector<Port> ports(job.size);
  for (const LinkLoad& link : job.links) {
    Port& port = ports[link.*end];
    port.bytes_per_second += link.bytes_per_second;
    port.congested += link.congested;
    port.links.push_back(&link);
  }
  return ports;
}

// Waiting spreads from a slow rank to all others, so the culprit is the one that does not wait.
// That takes a step for each hop, and until then it stands out only among those that wait for it.
// In a runtime that posts receives far ahead every rank always waits, and it is the one without a
// free worker.
Slowness find_slowness(const JobLoad& job) {
  Slowness found{.links = find_slow_links(job)};
  if (job.is_too_short) return found;
  std::vector<double> awaited(job.size);
  for (const LinkLoad& link : job.links) awaited[link.to] += link.awaited;
  // The ends of a slow link are late through no fault of their own.
  for (const LinkLoad& link : found.links) awaited[link.from] = awaited[link.to] = 0;

  const RankLoad typical{.waiting = median(job.ranks, &RankLoad::waiting, std::greater{}),
                         .busy = median(job.ranks, &RankLoad::busy, std::less{}),
                         .awake = median(job.ranks, &RankLoad::awake, std::less{}),
                         .active = median(job.ranks, &RankLoad::active, std::less{})};
  const std::vector<double> waiters = waiting_of_waiters(job);
  const auto lead = [&](const RankLoad& load) { return waiters[load.rank] - load.waiting; };
  // Ranks that collect results wait for all the others alike.
  const double typical_lead = std::max(median(job.ranks, lead, std::greater{}), 0.0);
  const std::optional<double> pace = typical_pace(job);
  std::vector<SlowRank> lagging;
  for (const RankLoad& load : job.ranks) {
    if (awaited[load.rank] < telling_share) continue;
    const bool has_a_pace = pace && load.work.has_tasks();
    if (has_a_pace && load.work.is_slow(*pace)) {
      lagging.push_back({load, nullptr, *pace});
      continue;
    }
    // A few short tasks say nothing of a long one that has yet to end.
    const bool is_busy = has_a_pace && load.work.spent_ns >= job.seconds * 1e9 * telling_share;
    std::vector<SlowRank>& list = is_busy ? found.busy_ranks : found.ranks;
    const auto by = [&](double RankLoad::*sign) { return SlowRank{load, sign, typical.*sign}; };
    const std::array signs{by(&RankLoad::waiting), by(&RankLoad::busy), by(&RankLoad::awake),
                           by(&RankLoad::active)};
    const SlowRank& rank = *std::ranges::max_element(signs, {}, excess);
    const double least = std::max(telling_share, load.noise);
    if (excess(rank) >= least) {
      list.push_back(rank);
    } else if (lead(load) - typical_lead >= least &&
               load.waiting < typical.waiting + telling_share / 2) {
      list.push_back({load, &RankLoad::waiting, waiters[load.rank], true});
    }
  }
  const auto in_tasks = [](const RankLoad& load) {
    const wire::Work& work = load.work;
    return static_cast<double>(work.spent_ns) / std::max(static_cast<double>(work.elapsed_ns), 1.0);
  };
  const double typical_in_tasks = median(job.ranks, in_tasks, std::less{});
  for (SlowRank& rank : found.busy_ranks)
    rank.has_more_tasks = in_tasks(rank.load) >= typical_in_tasks + telling_share / 2;
  std::ranges::stable_sort(found.ranks, std::greater{}, excess);
  std::ranges::stable_sort(found.busy_ranks, std::greater{}, excess);
  std::ranges::stable_sort(lagging, std::greater{},
                           [](const SlowRank& rank) { return rank.load.work.hosts_pace(); });
  found.ranks.insert(found.ranks.begin(), lagging.begin(), lagging.end());
  return found;
}

}  // namespace landfall::cli::status
