#include "membership/announcer.hpp"

#include <utility>

#include "bootstrap/join/joiner.hpp"
#include "membership/abort.hpp"
#include "membership/roll_call.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t calls_in_a_round = 16;
constexpr unsigned quick_rounds = 8;
constexpr Clock::duration quick_period = 250ms;
constexpr Clock::duration slow_period = 2s;

/// They are spread evenly, so that a dead rack does not hide the rest of the job.
void add_some(const Roster& all, unsigned round, Roster& chosen) {
  if (all.empty()) return;
  const std::size_t stride = (all.size() + calls_in_a_round - 1) / calls_in_a_round;
  for (std::size_t i = round % stride; i < all.size(); i += stride) chosen.push_back(all[i]);
}

}  // namespace

void Announcer::take_turn() {
  if (log_.abort()) {
    if (!std::exchange(has_aborted_, true)) call_to_abort(rpc_, log_);
    return;
  }
  for (const Job& job : log_.newest_jobs()) {
    Progress& progress = progress_[job.run()];
    if (progress.endings != job.endings()) progress = {.endings = job.endings(), .is_done = false};
    if (!progress.is_done && Clock::now() >= progress.next_round && may_announce_(job))
      call_some(job, progress);
  }
}

bool Announcer::has_told(const Job& job) const {
  const auto progress = progress_.find(job.run());
  return progress != progress_.end() && progress->second.is_done;
}

void Announcer::call_some(const Job& job, Progress& progress) {
  const Roster holders = job.holders();
  const Roster vacancies = job.vacancies();
  Roster called;
  add_some(holders, progress.rounds, called);
  // Otherwise the ranks tell the retired processes.
  if (holders.empty() || progress.rounds >= quick_rounds) {
    Roster retired = job.roster();
    std::erase_if(retired, [](const wire::Member& place) { return !place.is_vacancy(); });
    add_some(retired, progress.rounds, called);
    // With no rank left, nobody passes the news on.
    if (holders.empty() && progress.rounds == 0) called = retired;
  }
  for (const wire::Member& process : called) {
    const auto take = [&progress, endings = progress.endings,
                       counts = !process.is_vacancy()](const bootstrap::Outcome& outcome) {
      if (counts && outcome.is(wire::Verdict::accepted) && progress.endings == endings)
        progress.is_done = true;
    };
    rpc_.call_member(process, make_fence(vacancies.front(), process.rank, job.size(), vacancies),
                     bootstrap::call_timeout, take);
  }
  ++progress.rounds;
  progress.next_round =
      Clock::now() + (progress.rounds < quick_rounds ? quick_period : slow_period);
  if (holders.empty() && progress.rounds == quick_rounds) progress.is_done = true;
}

}  // namespace landfall::membership
