#include "bootstrap/join/roll_call.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;
using wire::Standing;
using wire::Verdict;

/// It outlasts a hiccup and a lease.
constexpr auto longest_refusal = 5600ms;
/// A rank that still hears a process has been asked again by then.
constexpr auto vouching_lasts = 2s;
constexpr Clock::duration shortest_pause = 10ms;
constexpr Clock::duration usual_pause = 250ms;
/// A fellow may be waiting for a rank that only this process reaches.
constexpr auto longest_wait_for_fellows = 10s;

}  // namespace

RollCall::RollCall(const wire::Member& self, std::vector<wire::Member>& roster, IsHere is_here,
                   Clock::time_point now, IsAlive is_alive)
    : self_(self),
      roster_(roster),
      is_here_(std::move(is_here)),
      is_alive_(std::move(is_alive)),
      ranks_(roster.size()),
      began_at_(now),
      informant_(self.rank) {
  for (const wire::Member& member : roster) learn(member);
}

void RollCall::begin_fencing(std::uint32_t generation, Clock::time_point now) {
  self_.generation = generation;
  is_fencing_ = true;
  fellows_.clear();
  for (const Processes& processes : ranks_) {
    for (const auto& [life, process] : processes) {
      if (process.state == State::joining) fellows_.push_back(process.member);
    }
  }
  begin_again(now);
}

void RollCall::begin_again(Clock::time_point now) {
  has_rival_ = is_accepted_ = false;
  began_at_ = now;
  for (Processes& processes : ranks_) {
    for (auto& [life, process] : processes) {
      if (process.state != State::gone) process.state = State::uncalled;
      process.next_call = {};
    }
  }
}

RollCall::Process* RollCall::find(const wire::Member& member) {
  if (member.rank >= ranks_.size()) return nullptr;
  const auto found = ranks_[member.rank].find(member.life);
  return found == ranks_[member.rank].end() ? nullptr : &found->second;
}

void RollCall::learn(const wire::Member& member) {
  if (member.rank >= roster_.size()) return;
  wire::Member& newest = roster_[member.rank];
  if (member.run != newest.run || member.generation < newest.generation) return;
  if (member.generation == 0 && member.life != newest.life) return;
  if (member.rank == self_.rank) {
    if (member.life == self_.life) return;
    has_rival_ = has_rival_ || (is_fencing_ && member.generation >= self_.generation);
    if (member.life != newest.life) {
      has_holder_left_ = false;
      newest = member;
    }
    newest.generation = member.generation;
    return;
  }
  // Two may have taken one generation, and either may be the one that lives.
  Processes& processes = ranks_[member.rank];
  // A known process keeps its address, which may be another than the one that it advertises.
  Process& process = processes.try_emplace(member.life, Process{member}).first->second;
  process.member.generation = member.generation;
  process.is_claimant = false;
  if (member.generation > newest.generation) newest = process.member;
  std::erase_if(processes, [&](const auto& entry) {
    return !entry.second.is_claimant && entry.second.member.generation < newest.generation;
  });
}

void RollCall::note_fence(const wire::Member& member) {
  Process* const process = find(member);
  if (is_fencing_ || process == nullptr || is_settled(*process)) return;
  process->state = State::joining;
  process->refusing_since.reset();
}

void RollCall::note_claim(const wire::Member& claimant) {
  if (claimant.rank == self_.rank || claimant.run != roster_[claimant.rank].run) return;
  ranks_[claimant.rank].try_emplace(claimant.life, Process{claimant, true});
}

std::vector<wire::Member> RollCall::next_calls(Clock::time_point now) {
  std::vector<wire::Member> calls;
  std::vector<Rank> ranks = awaited_fellows(now);
  if (ranks.empty()) ranks = missing();
  // Many may be waiting for many, so a longer list is called less often.
  const Clock::duration longest = std::max<Clock::duration>(usual_pause, ranks.size() * 4ms);
  pause_ = std::clamp((now - began_at_) / 2, shortest_pause, longest);
  const auto call = [&](Process& process) {
    calls.push_back(process.member);
    // A new call gets through a healed path sooner than TCP's retries. A stopped process has one.
    process.next_call = now + (process.state == State::silent ? 12 : 2) * longest;
  };
  for (const Rank rank : ranks) {
    for (auto& [life, process] : ranks_[rank]) {
      const bool is_awaited = process.is_claimant || !is_settled(process);
      if (is_awaited && process.state != State::gone && process.next_call <= now) call(process);
    }
  }
  for (Process* const witness : witnesses_of(ranks)) {
    if (witness->next_call <= now) call(*witness);
  }
  // Claims, restarts and departures are known to the ranks that have answered already.
  if (!ranks.empty() && now >= std::max(next_question_, began_at_ + pause_)) {
    next_question_ = now + pause_;
    if (Process* const informant = next_informant(now)) call(*informant);
  }
  return calls;
}

/// A running rank that has had the fence keeps calling this process, to readmit it. If processes
/// that are replaced together then still needed each other's answers, those calls would bury them.
std::vector<Rank> RollCall::awaited_fellows(Clock::time_point now) {
  std::vector<Rank> ranks;
  for (const wire::Member& fellow : fellows_) {
    const Process* const process = find(fellow);
    if (process == nullptr || is_settled(fellow.rank)) continue;
    if (process->state == State::uncalled || process->state == State::joining)
      ranks.push_back(fellow.rank);
  }
  if (ranks.empty() || now - began_at_ >= longest_wait_for_fellows) {
    fellows_.clear();
    ranks.clear();
  }
  return ranks;
}

std::vector<RollCall::Process*> RollCall::witnesses_of(const std::vector<Rank>& missing) {
  std::set<Address> addresses;
  for (const Rank rank : missing) {
    for (const auto& [life, process] : ranks_[rank]) {
      if (process.is_claimant || !has_refused_for_long(process)) continue;
      addresses.insert({process.member.endpoint.address, roster_[self_.rank].endpoint.address});
    }
  }
  std::vector<Process*> witnesses;
  for (Processes& processes : ranks_) {
    for (auto& [life, process] : processes) {
      if (process.state == State::running && addresses.contains(process.member.endpoint.address))
        witnesses.push_back(&process);
    }
  }
  return witnesses;
}

RollCall::Process* RollCall::next_informant(Clock::time_point now) {
  for (std::size_t step = 0; step < ranks_.size(); ++step) {
    Processes& processes = ranks_[informant_];
    informant_ = (informant_ + 1) % ranks_.size();
    for (auto& [life, process] : processes) {
      if (process.has_answered() && !process.is_claimant && process.next_call <= now)
        return &process;
    }
  }
  return nullptr;
}

void RollCall::take(const wire::Member& called, const Outcome& outcome, bool is_vacant,
                    Clock::time_point now) {
  Process* const process = find(called);
  if (process == nullptr) return;
  process->next_call = std::min(process->next_call, now + pause_);
  if (process->state == State::gone) return;
  if (outcome.result == Result::answered) return take_answer(*process, outcome.message, now);
  if (!is_vacant) return take_failure(*process, outcome, now);
  process->state = State::gone;
}

void RollCall::take_answer(Process& process, const wire::Letter& answer, Clock::time_point now) {
  const wire::Member& sender = answer.greeting.sender;
  const Verdict verdict = answer.greeting.verdict;
  // Another process has its port, or it is closing, or it knows that it is replaced.
  process.state = State::gone;
  process.refusing_since.reset();
  if (verdict == Verdict::wrong_peer) return;
  learn(sender);
  Process* const answerer = find(sender);
  if (answerer == nullptr) return;
  const wire::Member member = answerer->member;
  if (verdict == Verdict::joining) {
    answerer->state = State::joining;
    // When all ranks are replaced at once, the job lives on in processes that are still fencing.
    is_accepted_ = is_accepted_ || (is_fencing_ && !answerer->is_claimant);
    return;
  }
  answerer->state = verdict == Verdict::left ? State::gone : State::running;
  if (verdict == Verdict::accepted) {
    is_accepted_ = true;
    answered_at_[member.endpoint.address] = now;
  }
  if (member.generation == roster_[member.rank].generation) roster_[member.rank] = member;
  take_report(sender.rank, answer, now);
  if (verdict != Verdict::replaced) return;
  has_rival_ = true;
  std::uint32_t& newest = roster_[self_.rank].generation;
  newest = std::max({newest, answer.greeting.known_generation, self_.generation});
}

void RollCall::take_report(Rank from, const wire::Letter& answer, Clock::time_point now) {
  std::vector<bool> is_unheard(ranks_.size());
  for (const Standing& standing : answer.enclosed<Standing>()) {
    const wire::Member& member = standing.member;
    if (member.rank >= ranks_.size()) continue;
    if (standing.is_former != 0) {
      former_members_[member.life] = member;
      continue;
    }
    standing.is_claimant != 0 ? note_claim(member) : learn(member);
    if (standing.is_unheard != 0) is_unheard[member.rank] = true;
    if (standing.has_left == 0) continue;
    if (Process* const process = find(member)) process->state = State::gone;
    if (member.life == roster_[self_.rank].life) has_holder_left_ = true;
  }
  if (answer.greeting.verdict != Verdict::accepted) return;
  for (Rank rank = 0; rank < ranks_.size(); ++rank) {
    if (is_unheard[rank]) continue;
    for (auto& [life, process] : ranks_[rank]) {
      process.vouched_at = now;
      // It may be the only rank that hears this one, so it is the next to be asked.
      if (process.refusing_since && !process.is_claimant) informant_ = from;
    }
  }
}

void RollCall::take_failure(Process& process, const Outcome& outcome, Clock::time_point now) {
  // An acknowledgement of the fence is final.
  if (is_fencing_ && process.has_answered()) return;
  process.state = outcome.result == Result::silent ? State::silent : State::unreachable;
  process.problem = outcome.problem;
  // On this host, a port that refuses calls and cannot be bound is behind a firewall.
  const bool is_refused = !outcome.refusals.empty() && !is_here_(process.member.endpoint.address);
  if (!is_refused && outcome.result != Result::foreign) return process.refusing_since.reset();
  process.refusing_since = process.refusing_since.value_or(now);
  process.refused_at = now;
  // It may cost a call to a file server, so it is asked only once it matters.
  process.is_behind_firewall =
      now - *process.refusing_since >= longest_refusal && is_alive_ && is_alive_(process.member);
}

bool RollCall::has_refused_for_long(const Process& process) const {
  return process.state == State::unreachable && process.refusing_since &&
         !process.is_behind_firewall &&
         process.refused_at - *process.refusing_since >= longest_refusal &&
         (!process.vouched_at || process.refused_at - *process.vouched_at >= vouching_lasts);
}

/// An earlier answer from there shows nothing, since the firewall may have come after it.
bool RollCall::is_in_the_open(const Address& address, const Process& refuser) const {
  const auto answer = answered_at_.find(address);
  return is_here_(address) || (answer != answered_at_.end() &&
                               answer->second - *refuser.refusing_since >= longest_refusal);
}

/// A firewall refuses calls too. But it would not hide a process from the ranks of its own host.
/// And if the old process is on this side of it, the lease on that has run out behind it.
bool RollCall::is_settled(const Process& process) const {
  if (process.has_answered() || process.state == State::gone) return true;
  return has_refused_for_long(process) &&
         (has_holder_left_ || is_in_the_open(roster_[self_.rank].endpoint.address, process) ||
          is_in_the_open(process.member.endpoint.address, process));
}

bool RollCall::is_settled(Rank rank) const {
  bool are_holders_settled = true;
  bool has_joined = false;
  for (const auto& [life, process] : ranks_[rank]) {
    if (!process.is_claimant) {
      are_holders_settled = are_holders_settled && is_settled(process);
      has_joined = has_joined || process.state == State::running;
    } else if (is_fencing_) {
      // It may be about to fence, and the ranks that it calls may be gone before they can tell it.
      if (process.state == State::uncalled) return false;
    } else if (process.has_answered()) {
      return true;
    }
  }
  // Of two that took one generation, one that runs has won.
  return are_holders_settled || has_joined;
}

std::vector<Rank> RollCall::missing() const {
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < ranks_.size(); ++rank) {
    if (!is_settled(rank)) ranks.push_back(rank);
  }
  return ranks;
}

std::vector<wire::Member> RollCall::running() const {
  std::vector<wire::Member> members;
  for (const Processes& processes : ranks_) {
    for (const auto& [life, process] : processes) {
      if (process.state == State::running) members.push_back(process.member);
    }
  }
  return members;
}

std::string RollCall::explain(Rank missing) const {
  for (const auto& [life, process] : ranks_[missing]) {
    if (process.is_claimant || is_settled(process) || process.problem.empty()) continue;
    return process.problem + (process.refusing_since ? ", which may be a firewall's answer" : "");
  }
  return "it has not answered yet";
}

bool RollCall::finds_no_job() const {
  if (is_fencing_ && is_accepted_) return false;
  for (const Processes& processes : ranks_) {
    for (const auto& [life, process] : processes) {
      const State state = process.state;
      if (state == State::running) return false;
      if (!process.is_claimant && (state == State::uncalled || state == State::silent))
        return false;
    }
  }
  return true;
}

}  // namespace landfall::bootstrap
