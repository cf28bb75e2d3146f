#include "membership/canvass.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "bootstrap/join/joiner.hpp"
#include "bootstrap/rpc/interfaces.hpp"
#include "bootstrap/text.hpp"
#include "membership/arbiter.hpp"
#include "membership/roll_call.hpp"
#include "os/socket.hpp"

namespace landfall::membership {

using namespace std::chrono_literals;
using Kind = Stance::Kind;

void Canvass::ask(const Roster& going) {
  // A rank that was heard at an earlier try may be behind the cut by now.
  std::erase_if(stances_, [](const auto& each) { return each.second != Kind::ended; });
  const Clock::time_point began = Clock::now();
  look_on_this_host(going);
  if (have_ended(going)) return;
  ask_the_keeper(0s);
  if (allows(going)) return;
  ask_the_ranks(going);
  if (allows(going)) return;
  look_on_this_host(job_.holders());
  for (const auto& ousted : job_.unwitnessed()) look_on_this_host({ousted.process});
  // It may hear ranks that this host cannot reach. Only a second report shows that they hear it.
  constexpr Clock::duration period = report_period + 200ms;
  rpc_.wait_for(std::max<Clock::duration>(began + 2 * period - Clock::now(), 0s));
  ask_the_keeper(Clock::now() - began - period);
}

Entry::Deaths Canvass::permit(const Roster& going) const {
  if (have_ended(going)) return Entry::witnessed;
  if (allows(going)) return Entry::unknown;
  std::vector<Rank> ranks;
  for (const wire::Member& process : going) ranks.push_back(process.rank);
  std::vector<Rank> silent;
  for (const wire::Member& holder : job_.holders()) {
    if (!stances_.contains(holder.life)) silent.push_back(holder.rank);
  }
  throw NoMajority(
      fmt::format("{} cannot be replaced or retired without proof of death: {}{}",
                  bootstrap::name_ranks(ranks), explain_minority(count_without(going)),
                  silent.empty() ? "" : ". No answer came from " + bootstrap::name_ranks(silent)));
}

bool Canvass::has_ended(const wire::Member& process) const {
  const auto stance = stances_.find(process.life);
  return stance != stances_.end() && stance->second == Kind::ended;
}

bool Canvass::have_ended(const Roster& processes) const {
  return std::ranges::all_of(processes, std::bind_front(&Canvass::has_ended, this));
}

wire::Majority Canvass::count_without(const Roster& going) const {
  std::set<std::uint64_t> lives;
  for (const wire::Member& process : going) lives.insert(process.life);
  return count_side(
      job_,
      [&](const wire::Member& process) -> Stance {
        const auto stance = stances_.find(process.life);
        const bool is_apart = stance == stances_.end() || lives.contains(process.life);
        return {is_apart && !has_ended(process) ? Kind::apart : stance->second};
      },
      whereabouts_);
}

bool Canvass::allows(const Roster& going) const {
  const auto is_ousted = [this](const auto& each) { return job_.holds(each) && !has_ended(each); };
  // A job that is done, or of which nothing is left, cannot go on in two places.
  const auto held = std::ranges::count_if(going, std::bind_front(&Job::holds, &job_));
  return std::ranges::none_of(going, is_ousted) || job_.is_done() ||
         held == std::ssize(job_.holders()) || count_without(going).is_reached();
}

/// A member listens for as long as it is one.
void Canvass::look_on_this_host(const Roster& processes) {
  const bootstrap::Interfaces interfaces;
  for (const wire::Member& process : processes) {
    const wire::Endpoint& at = process.endpoint;
    if (interfaces.owns(at.address) && (at == own_ || os::is_vacant(at)))
      stances_[process.life] = Kind::ended;
  }
}

void Canvass::ask_the_keeper(Clock::duration lately) try {
  whereabouts_ = Whereabouts::without_a_keeper;
  if (!log_.storage().names_a_keeper()) return;
  for (const auto& [process, has_left] : log_.storage().census(job_.run(), lately)) {
    if (!has_ended(process)) stances_[process.life] = has_left != 0 ? Kind::ended : Kind::with_us;
  }
  whereabouts_ = Whereabouts::with_the_keeper;
} catch (const KeeperUnreachable&) {
  whereabouts_ = Whereabouts::away_from_the_keeper;
}

void Canvass::ask_the_ranks(const Roster& going) {
  std::size_t answers = 0;
  for (const wire::Member& holder : job_.holders()) {
    if (stances_.contains(holder.life)) continue;
    wire::Letter question = make_fence(job_.founders().front(), holder.rank, job_.size(), {});
    question.greeting.is_retry = static_cast<std::uint8_t>(wire::FenceRequest::question);
    const auto take = [this, holder, &answers](const bootstrap::Outcome& outcome) {
      if (outcome.message.greeting.sender.life != holder.life) return;
      ++answers;
      if (outcome.is(wire::Verdict::accepted)) stances_[holder.life] = Kind::with_us;
      if (outcome.is(wire::Verdict::joining)) stances_[holder.life] = Kind::joining;
      if (outcome.is(wire::Verdict::left)) stances_[holder.life] = Kind::ended;
      // Ranks that have closed answer nothing, and only the others know of that.
      for (const auto& [member, has_left] : outcome.message.enclosed<wire::Standing>()) {
        if (has_left != 0 && !member.is_vacancy()) stances_[member.life] = Kind::ended;
      }
    };
    const Relays relays = Relays::choose(holder, job_.size(), [this](Rank rank) {
      return job_.is_held(rank) ? std::optional(job_.roster()[rank]) : std::nullopt;
    });
    rpc_.call_member(holder, std::move(question), bootstrap::call_timeout, take, relays.members);
  }
  while (rpc_.has_calls() && (std::exchange(answers, 0) == 0 || !allows(going)))
    rpc_.wait(Clock::now() + 50ms);
  rpc_.abandon_calls();
}

}  // namespace landfall::membership
