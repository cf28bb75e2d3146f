#include "membership/suspicion.hpp"

#include <algorithm>
#include <tuple>

namespace landfall::membership {
namespace {

constexpr unsigned incidents_to_convict = 3;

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

std::vector<wire::Member> Suspicion::judge(const Job& job, const std::vector<Break>& breaks,
                                           Clock::time_point now, Clock::duration apart) {
  if (counted_view_ < job.view().number) count(job, breaks, now);
  std::map<Rank, Case> cases;
  std::set<Rank> causes;
  for (const Break& each : breaks) {
    for (const Rank rank : {each.from, each.to}) {
      if (!cases.contains(rank)) cases[rank] = case_against(job.roster()[rank], apart);
    }
    causes.insert(std::max(cases[each.from], cases[each.to]).rank);
  }
  std::vector<wire::Member> convicts;
  std::set<std::uint64_t> surely_at_fault;
  for (const Rank rank : causes) {
    if (cases[rank].incidents < incidents_to_convict) continue;
    convicts.push_back(job.roster()[rank]);
    // Of a pair that has failed only with each other, the wrong one may go. The other keeps its
    // record, so it goes at its next break, and costs the job no second partner.
    if (cases[rank].partner_hosts > 1 || cases[rank].partners > 1)
      surely_at_fault.insert(convicts.back().life);
  }
  for (auto& [life, blames] : blames_)
    std::erase_if(blames,
                  [&](const Blame& each) { return surely_at_fault.contains(each.partner); });
  return convicts;
}

}  // namespace landfall::membership
