#include "membership/job.hpp"

namespace landfall::membership {

void Job::apply(Entry::Kind kind, const wire::Member& member) {
  if (member.rank >= size()) return;
  wire::Member& present = roster_[member.rank];
  if (kind == Entry::Kind::finish) {
    if (member.life == present.life) has_finished_[member.rank] = true;
    return;
  }
  const wire::Member next = kind == Entry::Kind::retire ? wire::vacancy_after(member) : member;
  if (!next.supersedes(present)) return;
  if (!present.is_vacancy() || wire::vacancy_behind(next).supersedes(present)) ++endings_;
  if (kind == Entry::Kind::replace) replacements_.insert(member.life);
  present = next;
  has_finished_[member.rank] = false;
}

std::vector<wire::Member> Job::holders() const {
  std::vector<wire::Member> holders;
  for (Rank rank = 0; rank < size(); ++rank) {
    if (is_held(rank)) holders.push_back(roster_[rank]);
  }
  return holders;
}

std::vector<wire::Member> Job::vacancies() const {
  std::vector<wire::Member> vacancies;
  for (const wire::Member& member : roster_) {
    if (member.is_changed()) vacancies.push_back(wire::vacancy_behind(member));
  }
  return vacancies;
}

}  // namespace landfall::membership
