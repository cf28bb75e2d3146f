#include "launch/takeover/election.hpp"

#include <algorithm>

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t predecessors_asked = 8;
/// One that is slower than this costs only a second candidate.
constexpr auto time_for_predecessors = 300ms;
constexpr auto time_for_everybody = 15s;
/// A predecessor that has not won by then may be unable to.
constexpr auto time_to_defer = 2s;
/// One that stands last waits so much longer than the others for each end, so that such take turns.
constexpr auto wait_for_an_end = 700ms;
constexpr unsigned most_ends_counted = 3;

}  // namespace

void Election::await_a_supervisor(Clock::time_point now) {
  orphan_from_ = now + time_to_be_orphaned;
  awaits_since_ = now;
  has_won_ = false;
  rest(now);
  phase_ends_at_ = {};
}

void Election::rest(Clock::time_point now) {
  phase_ = Phase::idle;
  passed_over_.clear();
  ++round_;
  phase_ends_at_ = now + 100ms + random_() % 300 * 1ms;
}

void Election::learn_of(const Office& office, Clock::time_point now) {
  if (office.term <= office_.term || (office_.launch != 0 && office.launch != office_.launch))
    return;
  office_ = office;
  if (office.term < term_) return;
  term_ = office.term;
  await_a_supervisor(now);
}

void Election::note_led(Clock::time_point now) { await_a_supervisor(now); }

void Election::note_gone(Clock::time_point now) {
  if (office_.term == term_) orphan_from_ = std::min(orphan_from_, now);
}

void Election::note_own_end(Clock::time_point now) {
  own_ends_ = std::min(own_ends_ + 1, most_ends_counted);
  awaits_since_ = now;
}

/// The others may have had no sign of the end, and are then orphans only after their whole time.
Clock::time_point Election::stands_from() const {
  if (own_ends_ == 0) return orphan_from_;
  return awaits_since_ + time_to_be_orphaned + (own_ends_ + 1) * wait_for_an_end;
}

Answer Election::answer(const Question& question, Clock::time_point now) {
  learn_of(question.office, now);
  Answer answer{office_, life_, term_, ledger_.position(), is_orphan(now)};
  answer.stands_last = ledger_.voters().empty() || (own_ends_ > 0 && now < stands_from());
  if (question.office.launch != office_.launch) return answer;
  is_over_ |= question.ends_the_job && question.claim >= term_;
  // On crowded hosts, many may have taken slow predecessors for dead.
  if (question.candidate != 0 && (phase_ != Phase::polling || question.candidate > life_)) {
    defers_until_ = now + time_to_defer / 2;
    if (phase_ == Phase::polling) rest(now);
  }
  if (question.wants_records) answer.records = ledger_.records_after(question.position);
  answer.has_voted =
      answer.is_orphan && question.claim > term_ && question.position >= ledger_.position();
  if (answer.has_voted) {
    term_ = question.claim;
    await_a_supervisor(now);
  }
  return answer;
}

std::vector<Voter> Election::others() const {
  std::vector<Voter> all;
  std::set<std::uint64_t> lives{0, life_};
  for (const Voters* const voters : {&ledger_.voters(), &ledger_.earlier()}) {
    for (const auto& [place, voter] : *voters) {
      if (lives.insert(voter.life).second) all.push_back(voter);
    }
  }
  return all;
}

/// Hosts that are going come last.
std::vector<Voter> Election::predecessors(std::size_t most) const {
  std::vector<const Voters::value_type*> order;
  for (const auto& each : ledger_.voters()) order.push_back(&each);
  std::ranges::sort(order, [](const auto* one, const auto* other) {
    if (one->second.is_going != other->second.is_going) return other->second.is_going;
    return comes_before(one->first, other->first);
  });
  auto next = std::ranges::find(order, life_, [](const auto* each) { return each->second.life; });
  std::vector<Voter> nearest;
  while (next != order.begin() && nearest.size() < most) nearest.push_back((*--next)->second);
  return nearest;
}

std::vector<Election::Call> Election::calls_to(const std::vector<Voter>& voters) const {
  const Question question{office_, phase_ == Phase::claiming ? term_ : 0, ledger_.position(),
                          phase_ == Phase::fetching, phase_ == Phase::polling ? life_ : 0};
  std::vector<Call> calls;
  calls.reserve(voters.size());
  for (const Voter& voter : voters) calls.push_back({round_, voter, question});
  return calls;
}

std::vector<Election::Call> Election::begin(Phase phase, const std::vector<Voter>& voters,
                                            Clock::time_point now) {
  phase_ = phase;
  ++round_;
  phase_ends_at_ = now + (phase <= Phase::asking ? time_for_predecessors : time_for_everybody);
  unanswered_ = voters.size();
  in_favour_ = {life_};
  newest_ = {};
  return calls_to(voters);
}

std::vector<Election::Call> Election::claim(Clock::time_point now) {
  term_ = std::max(term_, highest_term_) + 1;
  return begin(Phase::claiming, others(), now);
}

bool Election::has_most() const {
  return ledger_.has_most(
      [this](Place, const Voter& voter) { return in_favour_.contains(voter.life); });
}

std::vector<Election::Call> Election::fetch(Clock::time_point now) {
  std::vector<Voter> source = others();
  std::erase_if(source, [this](const Voter& voter) { return voter.life != newest_.second; });
  passed_over_.insert(newest_.second);  // If it still has a newer one after this.
  return begin(Phase::fetching, source, now);
}

std::vector<Election::Call> Election::stand_or_defer(Clock::time_point now) {
  const std::size_t voters = ledger_.voters().size();
  const bool is_first = in_favour_.size() == 1 && now >= defers_until_;
  if (is_first && phase_ == Phase::glancing) {
    const std::vector<Voter> more = predecessors(predecessors_asked);
    if (more.size() > 1) return begin(Phase::asking, more, now);
  }
  // In the end any may, but seldom, since each candidate calls everybody.
  if (is_first || (now > orphan_from_ + time_to_defer && random_() % voters == 0))
    return begin(Phase::polling, others(), now);
  rest(now);
  phase_ends_at_ += random_() % std::min<std::size_t>(voters, 500) * 4ms;
  return {};
}

std::vector<Election::Call> Election::take_turn(Clock::time_point now) {
  if (now < stands_from() || is_over_ || ledger_.voters().empty()) return {};
  const bool is_late = now >= phase_ends_at_;
  if (phase_ == Phase::idle) {
    if (!is_late) return {};
    if (auto calls = begin(Phase::glancing, predecessors(1), now); !calls.empty()) return calls;
  }
  const bool is_over = is_late || unanswered_ == 0;
  if (phase_ <= Phase::asking) return is_over ? stand_or_defer(now) : std::vector<Call>{};
  if (phase_ == Phase::polling && (has_most() || is_over)) {
    // A newer ledger may do without voters that have gone.
    if (newest_.first > ledger_.position()) return fetch(now);
    if (has_most()) return claim(now);
  }
  if (phase_ == Phase::fetching && is_over) return begin(Phase::polling, others(), now);
  if (phase_ == Phase::claiming && has_most()) {
    await_a_supervisor(now);
    has_won_ = true;
  } else if (is_over) {
    rest(now);
  }
  return {};
}

void Election::take(std::uint64_t round, const std::optional<Answer>& answer,
                    Clock::time_point now) {
  if (answer) learn_of(answer->office, now);
  if (round != round_ || phase_ == Phase::idle) return;
  --unanswered_;
  if (!answer || answer->office.launch != office_.launch) return;
  highest_term_ = std::max(highest_term_, answer->term);
  for (const Record& record : answer->records) ledger_.apply(record);
  term_ = std::max(term_, ledger_.position().term);
  bool counts = phase_ <= Phase::asking ? !answer->stands_last : answer->has_voted;
  if (phase_ == Phase::polling) {
    // Only the ledgers of those that will vote matter. Another's host may pass no large packet.
    counts = answer->is_orphan &&
             (answer->position <= ledger_.position() || !passed_over_.contains(answer->life));
    if (counts) newest_ = std::max(newest_, {answer->position, answer->life});
  }
  if (counts) in_favour_.insert(answer->life);
}

std::vector<Election::Call> Election::proclaim(const Office& office, Clock::time_point now) {
  learn_of(office, now);
  return calls_to(others());
}

std::vector<Election::Call> Election::end_the_job() {
  is_over_ = true;
  std::vector<Call> calls = calls_to(others());
  for (Call& call : calls)
    call.question = {.office = office_, .claim = term_, .ends_the_job = true};
  return calls;
}

}  // namespace landfall::launch
