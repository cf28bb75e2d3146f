// What a job can tell whether or not it has been summed up.

#include <algorithm>

#include "membership/job.hpp"
#include "wire/codec.hpp"

namespace landfall::membership {
namespace {

Fate::Place place_of(const wire::Member& member) {
  return {member.generation, member.is_vacancy()};
}

}  // namespace

Entry Job::summary_entry() const {
  Summary summary{program_, view_.number, checkpoint_, has_workers()};
  const auto note = [&](const wire::Member& process) {
    if (!process.is_vacancy()) summary.generations[process.life] = process.generation;
  };
  for (Rank rank = 0; rank < size(); ++rank) {
    const Fate fate = fate_of(rank);
    if (rank + 1 == size() || fate_of(rank + 1) != fate) summary.fates[rank + 1] = fate;
    if (fate.last != fate.founder || (has_workers() && fate.worker != fate.founder))
      note(founders_[rank]);
  }
  for (const Change& change : changes_) note(change.come);
  return {Entry::Kind::summary, {{.run = run_}}, stage_, wire::pack(summary)};
}

void Job::sum_up(Summary summary) {
  program_ = summary.program;
  view_.number = summary.views;
  checkpoint_ = summary.checkpoint;
  summary_ = std::move(summary);
}

void Job::forget_details() {
  if (summary_ && size() > 0) *this = Job(run_, stage_, std::move(*summary_));
}

Rank Job::founded_size() const { return summary_ ? summary_->fates.rbegin()->first : size(); }

bool Job::has_workers() const { return summary_ ? summary_->has_workers : !workers_.empty(); }

Fate Job::fate_of(Rank rank) const {
  if (summary_) return summary_->fates.upper_bound(rank)->second;
  return {place_of(founders_[rank]), workers_.empty() ? Fate::Place{} : place_of(workers_[rank]),
          place_of(roster_[rank]), has_dismissed(roster_[rank].life)};
}

std::optional<std::uint32_t> Job::generation_of(Rank rank, std::uint64_t life) const {
  if (summary_) {
    const auto known = summary_->generations.find(life);
    return known == summary_->generations.end() ? std::nullopt : std::optional(known->second);
  }
  const auto is_it = [life](const Change& change) { return change.come.life == life; };
  if (const auto change = std::ranges::find_if(changes_, is_it); change != changes_.end())
    return change->come.generation;
  return founders_[rank].life == life ? std::optional(founders_[rank].generation) : std::nullopt;
}

}  // namespace landfall::membership
