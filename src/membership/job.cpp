#include "membership/job.hpp"

#include "landfall/view.hpp"
#include "membership/removing_commit.hpp"

namespace landfall::membership {

void Job::follow(const Entry& entry) {
  if (entry.is_a_stand_in() || entry.kind == Entry::Kind::summary) return;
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
        member.generation != roster_[rank].generation)
      continue;
    if (member.is_vacancy() != has_finished_[rank] && !takes_only_at_a_save(rank) &&
        plan_.find(rank) == nullptr)
      continue;
    const Plan::Item* const item = plan_.find(rank);
    const bool was_vital = item != nullptr && Plan::is_vital(item->step);
    plan_.follow(entry, member);
    if (entry.number != static_cast<std::uint64_t>(Plan::Step::applied)) continue;
    is_view_spent_ = true;
    if (member.is_vacancy()) {
      has_finished_[rank] = false;
      invited_[rank] = view_.number;
      plan_.forget(rank);
    } else {
      dismissed_.insert(member.life);
      if (was_vital) missed_.insert(rank);
    }
  }
}

bool Job::takes_only_at_a_save(Rank rank) const {
  return is_open(rank) && (has_left_as_planned(rank) || invited_in(rank) > 0) && is_view_whole() &&
         !is_past_its_work() && !holders().empty();
}

std::vector<Plan::Item> Job::notice() const {
  if (plan_.items().empty() || is_done()) return {};
  // Beside a view's only member, those that have yet to enter a view keep no copies.
  const std::vector<wire::Member> all = holders();
  const auto is_at_work = [this](const wire::Member& each) { return is_in_view(each); };
  return plan_.due(std::ranges::count_if(all, is_at_work) == 1 ? 1 : all.size());
}

bool Job::may_end_by_departures() const {
  if (!missed_.empty() || std::ranges::any_of(plan_.items(), Plan::is_vital, &Plan::Item::step))
    return true;
  // Once half are to leave, the rest may be about to follow. The notice may name fewer.
  const auto leaves = [](const Plan::Item& item) { return !item.member.is_vacancy(); };
  const std::size_t leavers = std::ranges::count_if(plan_.items(), leaves);
  return std::ranges::any_of(notice(), leaves) && 2 * leavers >= holders().size();
}

std::vector<wire::Member> Job::changes_allowed_by(const wire::Commit& commit) const {
  // The plan may have changed since the save looked at it.
  const bool may_leave = commit.leaving && !(commit.skips_the_folder && may_end_by_departures());
  std::vector<wire::Member> members;
  for (const Plan::Item& item : notice()) {
    if (item.member.is_vacancy() || (may_leave && commit.leaving->contains(item.member.rank)))
      members.push_back(item.member);
  }
  return members;
}

void Job::begin_view(std::uint64_t number) {
  is_view_spent_ = false;
  view_ = {number, places(), endings_, checkpoint_, changes()};
  if (!is_past_its_work()) workers_ = view_.places;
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
    if (is_open(member.rank)) plan_.forget(member.rank);
    if (present.is_vacancy()) missed_.erase(member.rank);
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
  if (!next.is_vacancy()) missed_.erase(member.rank);
  invited_.erase(member.rank);
  plan_.forget(member.rank);
  changes_.push_back({is_held(member.rank) ? present : wire::Member{}, next});
  present = next;
  changed_at_[member.rank] = changes();
  has_finished_[member.rank] = false;
}

void Job::commit(std::uint64_t number, const std::string& note) {
  checkpoint_ = {view_.number, number, note};
  changes_at_commit_ = changes();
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

bool Job::is_past_its_work() const { return checkpoint_ && checkpoint_->number >= removing_commit; }

std::vector<wire::Member> Job::vacancies() const {
  std::vector<wire::Member> vacancies;
  for (const wire::Member& member : roster_) {
    if (member.is_changed()) vacancies.push_back(wire::vacancy_behind(member));
  }
  return vacancies;
}

}  // namespace landfall::membership
