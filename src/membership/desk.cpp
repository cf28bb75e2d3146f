#include "membership/desk.hpp"

#include <algorithm>

#include "bootstrap/join/joiner.hpp"
#include "membership/request.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;

/// A waiting spare calls several times in this time, and needs far less to take a rank.
constexpr auto time_for_a_spare = 1s;

}  // namespace

Desk::Desk(std::shared_ptr<Storage> storage, std::uint64_t identity,
           Clock::duration replacement_time)
    : log_(std::move(storage)), identity_(identity), replacement_time_(replacement_time) {
  log_.refresh();
  inherited_jobs_ = log_.jobs().size();
}

Arbiter* Desk::arbiter_for(const wire::Greeting& greeting, Clock::time_point now) {
  const wire::Run& run = greeting.sender.run;
  if (greeting.session > log_.length() || log_.find(run) == nullptr) log_.refresh();
  const Job* const job = log_.find(run);
  if (job == nullptr || !log_.begins_with(greeting.session, greeting.target_life)) return nullptr;
  if (const auto known = arbiters_.find(run); known != arbiters_.end()) return &known->second;
  const auto inherited = log_.jobs().begin() + static_cast<std::ptrdiff_t>(inherited_jobs_);
  const bool saw_founding =
      std::ranges::find(log_.jobs().begin(), inherited, run, &Job::run) == inherited;
  // The spares of an earlier keeper need a moment to find this one.
  if (!saw_founding) has_spares_until_ = now + time_for_a_spare;
  return &arbiters_.try_emplace(run, *job, saw_founding).first->second;
}

wire::Letter Desk::answer(const wire::Greeting& greeting, Clock::time_point now) {
  wire::Letter answer{{.sender = {.life = identity_, .rank = greeting.target_rank},
                       .job_size = greeting.job_size,
                       .purpose = greeting.purpose}};
  const Request request{greeting.is_retry};
  if (greeting.purpose != wire::Purpose::log) {
    answer.greeting.verdict = wire::Verdict::wrong_peer;
    return answer;
  }
  if (request == Request::stay) return answer;
  if (request != Request::report && request != Request::restore && is_catching_up(now)) {
    answer.greeting.verdict = wire::Verdict::busy;
    return answer;
  }
  if (request == Request::offer || request == Request::restore) return answer;
  if (request == Request::wait) has_spares_until_ = now + time_for_a_spare;
  if (request == Request::report) {
    const Arbiter* const arbiter = arbiter_for(greeting, now);
    if (arbiter == nullptr) {
      answer.greeting.verdict = wire::Verdict::lost;
      answer.greeting.session = log_.length();
      answer.greeting.target_life = log_.digest(log_.length());
      return answer;
    }
    if (arbiter->is_view_over())
      answer.greeting.session = log_.find(greeting.sender.run)->view().number;
    answer.greeting.is_retry = arbiter->is_sure() ? 0 : 1;
    if (greeting.session == log_.length()) return answer;
  }
  for (const Entry& entry : log_.storage().read(greeting.session)) answer.report += encode(entry);
  if (!answer.report.empty()) log_.refresh();
  return answer;
}

wire::Letter Desk::notice() const {
  wire::Letter notice = make_request(Request::notice, log_.length(), log_.digest(log_.length()));
  notice.greeting.sender.life = identity_;
  Rank& holders = notice.greeting.job_size;
  for (const Job& job : log_.newest_jobs())
    holders = std::max(holders, static_cast<Rank>(job.holders().size()));
  return notice;
}

void Desk::take(const wire::Letter& call, Clock::time_point now) {
  const wire::Greeting& greeting = call.greeting;
  if (greeting.purpose != wire::Purpose::log) return;
  const Request request{greeting.is_retry};
  // What was meant for an earlier keeper was decided on that one's log.
  if (request == Request::offer && greeting.target_life == identity_ && !is_catching_up(now)) {
    for (const Entry& entry : decode(call.report, "a rank's call"))
      log_.storage().offer(greeting.session, entry);
  } else if (request == Request::restore) {
    restore(call, now);
  } else if (request == Request::report) {
    Arbiter* const arbiter = arbiter_for(greeting, now);
    auto report = wire::decode_view_report(call.report);
    if (arbiter == nullptr || !report) return;
    if (wire::Legacy& legacy = report->legacy;
        legacy.heir != identity_ || !log_.begins_with(legacy.length, legacy.digest)) {
      legacy = {};
    }
    arbiter->take(greeting.sender, std::move(*report), now);
  }
}

/// That rank's copy may be old too, so every rank must vouch for the result.
void Desk::restore(const wire::Letter& call, Clock::time_point now) {
  log_.refresh();
  if (log_.length() != call.greeting.session ||
      log_.digest(log_.length()) != call.greeting.target_life) {
    return;
  }
  for (const Entry& entry : decode(call.report, "a rank's call")) {
    const std::uint64_t index = log_.length();
    log_.storage().offer(index, entry);
    const std::vector<Entry> stored = log_.storage().read(index);
    // Others write to a job folder too.
    if (stored.empty() || encode(stored.front()) != encode(entry)) break;
    log_.apply(entry);
  }
  arbiters_.clear();
  inherited_jobs_ = log_.jobs().size();
  if (log_.jobs().empty()) return;
  catching_up_until_ =
      now + idle_report_period(log_.jobs().back().size()) + bootstrap::call_timeout;
}

/// Until every running rank has had time to report. An entry that was added meanwhile could take
/// the index of one that such a rank knows, and the keeper could then never have its report.
bool Desk::is_catching_up(Clock::time_point now) const {
  if (now >= catching_up_until_) return false;
  const auto newest = arbiters_.find(log_.jobs().back().run());
  return newest == arbiters_.end() || !newest->second.is_sure();
}

void Desk::note_crash(const wire::Member& process) {
  if (const auto arbiter = arbiters_.find(process.run); arbiter != arbiters_.end())
    arbiter->second.note_crash(process);
}

void Desk::decide(Clock::time_point now) {
  log_.refresh();
  const Clock::duration wait =
      std::max<Clock::duration>(replacement_time_, now < has_spares_until_ ? time_for_a_spare : 0s);
  // Entries reach only the newest job of a run, so an older one's arbiter would repeat them for
  // ever.
  std::erase_if(arbiters_,
                [this](const auto& each) { return log_.find(each.first) != &each.second.job(); });
  for (auto& job : arbiters_) log_.append([&] { return job.second.decide(now, wait); });
}

}  // namespace landfall::membership
