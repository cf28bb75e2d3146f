#include "membership/job.hpp"

#include "landfall/view.hpp"
#include "membership/removing_commit.hpp"

namespace landfall::membership {

void Job::follow(const Entry& entry) {
  if (entry.is_a_stand_in()) return;
  if (entry.kind == Entry::Kind::view) return begin_view(entry.number);
  if (entry.kind == Entry::Kind::commit) return commit(entry.number, entry.text);
  if (entry.kind == Entry::Kind::plan) return follow_plan(entry);
  for (const wire::Member& member : entry.members) {
    apply(entry.kind, member);
    if (entry.kind == Entry::Kind::finish || entry.number == Entry::unknown) continue;
    const std::uint32_t last = member.generation - (entry.kind == Entry::Kind::replace ? 1 : 0);
    const std::uint32_t first = entry.number == Entry::declared ? 0 : last;
    std::erase_if(unwitnessed_, [&](const Ousted& each) {
      const wire::Member& process = each.process;
      return process.rank == member.rank && first <= process.generation &&
             process.generation <= last;
    });
  }
}

void Job::follow_plan(const Entry& entry) {
  for (const wire::Member& member : entry.members) {
    const Rank rank = member.rank;
    if (rank >= size() || member.life != roster_[rank].life ||
        member.generation != roster_[rank].generation || member.is_vacancy() != has_finished_[rank])
      continue;
    plan_.follow(entry, member);
    if (entry.number != static_cast<std::uint64_t>(Plan::Step::applied)) continue;
    is_view_spent_ = true;
    if (member.is_vacancy()) {
      has_finished_[rank] = false;
      plan_.forget(rank);
    } else {
      dismissed_.insert(member.life);
    }
  }
}

std::vector<Plan::Item> Job::notice() const {
  if (plan_.items().empty() || is_done()) return {};
  return plan_.due(holders().size());
}

std::vector<wire::Member> Job::changes_allowed_by(const wire::RankSet& leaving) const {
  std::vector<wire::Member> members;
  std::size_t due = 0;
  std::size_t allowed = 0;
  for (const Plan::Item& item : notice()) {
    const bool is_comer = item.member.is_vacancy();
    due += is_comer ? 0 : 1;
    if (!is_comer && !leaving.contains(item.member.rank)) continue;
    allowed += is_comer ? 0 : 1;
    members.push_back(item.member);
  }
  // The job may end once half have left, and a save that knew of fewer has skipped the folder.
  if (allowed < due && due == holders().size() / 2)
    std::erase_if(members, [](const wire::Member& member) { return !member.is_vacancy(); });
  return members;
}

void Job::begin_view(std::uint64_t number) {
  is_view_spent_ = false;
  view_ = {number, places(), endings_, checkpoint_, changes()};
  if (!checkpoint_ || checkpoint_->number < removing_commit) workers_ = view_.places;
  std::erase_if(unwitnessed_, [this](const Ousted& each) { return is_held(each.process.rank); });
}

void Job::record(const Entry& entry) {
  const std::uint64_t changes_before = changes();
  follow(entry);
  transcript_.add(entry);
  if (changes() != changes_before) length_at_last_change_ = transcript_.length();
}

void Job::apply(Entry::Kind kind, const wire::Member& member) {
  if (member.rank >= size()) return;
  wire::Member& present = roster_[member.rank];
  if (kind == Entry::Kind::finish) {
    if (member.life != present.life || member.generation != present.generation) return;
    if (is_held(member.rank)) {
      changes_.push_back({.gone = present, .has_closed = true});
      changed_at_[member.rank] = changes();
      plan_.forget(member.rank);
    }
    has_finished_[member.rank] = true;
    return;
  }
  const wire::Member next = kind == Entry::Kind::retire ? wire::vacancy_after(member) : member;
  if (!next.supersedes(present)) return;
  if (!present.is_vacancy() || wire::vacancy_behind(next).supersedes(present)) {
    ++endings_;
    if (present.is_vacancy() || !has_finished_[member.rank]) ++forced_endings_;
  }
  if (kind == Entry::Kind::replace) replacements_.insert(member.life);
  if (is_held(member.rank)) {
    unwitnessed_.push_back(
        {present, view_.number, is_in_view(present) ? std::optional(view_.changes) : std::nullopt});
  }
  if (has_dismissed(present.life)) {
    left_.insert(member.rank);
  } else if (!present.is_vacancy()) {
    left_.erase(member.rank);
  }
  plan_.forget(member.rank);
  changes_.push_back({is_held(member.rank) ? present : wire::Member{}, next});
  present = next;
  changed_at_[member.rank] = changes();
  has_finished_[member.rank] = false;
}

void Job::commit(std::uint64_t number, const std::string& note) {
  checkpoint_ = {view_.number, number, note};
  hashes_of_notes_[{view_.number, number}] = std::hash<std::string>()(note);
  if (hashes_of_notes_.size() <= remembered_commits) return;
  // Each view's highest number stays.
  const auto old = std::prev(hashes_of_notes_.end(), remembered_commits + 1);
  if (old->first.first == std::next(old)->first.first) hashes_of_notes_.erase(old);
}

std::vector<wire::Member> Job::holders() const {
  std::vector<wire::Member> holders;
  for (Rank rank = 0; rank < size(); ++rank) {
    if (is_held(rank)) holders.push_back(roster_[rank]);
  }
  return holders;
}

Roster Job::places() const {
  Roster places = roster_;
  for (wire::Member& place : places) {
    if (has_finished_[place.rank]) place = wire::vacancy_after(place);
  }
  return places;
}

bool Job::has_committed(std::uint64_t view, std::uint64_t number) const {
  const auto next = hashes_of_notes_.lower_bound({view, number});
  return next != hashes_of_notes_.end() && next->first.first == view;
}

bool Job::contradicts(const wire::Commit& commit) const {
  const auto same = hashes_of_notes_.find({commit.view, commit.number});
  return same != hashes_of_notes_.end() && same->second != std::hash<std::string>()(commit.note);
}

bool Job::is_done() const { return checkpoint_ && checkpoint_->number == final_commit; }

std::vector<wire::Member> Job::vacancies() const {
  std::vector<wire::Member> vacancies;
  for (const wire::Member& member : roster_) {
    if (member.is_changed()) vacancies.push_back(wire::vacancy_behind(member));
  }
  return vacancies;
}

}  // namespace landfall::membership
