#include "membership/electorate.hpp"

#include <fmt/format.h>

namespace landfall::membership {

wire::Majority count_side(const Job& job,
                          absl::FunctionRef<Stance(const wire::Member&)> stance_of) {
  using Kind = Stance::Kind;
  std::vector<bool> may_run_apart(job.size());
  for (const auto& [process, view] : job.unwitnessed()) {
    if (view == job.view().number && stance_of(process).kind != Kind::ended)
      may_run_apart[process.rank] = true;
  }
  wire::Majority count(wire::Majority::Tie::wins);
  for (Rank rank = 0; rank < job.size(); ++rank) {
    const Stance stance = job.is_held(rank) ? stance_of(job.roster()[rank]) : Stance{Kind::ended};
    if (stance.kind == Kind::with_us) {
      count.add_heard(stance.at);
    } else if (stance.kind == Kind::apart || may_run_apart[rank]) {
      count.add_unheard();
    }
  }
  return count;
}

std::string explain_minority(const wire::Majority& count) {
  return fmt::format(
      "only a majority goes on, and that would leave {} of {} ranks that are known to run. The "
      "others may be working on behind a cut. Wait for it to heal, or check their hosts, and once "
      "you know that their processes have ended, say so with `landfall retire --dead`",
      count.heard(), count.counted());
}

}  // namespace landfall::membership
