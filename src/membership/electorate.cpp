#include "membership/electorate.hpp"

#include <fmt/format.h>

namespace landfall::membership {

wire::Majority count_side(const Job& job, absl::FunctionRef<Stance(const wire::Member&)> stance_of,
                          Whereabouts whereabouts) {
  using Kind = Stance::Kind;
  std::vector<bool> may_run_apart(job.size());
  for (const auto& [process, view] : job.unwitnessed()) {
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

std::string explain_minority(const wire::Majority& count) {
  return fmt::format(
      "only a majority goes on, and that would leave {} of {} ranks that are known to run{}. The "
      "others may be working on behind a cut. Wait for it to heal, or check their hosts, and once "
      "you know that their processes have ended, say so with `landfall retire --dead`",
      count.heard(), count.counted(),
      2 * count.heard() == count.counted() ? ", on the side that loses a tie" : "");
}

}  // namespace landfall::membership
