#include "membership/history.hpp"

#include <algorithm>
#include <map>

namespace landfall::membership {
namespace {

auto* find_in(auto& jobs, const wire::Run& run) {
  const auto job = std::ranges::find(jobs.rbegin(), jobs.rend(), run, &Job::run);
  return job == jobs.rend() ? nullptr : &*job;
}

}  // namespace

void History::apply(const Entry& entry) {
  length_ += entry.indices();
  if (entry.kind == Entry::Kind::abort) {
    if (!abort_) abort_ = entry;
    return;
  }
  if (entry.kind == Entry::Kind::found) {
    if (!entry.members.empty()) jobs_.emplace_back(entry.members, entry.number, entry.text);
    return;
  }
  std::map<wire::Run, Roster> by_run;
  for (const wire::Member& member : entry.members) by_run[member.run].push_back(member);
  for (auto& [run, members] : by_run) {
    if (Job* const job = find_in(jobs_, run))
      job->record({entry.kind, std::move(members), entry.number, entry.text});
  }
}

std::vector<std::reference_wrapper<const Job>> History::newest_jobs() const {
  return {jobs_.end() - std::min<std::ptrdiff_t>(std::ssize(jobs_), 4), jobs_.end()};
}

const Job* History::job_of(std::uint64_t stage) const {
  const auto job = std::ranges::find(jobs_, stage, &Job::stage);
  return job == jobs_.end() ? nullptr : find(job->run());
}

const Job* History::find(const wire::Run& run) const { return find_in(jobs_, run); }

}  // namespace landfall::membership
