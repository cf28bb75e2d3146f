#include "launch/supervisor/stopped_ranks.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "bootstrap/environment.hpp"
#include "checkpoint/inventory.hpp"
#include "membership/last_copies.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

constexpr auto period = 500ms;
/// At the default timeout, with the time that it takes to see a stop, any peer has lost the process
/// by then.
constexpr auto beyond_timeout = 2500ms;

bool has_saved(const membership::Job* job) {
  return job != nullptr && job->checkpoint() && !job->is_past_its_work() &&
         !job->checkpoint()->note.starts_with(checkpoint::found_note);
}

/// For a job with a folder.
bool has_saved_in_memory(const membership::Job* job) {
  return has_saved(job) && job->checkpoint()->note.starts_with(checkpoint::two_levels_note);
}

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

void StoppedRanks::note_end(const Ending& end, const std::set<Rank>& live, bool has_a_folder) {
  if (!end.notes.has(bootstrap::Note::joined)) return;
  has_a_folder_ = has_a_folder;
  if (end.exit.signal != 0 || !end.notes.has(bootstrap::Note::lost_a_peer)) return;
  for (const Rank rank : live) {
    if (rank != end.rank && ranks_.stop_of(rank)) given_up_.insert(rank);
  }
}

/// Once the view has ended, a rank has nothing to lose but its copies in memory. If it has those,
/// it must be known that this is no pause of the whole job.
bool StoppedRanks::blocks_a_resume(Rank rank, const membership::Job* job) const {
  return has_a_folder_ && job != nullptr &&
         (given_up_.contains(rank) || (!job->is_view_whole() && !has_saved_in_memory(job)));
}

std::map<Rank, std::string> StoppedRanks::look(const std::set<Rank>& live,
                                               const Situation& situation) {
  if (Clock::now() < next_look_) return {};
  next_look_ = Clock::now() + period;
  const auto is_over = [&](Rank rank) { return !live.contains(rank) || !ranks_.stop_of(rank); };
  std::erase_if(outlasting_, is_over);
  std::erase_if(given_up_, is_over);
  const bool have_some_ended = situation.have_some_ended || !outlasting_.empty();
  std::map<Rank, std::chrono::milliseconds> stopped;
  for (const Rank rank : recovers_ || have_some_ended ? live : std::set<Rank>{}) {
    if (const auto timeout = ranks_.stop_of(rank))
      stopped[rank] = *timeout > 0ms ? *timeout : bootstrap::peer_timeout_from_environment();
  }
  const membership::Job* const job = situation.job;
  const bool are_all = stopped.size() == live.size();
  const auto runs = [&](Rank rank) { return runs_as_a_member(rank, job); };
  const bool does_one_run = !stopped.empty() && std::ranges::any_of(live, runs);
  std::erase_if(stopped, [&](const auto& each) {
    const Rank rank = each.first;
    if (!are_all) return !situation.can_replace || !(does_one_run || blocks_a_resume(rank, job));
    return !have_some_ended || (has_saved(job) && !(has_a_folder_ && given_up_.contains(rank)));
  });
  // With no member running, nobody lists its copies.
  const bool may_have_last_copies =
      does_one_run ? situation.misses_a_part : has_saved_in_memory(job);
  std::erase_if(stopped_for_, [&](const auto& each) { return !stopped.contains(each.first); });
  std::map<Rank, std::string> overdue;
  for (const auto& [rank, timeout] : stopped) {
    const Clock::duration more = may_have_last_copies ? membership::longest_outage(timeout) : 0s;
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
