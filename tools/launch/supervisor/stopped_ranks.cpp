#include "launch/supervisor/stopped_ranks.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "bootstrap/environment.hpp"
#include "membership/last_copies.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

constexpr auto period = 500ms;
/// At the default timeout, with the time that it takes to see a stop, any peer has lost the process
/// by then.
constexpr auto beyond_timeout = 2500ms;

}  // namespace

/// A restart that waits in `join` misses nobody, and would be left with no job to join.
bool StoppedRanks::runs_as_a_member(Rank rank, const membership::Job* job) const {
  if (!ranks_.is_heard(rank) || ranks_.stop_of(rank)) return false;
  if (job == nullptr || rank >= job->size()) return true;
  const wire::Member& process = job->roster()[rank];
  if (!process.is_vacancy() && (job->view().number == 0 || job->is_in_view(process))) return true;
  // With no holder left, the processes are founding the next stage.
  return std::ranges::none_of(job->roster(), [&](auto& each) { return job->is_held(each.rank); });
}

std::map<Rank, std::string> StoppedRanks::look(const std::set<Rank>& live,
                                               const Situation& situation) {
  if (Clock::now() < next_look_) return {};
  next_look_ = Clock::now() + period;
  std::erase_if(outlasting_,
                [&](Rank rank) { return !live.contains(rank) || !ranks_.stop_of(rank); });
  const bool have_some_ended = situation.have_some_ended || !outlasting_.empty();
  std::map<Rank, std::chrono::milliseconds> stopped;
  for (const Rank rank : recovers_ || have_some_ended ? live : std::set<Rank>{}) {
    if (const auto timeout = ranks_.stop_of(rank))
      stopped[rank] = *timeout > 0ms ? *timeout : bootstrap::peer_timeout_from_environment();
  }
  const membership::Job* const job = situation.job;
  const bool are_all = stopped.size() == live.size();
  const auto runs = [&](Rank rank) { return runs_as_a_member(rank, job); };
  const bool may_kill =
      are_all ? have_some_ended && (job == nullptr || !job->checkpoint() || job->is_past_its_work())
              : !stopped.empty() && situation.can_replace && std::ranges::any_of(live, runs);
  if (!may_kill) stopped.clear();
  std::erase_if(stopped_for_, [&](const auto& each) { return !stopped.contains(each.first); });
  std::map<Rank, std::string> overdue;
  for (const auto& [rank, timeout] : stopped) {
    const Clock::duration more = situation.misses_a_part ? membership::longest_outage(timeout) : 0s;
    if ((stopped_for_[rank] += period) <= timeout + beyond_timeout + more) continue;
    overdue[rank] =
        are_all ? fmt::format("only stopped ranks are left; ending rank {}", rank)
                : fmt::format("rank {} does not answer, since it stays stopped; ending it", rank);
    forget(rank);
  }
  return overdue;
}

bool StoppedRanks::are_all_stopped(const std::set<Rank>& live) const {
  return std::ranges::all_of(live, [&](Rank rank) { return ranks_.stop_of(rank).has_value(); });
}

}  // namespace landfall::launch
