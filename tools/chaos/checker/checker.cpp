#include "chaos/checker/checker.hpp"

#include <algorithm>

#include "chaos/checker/inquiry.hpp"

namespace landfall::chaos {

void Breach::add(Micros at_us, std::string account) {
  constexpr std::size_t examples_kept = 5;
  ++count;
  earliest.emplace(at_us, std::move(account));
  if (earliest.size() > examples_kept) earliest.erase(--earliest.end());
}

std::uint64_t Verdict::violations() const {
  std::uint64_t total = 0;
  for (const auto& [rule, breach] : breaches) total += breach.count;
  return total;
}

Verdict judge(const History& history, Leeway leeway) {
  Inquiry inquiry(history, leeway);
  inquiry.verdict.faults = history.faults.size();
  for (const Life& life : history.lives) {
    inquiry.verdict.operations += life.operations.size();
    for (const Turn& turn : life.turns) {
      inquiry.verdict.slowest_turn_us =
          std::max(inquiry.verdict.slowest_turn_us,
                   time_outside(inquiry.timeline.pauses(life), turn.start_us, turn.end_us));
    }
  }
  for (const auto check :
       {check_completions, check_delivery, check_order, check_collectives, check_gets,
        check_deadlines, check_hangs, check_stalls, check_losses, check_lives}) {
    check(inquiry);
  }
  inquiry.verdict.unjudged_waits += inquiry.unjudged.size();
  return std::move(inquiry.verdict);
}

}  // namespace landfall::chaos
