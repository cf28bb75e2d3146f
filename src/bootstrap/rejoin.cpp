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
  /// Set if another process claims this rank: the generation that this one must exceed.
  std::optional<std::uint32_t> rival;
  bool job_may_be_running = false;
};

/// Fences at every rank, and again at each that turns out to have a newer process.
///
/// A rank that has not acknowledged may accept the old process's messages until its lease ends, so
/// this waits for that, and keeps retrying. A refused connection does not prove that a rank is
/// gone, since a firewall may have sent it. One rank at least must acknowledge, since it is from
/// those that the others will hear.
Fencing fence_everywhere(Joiner& joiner, Roster& roster) {
  Fencing fencing;
  std::vector<std::optional<std::uint32_t>> fenced_generation(roster.size());
  std::set<Rank> unacknowledged;
  Clock::time_point leases_end = Clock::time_point::max();
  const auto handle = [&](const Outcome& outcome) {
    fencing.job_may_be_running |= outcome.result == Result::silent || outcome.is(Verdict::accepted);
    if (outcome.result != Result::answered) return;
    const wire::Greeting& answer = outcome.message.greeting;
    if (!outcome.is(Verdict::wrong_peer) && unacknowledged.erase(answer.sender.rank) > 0) {
      leases_end = Clock::now() + wire::lease;
    }
    joiner.note_replacement(answer.sender);
    for (const auto& member : outcome.message.enclosed<wire::Member>())
      joiner.note_replacement(member);
    if (outcome.is(Verdict::replaced)) {
      fencing.rival =
          std::max({fencing.rival.value_or(0), answer.known_generation, joiner.self.generation});
    }
  };
  const auto call = [&](Rank rank) {
    unacknowledged.insert(rank);
    joiner.rpc.call({roster[rank].endpoint}, joiner.make_message(Purpose::fence, rank),
                    call_timeout, handle);
  };
  for (bool has_called_all = false; !fencing.rival;) {
    joiner.apply_replacements(roster);
    for (Rank rank = 0; rank < roster.size(); ++rank) {
      if (rank == joiner.self.rank || fenced_generation[rank] == roster[rank].generation) continue;
      fenced_generation[rank] = roster[rank].generation;
      has_called_all = false;
      call(rank);
    }
    has_called_all = has_called_all || !joiner.rpc.has_calls();
    const bool awaits_acknowledgement = !unacknowledged.empty() && fencing.job_may_be_running;
    if (has_called_all && (!awaits_acknowledgement || Clock::now() >= leases_end)) break;
    if (leases_end == Clock::time_point::max() && has_called_all &&
        Clock::now() >= joiner.deadline) {
      give_up("no rank of the running job has acknowledged this replacement for rank {}",
              joiner.self.rank);
    }
    if (!joiner.rpc.has_calls()) {
      joiner.rpc.wait_for(250ms);
      std::ranges::for_each(std::set(unacknowledged), call);
    }
    joiner.rpc.wait(has_called_all ? leases_end : Clock::time_point::max());
  }
  joiner.rpc.abandon_calls();
  return fencing;
}

}  // namespace

Roster find_running_job(Joiner& joiner, std::string_view otherwise) {
  std::optional<Roster> roster;
  std::string problem = "it has no other rank";
  bool is_worth_waiting = true;
  const auto handle = [&](const Outcome& outcome) {
    is_worth_waiting |= outcome.result == Result::silent || outcome.is(Verdict::joining);
    problem = outcome.result == Result::answered ? "they are starting or closing" : outcome.problem;
    if (roster || !outcome.is(Verdict::running)) return;
    roster = joiner.roster_in(outcome.message);
    joiner.learn_own_address(outcome);
  };
  const auto ask = [&](Rank most, Clock::time_point until) {
    for (const Rank rank : sample_of_others(joiner.self.rank, joiner.options.size, most)) {
      joiner.call(joiner.make_message(Purpose::join, rank), handle);
    }
    while (!roster && joiner.rpc.has_calls() && Clock::now() < until) {
      joiner.rpc.wait(until);
    }
    joiner.rpc.abandon_calls();
  };

  const auto deadline = std::min(joiner.deadline, Clock::now() + joiner.options.peer_timeout);
  ask(4, Clock::now() + 100ms);
  while (!roster && std::exchange(is_worth_waiting, false)) {
    ask(128, joiner.deadline);
    if (roster || Clock::now() >= deadline) break;
    if (is_worth_waiting) joiner.rpc.wait_for(200ms);
  }
  if (!roster) give_up("{}: no rank of a running job answers ({})", otherwise, problem);
  return std::move(*roster);
}

bool take_over(Joiner& joiner, Roster& roster) {
  joiner.self.generation = roster[joiner.self.rank].generation + 1;
  Fencing fencing = fence_everywhere(joiner, roster);
  while (fencing.rival) {
    if (Clock::now() >= joiner.deadline) {
      give_up("other processes keep claiming rank {}: start only one", joiner.self.rank);
    }
    // Random back-off, or two processes that claim one rank could keep displacing each other.
    joiner.rpc.wait_for(random_value<std::uint8_t>() * 1ms);
    joiner.self.generation = *fencing.rival + 1;
    fencing = fence_everywhere(joiner, roster);
  }
  roster[joiner.self.rank] = joiner.self;
  return fencing.job_may_be_running;
}

}  // namespace landfall::bootstrap
