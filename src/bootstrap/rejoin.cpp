#include "bootstrap/rejoin.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "bootstrap/failure.hpp"
#include "bootstrap/secret.hpp"

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;
using wire::Purpose;
using wire::Verdict;

/// Other ranks, spread evenly, so that a dead rack cannot hide the rest of the job.
std::vector<Rank> sample_of_others(Rank rank, Rank size, Rank most) {
  const std::uint64_t others = size - 1;
  const std::uint64_t count = std::min<std::uint64_t>(others, most);
  std::vector<Rank> ranks;
  for (std::uint64_t i = 0; i < count; ++i) {
    ranks.push_back(static_cast<Rank>((rank + 1 + i * others / count) % size));
  }
  return ranks;
}

struct Fencing {
  /// The generation to beat, if some rank knows a rival for this one's place.
  std::optional<std::uint32_t> rival;
  bool job_may_be_running = false;
};

/// Fences at every rank, and again at each that turns out to have a newer process.
///
/// A rank that has not acknowledged may go on accepting the old process's messages until its lease
/// ends. So this waits that out, and keeps calling meanwhile. Even a refusal may be a firewall's.
Fencing fence_everywhere(Newcomer& me, Roster& roster) {
  Fencing fencing;
  std::vector<std::optional<std::uint32_t>> fenced_generation(roster.size());
  std::set<Rank> unacknowledged;
  Clock::time_point leases_end = Clock::now() + wire::lease;
  const auto handle = [&](const Outcome& outcome) {
    fencing.job_may_be_running |= outcome.result == Result::silent || outcome.is(Verdict::accepted);
    if (outcome.result != Result::answered) return;
    const wire::Greeting& answer = outcome.letter.greeting;
    if (!outcome.is(Verdict::wrong_peer) && unacknowledged.erase(answer.sender.rank) > 0) {
      leases_end = Clock::now() + wire::lease;
    }
    me.note_replacement(answer.sender);
    for (const auto& member : outcome.letter.enclosed<wire::Member>()) me.note_replacement(member);
    if (outcome.is(Verdict::replaced)) {
      fencing.rival =
          std::max({fencing.rival.value_or(0), answer.known_generation, me.self.generation});
    }
  };
  const auto call = [&](Rank rank) {
    unacknowledged.insert(rank);
    me.switchboard.call({roster[rank].endpoint}, me.letter(Purpose::fence, rank), call_timeout,
                        handle);
  };
  for (bool has_called_all = false; !fencing.rival;) {
    me.apply_replacements(roster);
    for (Rank rank = 0; rank < roster.size(); ++rank) {
      if (rank == me.self.rank || fenced_generation[rank] == roster[rank].generation) continue;
      fenced_generation[rank] = roster[rank].generation;
      has_called_all = false;
      call(rank);
    }
    has_called_all = has_called_all || !me.switchboard.has_calls();
    const bool is_owed = !unacknowledged.empty() && fencing.job_may_be_running;
    if (has_called_all && (!is_owed || Clock::now() >= leases_end)) break;
    if (!me.switchboard.has_calls()) {
      me.switchboard.wait_for(250ms);
      std::ranges::for_each(std::set(unacknowledged), call);
    }
    me.switchboard.wait(has_called_all ? leases_end : Clock::time_point::max());
  }
  me.switchboard.abandon_calls();
  return fencing;
}

}  // namespace

Roster find_running_job(Newcomer& me, std::string_view otherwise) {
  std::optional<Roster> roster;
  std::string problem = "it has no other rank";
  bool is_worth_waiting = true;
  const auto handle = [&](const Outcome& outcome) {
    is_worth_waiting |= outcome.result == Result::silent || outcome.is(Verdict::joining);
    problem = outcome.result == Result::answered ? "they are starting or closing" : outcome.problem;
    if (roster || !outcome.is(Verdict::running)) return;
    roster = me.roster_in(outcome.letter);
    me.settle_by(outcome);
  };
  const auto ask = [&](Rank most, Clock::time_point until) {
    for (const Rank rank : sample_of_others(me.self.rank, me.options.size, most)) {
      me.call(me.letter(Purpose::join, rank), handle);
    }
    while (!roster && me.switchboard.has_calls() && Clock::now() < until) {
      me.switchboard.wait(until);
    }
    me.switchboard.abandon_calls();
  };

  const auto deadline = std::min(me.deadline, Clock::now() + me.options.peer_timeout);
  ask(4, Clock::now() + 100ms);
  while (!roster && std::exchange(is_worth_waiting, false)) {
    ask(128, me.deadline);
    if (roster || Clock::now() >= deadline) break;
    if (is_worth_waiting) me.switchboard.wait_for(200ms);
  }
  if (!roster) give_up("{}: no rank of a running job answers ({})", otherwise, problem);
  return std::move(*roster);
}

bool take_over(Newcomer& me, Roster& roster) {
  me.self.generation = roster[me.self.rank].generation + 1;
  Fencing fencing = fence_everywhere(me, roster);
  while (fencing.rival) {
    if (Clock::now() >= me.deadline) {
      give_up("other processes keep claiming rank {}: start only one", me.self.rank);
    }
    // Two that claim one rank at once would otherwise outbid each other for ever.
    me.switchboard.wait_for(random_value<std::uint8_t>() * 1ms);
    me.self.generation = *fencing.rival + 1;
    fencing = fence_everywhere(me, roster);
  }
  roster[me.self.rank] = me.self;
  return fencing.job_may_be_running;
}

}  // namespace landfall::bootstrap
