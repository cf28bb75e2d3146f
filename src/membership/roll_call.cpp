#include "membership/roll_call.hpp"

#include <algorithm>
#include <bit>

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;
using wire::Standing;
using wire::Verdict;

constexpr const char* awaits_leases =
    "processes have gone on ending, and those behind a cut need time to stop";

/// Whether a process with these standings rejects all that `vacancies` end. Both are by rank.
bool knows_of(const std::vector<wire::Member>& vacancies, const std::vector<Standing>& standings) {
  auto known = standings.begin();
  return std::ranges::all_of(vacancies, [&](const wire::Member& vacancy) {
    while (known != standings.end() && known->member.rank < vacancy.rank) ++known;
    return known != standings.end() && known->member.rank == vacancy.rank &&
           !vacancy.supersedes(known->member);
  });
}

}  // namespace

wire::Letter make_fence(const wire::Member& sender, Rank target, Rank job_size,
                        const std::vector<wire::Member>& vacancies) {
  wire::Letter fence{{.sender = sender,
                      .target_rank = target,
                      .job_size = job_size,
                      .purpose = wire::Purpose::fence}};
  fence.enclose(vacancies);
  return fence;
}

RollCall::RollCall(const Job& job, const wire::Member& self, bool are_the_ousted_silent)
    : job_(job), self_(self), holders_(job.size()), informant_(self.rank) {
  follow_log();
  std::uint64_t known = job.changes();
  for (const Ousted& ousted : job.unwitnessed()) {
    if (!ousted.known_changes) return;
    known = std::min(known, *ousted.known_changes);
  }
  // A lease takes over half of the ranks, and so some of these, which all have to answer.
  Rank known_holders = 0;
  Rank counted = 0;
  for (Rank rank = 0; rank < job.size(); ++rank) {
    known_holders += job.is_held_since(rank, known) ? 1 : 0;
    // One that has been vacant from the start is in nobody's count.
    counted += job.roster()[rank].is_vacancy() && job.changed_at(rank) == 0 ? 0 : 1;
  }
  counts_from_silence_ = are_the_ousted_silent && 2 * known_holders >= counted;
}

void RollCall::stop_counting_from_silence() {
  if (!std::exchange(counts_from_silence_, false) || bound_of_doubt_ == 0) return;
  for (const wire::Member& holder : job_.holders()) {
    if (holder.rank == self_.rank || holders_[holder.rank].has_closed) continue;
    missing_.insert(holder.rank);
    schedule(holder.rank, {});
  }
}

/// Of two that were ousted between different views, one rejects the other. And one whose
/// replacement has been through `join` has stopped already.
std::uint32_t RollCall::find_bound_of_doubt() const {
  std::uint32_t bound = 0;
  for (const Ousted& own : job_.unwitnessed()) {
    const auto is_company = [&](const Ousted& other) {
      const Rank rank = other.process.rank;
      return rank != self_.rank && other.view == own.view && !holders_[rank].has_joined;
    };
    if (own.process.rank == self_.rank && std::ranges::any_of(job_.unwitnessed(), is_company))
      bound = own.process.generation + 1;
  }
  return bound;
}

wire::Letter RollCall::fence_for(Rank rank) const {
  wire::Letter fence = make_fence(self_, rank, job_.size(), vacancies_);
  fence.greeting.session =
      std::bit_cast<std::uint64_t>(wire::Doubt{bound_of_doubt_, counts_from_silence_ ? 1U : 0U});
  return fence;
}

wire::Majority RollCall::count_answers() const {
  return count_side(job_, [this](const wire::Member& process) -> Stance {
    const Holder& holder = holders_[process.rank];
    if (holder.life != process.life) return {Stance::Kind::apart};
    if (holder.has_closed) return {Stance::Kind::ended};
    return {holder.has_joined ? Stance::Kind::with_us : Stance::Kind::joining};
  });
}

bool RollCall::is_complete() const {
  return missing_.empty() &&
         (bound_of_doubt_ == 0 || !has_found_job() || count_answers().is_reached());
}

void RollCall::follow_log() {
  // A process that had closed sends nothing more, so its replacement is no cause to ask all again.
  const bool have_more_ended =
      std::exchange(forced_endings_, job_.forced_endings()) != job_.forced_endings();
  if (std::exchange(endings_, job_.endings()) != job_.endings()) vacancies_ = job_.vacancies();
  for (Rank rank = 0; rank < job_.size(); ++rank) {
    Holder& holder = holders_[rank];
    const bool is_new = holder.life != job_.roster()[rank].life;
    if (is_new) holder = {.life = job_.roster()[rank].life};
    if (rank == self_.rank || !job_.is_held(rank) || holder.has_closed) {
      missing_.erase(rank);
    } else if (is_new || have_more_ended) {
      missing_.insert(rank);
      // Each replacement begins after its own rank, so that a rack's do not all call one at once.
      const Rank distance = (rank + job_.size() - self_.rank) % job_.size();
      schedule(rank, Clock::time_point::min() + Clock::duration(distance));
    }
  }
  bound_of_doubt_ = find_bound_of_doubt();
  const auto changes = job_.changes_since(std::exchange(changes_, job_.changes()));
  const auto ends_a_process = [](const Change& change) { return !change.gone.is_vacancy(); };
  if (std::ranges::any_of(changes, ends_a_process)) stop_counting_from_silence();
}

void RollCall::schedule(Rank rank, Clock::time_point at) {
  if (rank != informant_ && is_left_to_the_keeper(rank)) {
    uncalled_.insert(rank);
  } else if (!std::exchange(holders_[rank].is_scheduled, true)) {
    due_.emplace(at, rank);
  }
}

/// Many may be waiting for many, so a longer list is called less often.
Clock::duration RollCall::longest_pause() const {
  return std::max<Clock::duration>(250ms, missing_.size() * 4ms);
}

std::vector<wire::Member> RollCall::next_calls(Clock::time_point now, std::size_t most) {
  // A missing rank may close meanwhile, which only those that have answered already can tell.
  if (!is_complete() && now >= next_question_) {
    next_question_ = now + longest_pause();
    for (Rank step = 0; step < job_.size(); ++step) {
      informant_ = (informant_ + 1) % job_.size();
      if (holders_[informant_].is_running) break;
    }
    if (holders_[informant_].is_running) schedule(informant_, now);
  }
  widen_the_sample(now);
  std::vector<wire::Member> calls;
  while (!due_.empty() && due_.begin()->first <= now && calls.size() < most) {
    const Rank rank = due_.extract(due_.begin()).value().second;
    Holder& holder = holders_[rank];
    const bool is_informant = rank == informant_ && holder.is_running && job_.is_held(rank);
    const bool is_missing = missing_.contains(rank);
    holder.is_scheduled = is_informant || (is_missing && !is_left_to_the_keeper(rank));
    if (!holder.is_scheduled) {
      if (is_missing) uncalled_.insert(rank);
      continue;
    }
    calls.push_back(job_.roster()[rank]);
    holder.asked_bound = bound_of_doubt_;
    holder.was_asked_from_silence = counts_from_silence_;
  }
  return calls;
}

/// Only a process that is in the log gets the keeper's answers.
bool RollCall::is_left_to_the_keeper(Rank rank) const {
  return job_.holds(self_) && !holders_[rank].is_in_sample &&
         (expected_.contains(rank) || job_.is_in_view(job_.roster()[rank]));
}

/// The sample moves on once a second, and so gets to those that cannot reach the keeper.
void RollCall::widen_the_sample(Clock::time_point now) {
  if (uncalled_.empty()) return;
  if (now >= next_widening_) {
    next_widening_ = now + 1s;
    std::erase_if(sample_, [this](Rank rank) {
      return !missing_.contains(rank) || holders_[rank].is_absent;
    });
    room_in_sample_ = sample_size - sample_.size();
  }
  if (room_in_sample_ == 0) return;
  std::erase_if(uncalled_, [this](Rank rank) { return !missing_.contains(rank); });
  const std::vector<Rank> choice(uncalled_.begin(), uncalled_.end());
  const std::size_t count = std::min(room_in_sample_, choice.size());
  room_in_sample_ -= count;
  // They are spread over the hosts, and each replacement has others.
  for (std::size_t i = 0; i < count; ++i) {
    const Rank rank = choice[(self_.rank + i * choice.size() / count) % choice.size()];
    uncalled_.erase(rank);
    sample_.push_back(rank);
    holders_[rank].is_in_sample = true;
    schedule(rank, now);
  }
}

request::Roll RollCall::question() const {
  const Transcript& copy = job_.transcript();
  return {self_, copy.length(), copy.digest(copy.length()), changes_};
}

void RollCall::take(const reply::Roll& roll, Clock::time_point now) {
  expected_ = roll.expected;
  revoked_channels_ = std::max(revoked_channels_, roll.revoked_channels);
  for (Rank rank = 0; rank < job_.size(); ++rank)
    holders_[rank].has_joined |= roll.running.contains(rank);
  if (bound_of_doubt_ > 0) bound_of_doubt_ = find_bound_of_doubt();
  const wire::RankSet& past_leases =
      counts_from_silence_ ? roll.past_silent_leases : roll.past_all_leases;
  std::erase_if(missing_, [&](Rank rank) {
    Holder& holder = holders_[rank];
    if (!roll.running.contains(rank)) return roll.joining.contains(rank) && !holder.has_joined;
    // Its report may be older than a departure that its own answer has allowed for.
    if (bound_of_doubt_ == 0 || (past_leases.contains(rank) && now >= holder.leases_end_at))
      return true;
    holder.problem = awaits_leases;
    return false;
  });
  for (const Rank rank : std::exchange(uncalled_, {})) {
    if (missing_.contains(rank)) schedule(rank, now);
  }
}

std::vector<wire::Member> RollCall::relays_to(const wire::Member& called) {
  constexpr std::size_t most = 4;
  std::vector<wire::Member> relays;
  for (Rank step = 0; step < job_.size() && relays.size() < most; ++step) {
    last_relay_ = (last_relay_ + 1) % job_.size();
    const wire::Member& relay = job_.roster()[last_relay_];
    const auto shares_host = [&](const wire::Member& other) {
      return relay.endpoint.address == other.endpoint.address;
    };
    if (job_.is_held(last_relay_) && relay.rank != self_.rank && !shares_host(called) &&
        std::ranges::none_of(relays, shares_host)) {
      relays.push_back(relay);
    }
  }
  // After a whole lap, the next call would get the same rank of each host, which may have ended.
  if (relays.size() < most) last_relay_ = (last_relay_ + 1) % job_.size();
  // A call may ask only one of them, and a small job has the same few each time.
  if (!relays.empty())
    std::swap(relays.back(), relays[holders_[called.rank].calls++ % relays.size()]);
  return relays;
}

void RollCall::take(const wire::Member& called, const bootstrap::Outcome& outcome,
                    Clock::time_point now) {
  Holder& holder = holders_[called.rank];
  if (holder.life != called.life) return;
  holder.is_scheduled = holder.is_running = false;
  holder.is_absent = !outcome.refusals.empty() || !outcome.strangers.empty();
  if (outcome.result != bootstrap::Result::answered) {
    holder.problem = outcome.problem;
  } else if (outcome.message.greeting.sender.life != called.life) {
    holder.problem = "another process has its address";
    holder.is_absent = true;
  } else {
    take_answer(called.rank, outcome.message, now);
  }
  if (!missing_.contains(called.rank)) {
    holder.pause = {};
    return;
  }
  holder.pause = std::clamp<Clock::duration>(
      std::max(2 * holder.pause, std::max(holder.leases_end_at, now) - now), 2ms, longest_pause());
  schedule(called.rank, now + holder.pause);
}

void RollCall::take_answer(Rank rank, const wire::Letter& answer, Clock::time_point now) {
  const wire::Greeting& greeting = answer.greeting;
  const std::vector<Standing> standings = answer.enclosed<Standing>();
  if (greeting.verdict == Verdict::accepted || greeting.verdict == Verdict::joining)
    witness_ = answer;
  for (const Standing& standing : standings) {
    const wire::Member& known = standing.member;
    if (standing.has_left != 0) note_closed(known);
    is_outdated_ |= known.rank == self_.rank && known.generation >= self_.generation &&
                    known.life != self_.life;
  }
  if (is_outdated_) return;
  if (greeting.verdict == Verdict::left) return note_closed(greeting.sender);
  if (greeting.verdict != Verdict::accepted && greeting.verdict != Verdict::joining) {
    holders_[rank].problem = "it says that it has been replaced";
    return;
  }
  holders_[rank].is_running = greeting.verdict == Verdict::accepted;
  holders_[rank].has_joined |= holders_[rank].is_running;
  if (bound_of_doubt_ > 0) bound_of_doubt_ = find_bound_of_doubt();
  revoked_channels_ = std::max(revoked_channels_, greeting.session);
  // A rank reads the vacancies only after it has answered, so it may take a second call.
  if (knows_of(vacancies_, standings)) missing_.erase(rank);
  holders_[rank].problem = holders_[rank].is_running ? "" : "it is still joining";
  // An answer to an earlier fence is about no lease.
  if (bound_of_doubt_ == 0 || !holders_[rank].is_running ||
      (greeting.target_life == 0 && holders_[rank].asked_bound >= bound_of_doubt_ &&
       holders_[rank].was_asked_from_silence == counts_from_silence_))
    return;
  missing_.insert(rank);
  holders_[rank].problem = awaits_leases;
  holders_[rank].leases_end_at =
      now + std::min<std::uint64_t>(greeting.target_life, INT32_MAX) * 1ms;
}

void RollCall::note_closed(const wire::Member& member) {
  if (member.rank >= job_.size() || holders_[member.rank].life != member.life) return;
  holders_[member.rank].has_closed = true;
  holders_[member.rank].is_running = false;
  missing_.erase(member.rank);
  if (job_.is_held(member.rank)) stop_counting_from_silence();
}

wire::Letter RollCall::answer(const wire::Greeting& greeting) const {
  wire::Letter answer{{.sender = self_,
                       .target_rank = greeting.sender.rank,
                       .job_size = job_.size(),
                       .purpose = greeting.purpose,
                       .verdict = Verdict::joining}};
  if (greeting.purpose != wire::Purpose::fence) return answer;
  answer.greeting.session = revoked_channels_;
  std::vector<Standing> standings;
  standings.reserve(vacancies_.size());
  for (const wire::Member& vacancy : vacancies_) standings.push_back({vacancy});
  answer.enclose(standings);
  return answer;
}

bool RollCall::has_found_job() const {
  for (Rank rank = 0; rank < job_.size(); ++rank) {
    if (holders_[rank].has_joined && !holders_[rank].has_closed && job_.is_held(rank)) return true;
  }
  return false;
}

bool RollCall::seems_to_have_ended() const {
  return !has_found_job() &&
         std::ranges::all_of(missing_, [this](Rank rank) { return holders_[rank].is_absent; });
}

std::vector<wire::Member> RollCall::running() const {
  std::vector<wire::Member> members = job_.holders();
  std::erase_if(members, [this](const auto& member) { return !holders_[member.rank].is_running; });
  return members;
}

std::string RollCall::explain(Rank rank) const {
  return holders_[rank].problem.empty() ? "it has not answered yet" : holders_[rank].problem;
}

}  // namespace landfall::membership
