#include "membership/suspicion.hpp"

#include <algorithm>
#include <tuple>

namespace landfall::membership {
namespace {

constexpr unsigned incidents_to_convict = 3;

std::size_t count_hosts(const Roster& processes) {
  std::set<decltype(wire::Endpoint::address)> hosts;
  for (const wire::Member& process : processes) hosts.insert(process.endpoint.address);
  return hosts.size();
}

/// By hosts, unless the job has only one.
bool are_most_of(const Roster& all, const Roster& some) {
  const std::size_t hosts = count_hosts(all);
  return hosts > 1 ? 2 * count_hosts(some) > hosts : 2 * some.size() > all.size();
}

}  // namespace

void Suspicion::count(const Job& job, std::span<const Break> breaks, Clock::time_point now) {
  if (job.checkpoint() && job.checkpoint()->view > counted_view_) *this = {};
  counted_view_ = job.view().number;
  const auto blame = [&](const wire::Member& one, const wire::Member& other) {
    blames_[one.life].push_back({other.life, now});
    partner_hosts_[one.endpoint.address].insert(other.endpoint.address);
  };
  for (const Break& each : breaks) {
    blame(job.roster()[each.from], job.roster()[each.to]);
    blame(job.roster()[each.to], job.roster()[each.from]);
  }
}

Suspicion::Case Suspicion::case_against(const wire::Member& process, Clock::duration apart) {
  std::set<std::uint64_t> partners;
  unsigned incidents = 0;
  Clock::time_point last_incident{};
  for (const Blame& blame : blames_[process.life]) {
    partners.insert(blame.partner);
    if (incidents > 0 && blame.at - last_incident <= apart) continue;
    ++incidents;
    last_incident = blame.at;
  }
  return {partner_hosts_[process.endpoint.address].size(), partners.size(), incidents,
          process.rank};
}

std::map<Rank, Suspicion::Case> Suspicion::causes_of(const Job& job, std::span<const Break> breaks,
                                                     Clock::duration apart) {
  std::map<Rank, Case> cases;
  std::map<Rank, Case> causes;
  for (const Break& each : breaks) {
    for (const Rank rank : {each.from, each.to}) {
      if (!cases.contains(rank)) cases[rank] = case_against(job.roster()[rank], apart);
    }
    const Case& cause = std::max(cases[each.from], cases[each.to]);
    causes[cause.rank] = cause;
  }
  return causes;
}

std::vector<wire::Member> Suspicion::judge(const Job& job, const std::vector<Break>& breaks,
                                           Clock::time_point now, Clock::duration apart) {
  Suspicion with_these = *this;
  if (counted_view_ < job.view().number) with_these.count(job, breaks, now);
  const std::map<Rank, Case> causes = with_these.causes_of(job, breaks, apart);
  Roster culprits;
  for (const auto& cause : causes) culprits.push_back(job.roster()[cause.first]);
  // A fault that would take so many culprits has hit all alike, as an outage of the network does.
  if (are_most_of(job.holders(), culprits)) return {};
  *this = std::move(with_these);

  std::vector<wire::Member> convicts;
  std::set<std::uint64_t> surely_at_fault;
  for (const auto& [rank, cause] : causes) {
    if (cause.incidents < incidents_to_convict) continue;
    convicts.push_back(job.roster()[rank]);
    convictions_[convicts.back().endpoint.address].insert(counted_view_);
    // Of a pair that has failed only with each other, the wrong one may go. The other keeps its
    // record, so it goes at its next break, and costs the job no second partner.
    if (cause.partner_hosts > 1 || cause.partners > 1) surely_at_fault.insert(convicts.back().life);
  }
  for (auto& [life, blames] : blames_)
    std::erase_if(blames,
                  [&](const Blame& each) { return surely_at_fault.contains(each.partner); });
  return convicts;
}

bool Suspicion::shuns(const Job& job, const wire::Member& process) const {
  if (job.checkpoint() && job.checkpoint()->view > counted_view_) return false;
  const auto convictions = convictions_.find(process.endpoint.address);
  return convictions != convictions_.end() && convictions->second.size() > 1;
}

}  // namespace landfall::membership
