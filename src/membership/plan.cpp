#include "membership/plan.hpp"

#include <algorithm>
#include <set>

#include "bootstrap/text.hpp"

namespace landfall::membership {
namespace {

using std::chrono::milliseconds;

Plan::Deadline deadline_in(const Entry& entry) {
  constexpr auto latest = std::chrono::floor<milliseconds>(Plan::Deadline::duration::max());
  const auto count = bootstrap::parse_number<std::uint64_t>(entry.text);
  if (!count || *count > static_cast<std::uint64_t>(latest.count())) return Plan::Deadline::max();
  return Plan::Deadline(milliseconds(*count));
}

Rank rank_of(const Plan::Item& item) { return item.member.rank; }

}  // namespace

Entry Plan::entry_for(std::vector<wire::Member> members, Step step, Deadline deadline) {
  Entry entry{Entry::Kind::plan, std::move(members), static_cast<std::uint64_t>(step)};
  if (deadline != Deadline::max())
    entry.text = std::to_string(deadline.time_since_epoch() / milliseconds(1));
  return entry;
}

void Plan::follow(const Entry& entry, const wire::Member& member) {
  const Item* const known = find(member.rank);
  if (entry.number > static_cast<std::uint64_t>(Step::last) ||
      (known != nullptr && known->step == Step::applied))
    return;
  const Item item{member, static_cast<Step>(entry.number), deadline_in(entry)};
  forget(member.rank);
  if (item.step == Step::withdrawn) return;
  items_.insert(std::ranges::upper_bound(items_, item.deadline, {}, &Item::deadline), item);
}

void Plan::forget(Rank rank) {
  const auto found = std::ranges::find(items_, rank, rank_of);
  if (found != items_.end()) items_.erase(found);
}

const Plan::Item* Plan::find(Rank rank) const {
  const auto found = std::ranges::find(items_, rank, rank_of);
  return found == items_.end() ? nullptr : &*found;
}

std::vector<Plan::Item> Plan::due(std::size_t holders) const {
  std::set<Deadline> unready;
  for (const Item& item : items_) {
    if (item.step == Step::expected) unready.insert(item.deadline);
  }
  std::vector<Item> due;
  std::size_t leavers = 0;
  for (const Item& item : items_) {
    if (!is_due(item.step) || unready.contains(item.deadline)) continue;
    if (item.member.is_vacancy() || ++leavers <= holders / 2 ||
        (item.step == Step::last && holders == 1))
      due.push_back(item);
  }
  return due;
}

}  // namespace landfall::membership
