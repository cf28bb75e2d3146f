#include "membership/electorate.hpp"

#include <fmt/format.h>

#include <array>
#include <set>

namespace landfall::membership {

wire::Majority count_side(const Job& job, absl::FunctionRef<Stance(const wire::Member&)> stance_of,
                          Whereabouts whereabouts) {
  using Kind = Stance::Kind;
  std::vector<bool> may_run_apart(job.size());
  for (const auto& [process, view, known] : job.unwitnessed()) {
    if (view == job.view().number && stance_of(process).kind != Kind::ended)
      may_run_apart[process.rank] = true;
  }
  std::vector<Stance> counted;
  for (Rank rank = 0; rank < job.size(); ++rank) {
    const Stance stance = job.is_held(rank) ? stance_of(job.roster()[rank]) : Stance{Kind::ended};
    if (stance.kind == Kind::with_us || stance.kind == Kind::apart || may_run_apart[rank])
      counted.push_back(stance);
  }
  const bool has_the_lowest = !counted.empty() && counted.front().kind == Kind::with_us;
  const bool wins_a_tie = whereabouts == Whereabouts::with_the_keeper ||
                          (whereabouts == Whereabouts::without_a_keeper && has_the_lowest);
  wire::Majority count(wins_a_tie ? wire::Majority::Tie::wins : wire::Majority::Tie::loses);
  for (const Stance& stance : counted)
    stance.kind == Kind::with_us ? count.add_heard(stance.at) : count.add_unheard();
  return count;
}

bool carries(const Job& job, std::uint64_t first, std::uint64_t last,
             absl::FunctionRef<Vote(const wire::Member&)> vote_of, wire::Majority::Tie tie) {
  std::array<std::int64_t, 4> votes{};
  std::set<std::uint64_t> closed;
  const auto count = [&](const wire::Member& process, int sign) {
    if (!process.is_vacancy() && !closed.contains(process.life))
      votes[static_cast<std::size_t>(vote_of(process))] += sign;
  };
  for (Rank rank = 0; rank < job.size(); ++rank) {
    if (job.is_held(rank)) count(job.roster()[rank], 1);
  }
  // It undoes the changes one by one.
  for (std::uint64_t point = job.changes();; --point) {
    const auto [in_favour, abstaining, against, none] = votes;
    const std::int64_t lead = in_favour - abstaining - against;
    if (point <= last && against > 0 && lead < (tie == wire::Majority::Tie::wins ? 0 : 1))
      return false;
    if (point <= first) return true;
    const Change& change = job.changes_since(point - 1).front();
    if (change.has_closed) closed.insert(change.gone.life);
    count(change.come, -1);
    count(change.gone, 1);
  }
}

std::string explain_minority(const wire::Majority& count) {
  return fmt::format(
      "only a majority goes on, and that would leave {} of {} ranks that are known to run{}. The "
      "others may be working on behind a cut. Wait for it to heal, or check their hosts, and once "
      "you know that their processes have ended, say so with `landfall retire --dead`",
      count.heard(), count.counted(),
      2 * count.heard() == count.counted() ? ", on the side that loses a tie" : "");
}

}  // namespace landfall::membership
