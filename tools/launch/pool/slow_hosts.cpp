#include "launch/pool/slow_hosts.hpp"

#include <algorithm>
#include <set>

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

constexpr auto life_of_a_report = 10min;
constexpr auto life_of_a_move = 1h;

/// The lower one, so that one host of two can be slow.
template <typename T>
T median(std::vector<T> values) {
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

bool overlap(const std::vector<Rank>& some, const std::vector<Rank>& others) {
  return std::ranges::find_first_of(some, others) != some.end();
}

}  // namespace

void SlowHosts::gather(std::span<const Report> reports, Calendar::time_point now) {
  std::map<Rank, double> handicaps;
  for (const Move& move : moves_) {
    if (move.handicap == 0) continue;
    for (const Rank rank : move.ranks)
      handicaps.try_emplace(rank, 1).first->second *= move.handicap / 100.0;
  }
  for (auto& [host, evidence] : hosts_) {
    evidence.earlier_ranks.swap(evidence.ranks);
    evidence.ranks.clear();
    evidence.work = {};
    evidence.has_a_busy_rank = false;
  }
  for (const Report& report : reports) {
    Evidence& evidence = hosts_[std::string(report.host)];
    evidence.ranks.push_back(report.rank);
    wire::Work work = report.work;
    if (const auto found = handicaps.find(report.rank); found != handicaps.end()) {
      work.expected_ns = static_cast<std::uint64_t>(
          std::min(static_cast<double>(work.expected_ns) * found->second, 1e18));
    }
    if (!work.has_tasks()) continue;
    evidence.work = evidence.work + work;
    evidence.has_a_busy_rank |= work.is_busy();
    if (evidence.weighed_at == Calendar::time_point{})
      evidence.weighed_at = now - Duration(work.elapsed_ns);
    evidence.pace = evidence.work.pace();
    evidence.reported_at = now;
  }
  absl::erase_if(hosts_, [](const auto& each) { return each.second.ranks.empty(); });
  for (auto& [host, evidence] : hosts_) {
    if (evidence.ranks != evidence.earlier_ranks) evidence.slow_for = evidence.well_for = {};
  }
}

/// One report counts for a third at most, since a pause shows as one that is long and slow.
bool SlowHosts::weigh(Evidence& evidence, double typical) const {
  const bool lags = evidence.work.lags(typical);
  const Duration time = evidence.reported_at - evidence.weighed_at;
  // Ranks that are nearly idle say nothing against one that is in a long task.
  if (lags && !evidence.has_a_busy_rank && time < patience_) return false;
  evidence.weighed_at = evidence.reported_at;
  const Duration weight = std::clamp<Duration>(time, 0s, patience_ / 3 + 1ns);
  if (!lags) evidence.well_for += weight;
  if (evidence.slow_for == 0s) {
    evidence.suspected_at = evidence.reported_at;
    evidence.is_known = false;
  }
  evidence.slow_for += lags && evidence.has_a_busy_rank ? weight : -2 * weight;
  evidence.slow_for = std::clamp<Duration>(evidence.slow_for, 0s, patience_);
  return evidence.slow_for == patience_;
}

std::vector<SlowHosts::Finding> SlowHosts::review(std::span<const Report> reports,
                                                  Calendar::time_point now) {
  gather(reports, now);
  forget_moves(now);
  std::vector<double> paces;
  std::vector<Calendar::time_point> times;
  for (const auto& [host, evidence] : hosts_) {
    if (now > evidence.reported_at + life_of_a_report) continue;
    paces.push_back(evidence.pace);
    times.push_back(evidence.reported_at);
  }
  if (paces.size() < 2) return {};
  const double typical = median(std::move(paces));
  const Calendar::time_point typical_at = median(std::move(times));
  std::vector<Finding> findings;
  for (auto& [host, evidence] : hosts_) {
    if (!evidence.work.has_tasks()) continue;
    // Hosts with longer tasks may have slowed down as much, and have yet to say so.
    if (!weigh(evidence, typical) || typical_at <= evidence.suspected_at) continue;
    const double slowdown = evidence.work.hosts_pace() / typical;
    findings.push_back({host, evidence.ranks, slowdown, !std::exchange(evidence.is_known, true),
                        blame_ranks(host, slowdown, now)});
    if (!findings.back().earlier_host.empty()) evidence.slow_for = {};
  }
  std::ranges::sort(findings, std::greater{}, &Finding::slowdown);
  return findings;
}

std::string SlowHosts::blame_ranks(const std::string& host, double slowdown,
                                   Calendar::time_point now) {
  const auto move = std::ranges::find_if(moves_, [&](const Move& each) {
    return each.handicap == 0 && each.host != host && overlap(each.ranks, hosts_.at(host).ranks);
  });
  if (move == moves_.end()) return {};
  move->handicap = static_cast<std::uint32_t>(100 * std::min(slowdown, 1e6));
  // The spare may have been slow too, so they get another chance, more and more seldom.
  move->forgotten_at = now + life_of_a_move * (1 << std::min<std::uint32_t>(moves_in_vain_++, 6));
  return move->host;
}

void SlowHosts::forget_moves(Calendar::time_point now) {
  if (moves_.empty()) return;
  std::set<Rank> doubtful;
  std::set<std::string_view> left;
  for (const Move& move : moves_) left.insert(move.host);
  for (const auto& [host, evidence] : hosts_) {
    if (evidence.well_for >= patience_ && !left.contains(host)) continue;
    doubtful.insert(evidence.ranks.begin(), evidence.ranks.end());
  }
  std::erase_if(moves_, [&](const Move& move) {
    const auto is_doubtful = [&](Rank rank) { return doubtful.contains(rank); };
    return now > move.forgotten_at ||
           (move.handicap == 0 && std::ranges::none_of(move.ranks, is_doubtful));
  });
}

/// A host that once kept pace is the likelier cause, so moves in vain do not use up its chance.
bool SlowHosts::may_move_from(const std::string& host) const {
  const std::size_t most = std::max<std::size_t>(2, hosts_.size() / 100);
  return moves_.size() < (hosts_.at(host).well_for >= patience_ / 3 ? 2 * most : most);
}

void SlowHosts::note_move(const std::string& host, std::vector<Rank> ranks,
                          Calendar::time_point now) {
  call_off(host);
  moves_.push_back({host, std::move(ranks), now + life_of_a_move});
}

void SlowHosts::call_off(const std::string& host) {
  std::erase_if(moves_, [&](const Move& move) { return move.handicap == 0 && move.host == host; });
}

}  // namespace landfall::launch
