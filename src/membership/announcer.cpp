#include "membership/announcer.hpp"

#include <utility>

#include "bootstrap/join/joiner.hpp"
#include "membership/abort.hpp"
#include "membership/roll_call.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t calls_in_a_round = 16;
constexpr unsigned most_rounds = 8;
constexpr auto round_period = 250ms;

}  // namespace

bool Announcer::take_turn() {
  if (log_.abort()) {
    if (!std::exchange(has_aborted_, true)) call_to_abort(rpc_, log_);
    return rpc_.has_calls();
  }
  bool is_busy = false;
  for (const Job& job : log_.newest_jobs()) {
    Progress& progress = progress_[job.run()];
    if (progress.endings != job.endings()) progress = {.endings = job.endings(), .is_done = false};
    if (!progress.is_done && Clock::now() >= progress.next_round) call_some(job, progress);
    is_busy = is_busy || !progress.is_done;
  }
  return is_busy;
}

/// The ranks are spread evenly, so that a dead rack does not hide the rest of the job.
void Announcer::call_some(const Job& job, Progress& progress) {
  const std::vector<wire::Member> holders = job.holders();
  progress.is_done = holders.empty() || progress.rounds == most_rounds;
  if (progress.is_done) return;
  const std::vector<wire::Member> vacancies = job.vacancies();
  const std::size_t stride = (holders.size() + calls_in_a_round - 1) / calls_in_a_round;
  for (std::size_t i = progress.rounds % stride; i < holders.size(); i += stride) {
    rpc_.call({holders[i].endpoint},
              make_fence(vacancies.front(), holders[i].rank, job.size(), vacancies),
              bootstrap::call_timeout,
              [&progress, endings = progress.endings](const bootstrap::Outcome& outcome) {
                if (outcome.is(wire::Verdict::accepted) && progress.endings == endings)
                  progress.is_done = true;
              });
  }
  ++progress.rounds;
  progress.next_round = Clock::now() + round_period;
}

}  // namespace landfall::membership
