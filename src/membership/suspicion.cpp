#include "membership/suspicion.hpp"

#include <algorithm>
#include <tuple>

namespace landfall::membership {
namespace {

constexpr unsigned incidents_to_convict = 3;

}  // namespace

void Suspicion::count(const Job& job, std::span<const Break> breaks, Clock::time_point now,
                      Clock::duration apart) {
  if (job.checkpoint() && job.checkpoint()->view > counted_view_) records_.clear();
  counted_view_ = job.view().number;
  for (const Break& each : breaks) {
    for (const Rank rank : {each.from, each.to}) {
      Record& record = records_[job.roster()[rank].life];
      ++record.breaks;
      if (record.incidents > 0 && now - record.last_incident <= apart) continue;
      ++record.incidents;
      record.last_incident = now;
    }
  }
}

/// Of a pair that has failed only with each other, the wrong one may go. The other keeps its
/// record, so it goes at its next break, and costs the job no second partner.
std::vector<wire::Member> Suspicion::judge(const Job& job, std::vector<Break> breaks,
                                           Clock::time_point now, Clock::duration apart) {
  if (counted_view_ < job.view().number) count(job, breaks, now, apart);
  std::vector<wire::Member> convicts;
  for (;;) {
    std::tuple<unsigned, unsigned, Rank> worst{};
    for (const Break& each : breaks) {
      for (const Rank rank : {each.from, each.to}) {
        const Record& record = records_[job.roster()[rank].life];
        worst = std::max(worst, {record.incidents, record.breaks, rank});
      }
    }
    if (std::get<0>(worst) < incidents_to_convict) return convicts;
    const Rank rank = std::get<2>(worst);
    convicts.push_back(job.roster()[rank]);
    std::erase_if(breaks,
                  [rank](const Break& each) { return each.from == rank || each.to == rank; });
  }
}

}  // namespace landfall::membership
