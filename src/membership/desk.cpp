#include "membership/desk.hpp"

#include <algorithm>

#include "membership/request.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;
using Origin = Mandate::Origin;

/// A waiting spare calls several times in this time, and needs far less to take a rank.
constexpr auto time_for_a_spare = 1s;
/// Other ranks are asked for the same entries only after this time.
constexpr auto time_for_a_delivery = 500ms;

}  // namespace

Desk::Desk(std::shared_ptr<Storage> storage, std::uint64_t identity, DeskSettings settings)
    : log_(std::move(storage)), identity_(identity), settings_(std::move(settings)) {
  log_.refresh();
}

template <typename Step>
auto Desk::watching(const Mandate& mandate, Step step) {
  const wire::KeepersWord before = mandate.word();
  auto result = step();
  if (mandate.word() != before) ++turns_of_events_;
  return result;
}

Desk::Seat* Desk::seat_for(const wire::Run& run, Origin origin) {
  const Job* const job = log_.find(run);
  if (job == nullptr) return nullptr;
  if (const auto known = seats_.find(run); known != seats_.end()) {
    if (&known->second.arbiter.job() == job) return &known->second;
    seats_.erase(known);
  }
  if (settings_.is_launchers) origin = Origin::launcher;
  Seat seat{{*job, identity_, origin, settings_.is_own},
            Arbiter(*job, settings_.min_ranks, settings_.may_finish)};
  return &seats_.try_emplace(run, std::move(seat)).first->second;
}

Desk::Seat* Desk::seat_for(const wire::Greeting& report) {
  const auto agrees = [&] {
    const Job* const job = log_.find(report.sender.run);
    return job != nullptr && job->transcript().begins_with(report.session, report.target_life);
  };
  return agrees() || (log_.refresh() && agrees()) ? seat_for(report.sender.run) : nullptr;
}

bool Desk::continues_log(const wire::Greeting& restore) {
  log_.refresh();
  const Job* const job = log_.find(restore.sender.run);
  if (job == nullptr) return restore.session == 0;
  return job->transcript().length() == restore.session &&
         job->transcript().begins_with(restore.session, restore.target_life);
}

wire::Letter Desk::answer(const wire::Greeting& greeting, Clock::time_point now) {
  wire::Letter answer{{.sender = {.life = identity_, .rank = greeting.target_rank},
                       .job_size = greeting.job_size,
                       .purpose = greeting.purpose}};
  const Request request{greeting.is_retry};
  if (greeting.purpose != wire::Purpose::log) {
    answer.greeting.verdict = wire::Verdict::wrong_peer;
  } else if (request == Request::report || request == Request::restore) {
    answer_rank(greeting, answer, now);
  } else if (request == Request::stay) {
    answer.greeting.is_retry = settings_.is_launchers ? 0 : 1;  // Whether it may have a successor.
  } else if (request == Request::read || request == Request::wait) {
    if (request == Request::wait) has_spares_until_ = now + time_for_a_spare;
    for (const Entry& entry : log_.storage().read(greeting.session)) answer.report += encode(entry);
    if (!answer.report.empty()) log_.refresh();
    answer.greeting.is_retry = following(now);
  } else if (request == Request::inquire) {
    const Seat* const seat = seat_for(greeting.sender.run);
    const Backing backing = seat != nullptr ? seat->mandate.backing(now) : Backing{.changes = 0};
    answer.greeting.session = backing.changes;
    answer.greeting.target_life = seat != nullptr ? seat->mandate.dead_holders() : 0;
    answer.greeting.is_retry = following(now);
    answer.enclose(backing.unheard);
  } else if (request == Request::census) {
    const Clock::duration lately = std::min<std::uint64_t>(greeting.session, 60'000) * 1ms;
    if (const Seat* const seat = seat_for(greeting.sender.run))
      answer.enclose(seat->mandate.census(now - lately));
  }
  return answer;
}

void Desk::answer_rank(const wire::Greeting& greeting, wire::Letter& answer,
                       Clock::time_point now) {
  if (Request{greeting.is_retry} == Request::restore) {
    Delivery& delivery = deliveries_[greeting.sender.run];
    if (continues_log(greeting) && (delivery.index != greeting.session || now >= delivery.due)) {
      delivery = {greeting.session, now + time_for_a_delivery};
      return;
    }
  } else if (Seat* const seat = seat_for(greeting)) {
    seat->mandate.note_told(greeting.sender);
    const Job& job = seat->arbiter.job();
    if (seat->arbiter.is_view_over()) answer.greeting.session = job.view().number;
    // The word itself would be news at every report.
    if (const auto since = seat->mandate.answered_since(); since && job.holds(greeting.sender))
      answer.greeting.target_life = (now - *since) / 1ms + 1;
    wire::KeepersWord word = seat->mandate.word();
    if (seat->mandate.is_sure() && seat->arbiter.is_stuck())
      word.standing = wire::KeepersWord::Standing::cut_off;
    word.round = seat->arbiter.round();
    if (log_.abort()) word.abort_status = static_cast<std::uint32_t>(log_.abort()->number);
    wire::append(answer.report, wire::bytes_of(word));
    answer.report += job.transcript().bytes_from(greeting.session);
    return;
  }
  answer.greeting.verdict = wire::Verdict::lost;
  if (const Seat* const seat = seat_for(greeting.sender.run)) {
    const Transcript& own = seat->arbiter.job().transcript();
    answer.greeting.session = own.length();
    answer.greeting.target_life = own.digest(own.length());
    wire::append(answer.report, wire::bytes_of(seat->mandate.word()));
    note_stranger(now);
  }
}

/// A rank whose copy is only longer brings the rest well within this time.
void Desk::note_stranger(Clock::time_point now) {
  constexpr auto time_to_catch_up = 3s;
  const bool has_grown = std::exchange(length_at_strangers_, log_.length()) != log_.length();
  if (has_grown || !strangers_since_) strangers_since_ = now;
  is_obsolete_ = now - *strangers_since_ > time_to_catch_up && following(now) == 0 && !log_.abort();
}

wire::Letter Desk::notice(const wire::Run& run) const {
  wire::Letter notice = make_request(Request::notice, 0);
  notice.greeting.sender.life = identity_;
  notice.greeting.verdict = wire::Verdict::not_yet;
  const auto seat = seats_.find(run);
  if (seat == seats_.end() || !seat->second.mandate.was_sure()) return notice;
  notice.greeting.verdict = wire::Verdict::lost;
  if (!seat->second.mandate.is_sure()) return notice;
  const Job& job = seat->second.arbiter.job();
  notice.greeting.verdict = wire::Verdict::accepted;
  // The ranks that remain have all else that is settled.
  notice.greeting.session = job.length_at_last_change();
  notice.greeting.target_life = job.transcript().digest(notice.greeting.session);
  notice.greeting.sender.endpoint.address = seat->second.mandate.spared_host();
  notice.greeting.job_size = static_cast<Rank>(job.holders().size());
  return notice;
}

void Desk::take(const wire::Letter& call, Clock::time_point now) {
  const wire::Greeting& greeting = call.greeting;
  if (greeting.purpose != wire::Purpose::log) return;
  const Request request{greeting.is_retry};
  // What was meant for an earlier keeper was decided on that one's log.
  if (request == Request::offer && greeting.target_life == identity_) {
    for (const Entry& entry : decode(call.report, "a rank's call"))
      take_offer(greeting.session, entry, now);
  } else if (request == Request::declare_dead || request == Request::excuse) {
    log_.refresh();
    for (const wire::Member& process : call.enclosed<wire::Member>())
      declare_dead(process, request == Request::excuse);
  } else if (request == Request::withdraw) {
    log_.refresh();
    for (const wire::Member& process : call.enclosed<wire::Member>())
      note_end(process, /*is_to_be_retired=*/true);
  } else if (request == Request::restore) {
    restore(call);
  } else if (request == Request::report) {
    Seat* const seat = seat_for(greeting);
    auto report = wire::decode_view_report(call.report);
    if (seat == nullptr || !report || !seat->arbiter.job().holds(greeting.sender)) return;
    strangers_since_.reset();
    // The spares of an earlier keeper need a moment to find this one.
    if (!seat->mandate.is_sure()) has_spares_until_ = now + time_for_a_spare;
    const bool is_pledge = watching(seat->mandate, [&] {
      return seat->mandate.take(greeting.sender, greeting.session, *report, now);
    });
    if (is_pledge && report->uses_views)
      seat->arbiter.take(greeting.sender, std::move(*report), now);
  }
}

/// Others write to a job folder too, so it may fail.
bool Desk::store(const Entry& entry) {
  const std::uint64_t index = log_.length();
  log_.storage().offer(index, entry);
  const std::vector<Entry> stored = log_.storage().read(index);
  if (stored.empty() || encode(stored.front()) != encode(entry)) return false;
  log_.apply(entry);
  return true;
}

void Desk::take_offer(std::uint64_t index, const Entry& entry, Clock::time_point now) {
  if (entry.kind == Entry::Kind::abort) note_abort(entry);
  log_.refresh();
  if (index != log_.length()) return;
  if (entry.kind == Entry::Kind::found) {
    // If ranks have made this keeper sure of another stage, the caller's is over.
    const auto is_aborted = [this](const auto& each) { return due_abort(each.second).has_value(); };
    const auto has_run = [](const auto& each) {
      return each.second.mandate.is_sure() && each.second.mandate.has_pledges();
    };
    if (std::ranges::any_of(seats_, is_aborted) && std::ranges::none_of(seats_, has_run)) return;
    const bool is_new = !entry.members.empty() && log_.find(entry.members[0].run) == nullptr;
    if (store(entry) && is_new) seat_for(entry.members[0].run, Origin::founding);
    return;
  }
  std::set<wire::Run> runs;
  for (const wire::Member& member : entry.members) {
    // An operator's abort is right on any log.
    if (entry.kind != Entry::Kind::abort || !member.is_vacancy()) runs.insert(member.run);
  }
  const auto is_admitted = [&](const wire::Run& run) {
    Seat* const seat = seat_for(run);
    if (seat == nullptr) return settings_.is_launchers;
    if (entry.kind == Entry::Kind::replace && seat->arbiter.shuns(entry.members[0])) return false;
    return watching(seat->mandate, [&] { return seat->mandate.admit(entry, now); }) &&
           (entry.kind == Entry::Kind::abort || !due_abort(*seat));
  };
  if (std::ranges::all_of(runs, is_admitted)) store(entry);
}

void Desk::restore(const wire::Letter& call) {
  if (!continues_log(call.greeting)) return;
  for (const Entry& entry : decode(call.report, "a rank's call")) {
    // A name is used once.
    if (entry.kind == Entry::Kind::found && log_.job_of(entry.number) != nullptr) return;
    if (!store(entry)) break;
  }
  if (Seat* const seat = seat_for(call.greeting.sender.run)) seat->mandate.note_lost_entries();
}

void Desk::note_end(const wire::Member& process, bool is_to_be_retired) {
  Seat* const seat = seat_for(process.run);
  if (seat == nullptr) return;
  seat->mandate.note_end(process);
  if (is_to_be_retired) seat->arbiter.note_crash(process);
}

void Desk::note_abort(const Entry& abort) {
  if (abort.kind != Entry::Kind::abort || abort.members.size() != 1) return;
  const auto caller = [](const Entry& each) { return each.members[0].life; };
  if (std::ranges::count(aborts_, caller(abort), caller) == 0) aborts_.push_back(abort);
  for (const Job& job : log_.newest_jobs()) seat_for(job.run());
}

std::optional<Entry> Desk::due_abort(const Seat& seat) const {
  const Job& job = seat.arbiter.job();
  const auto due = std::ranges::find_if(aborts_, [&](const Entry& abort) {
    const wire::Member& caller = abort.members[0];
    return caller.is_vacancy() || (caller.run == job.run() && job.holds(caller));
  });
  return due == aborts_.end() || log_.abort() ? std::nullopt : std::optional(*due);
}

void Desk::declare_dead(const wire::Member& process, bool is_excused) {
  Seat* const seat = seat_for(process.run);
  if (seat == nullptr) return;
  seat->mandate.declare_dead(process, is_excused);
  seat->arbiter.note_crash(process);
}

void Desk::decide(Clock::time_point now) {
  log_.refresh();
  const Clock::duration wait = std::max<Clock::duration>(
      settings_.replacement_time, now < has_spares_until_ ? time_for_a_spare : 0s);
  // Entries reach only the newest job of a run, so an older one's arbiter would repeat them for
  // ever.
  std::erase_if(seats_, [this](const auto& each) {
    return log_.find(each.first) != &each.second.arbiter.job();
  });
  for (auto& each : seats_) {
    Seat& seat = each.second;
    seat.mandate.count_answers(now);
    const auto next_entry = [&]() -> std::optional<Entry> {
      seat.mandate.review();
      if (auto abort = due_abort(seat)) {
        if (abort->members[0].is_vacancy() || seat.mandate.admit(*abort, now)) return abort;
      }
      if (!seat.mandate.is_sure()) return seat.mandate.retirement_of_the_excused();
      return seat.mandate.permit(seat.arbiter.decide(now, wait), now);
    };
    const std::uint64_t round = seat.arbiter.round();
    log_.append([&] { return watching(seat.mandate, next_entry); });
    if (seat.arbiter.round() != round && seat.arbiter.round() != 0) ++turns_of_events_;
  }
}

std::vector<wire::Member> Desk::doubts(Clock::time_point now) const {
  std::vector<wire::Member> doubts;
  for (const auto& [run, seat] : seats_) {
    std::ranges::copy(seat.mandate.doubts(now), std::back_inserter(doubts));
    std::ranges::copy(seat.arbiter.doubts(now), std::back_inserter(doubts));
  }
  return doubts;
}

void Desk::note_call(const wire::Member& process, CallResult result, Clock::time_point now) {
  Seat* const seat = seat_for(process.run);
  if (seat == nullptr) return;
  seat->mandate.note_call(process, result, now);
  if (result == CallResult::running) seat->arbiter.note_answer(process, now);
}

bool Desk::is_followed(Clock::time_point now) const {
  return std::ranges::any_of(
      seats_, [now](const auto& seat) { return seat.second.mandate.is_followed(now); });
}

std::uint8_t Desk::following(Clock::time_point now) const {
  if (settings_.is_launchers) return full_following;
  std::size_t heard = 0;
  for (const Job& job : log_.newest_jobs()) {
    const auto seat = seats_.find(job.run());
    if (seat == seats_.end()) continue;
    if (seat->second.mandate.is_followed(now)) return full_following;
    heard += seat->second.mandate.heard_ranks(now);
  }
  return std::min<std::size_t>(heard, full_following - 1);
}

bool Desk::may_announce(const Job& job) const {
  const auto seat = seats_.find(job.run());
  return seat == seats_.end() || seat->second.mandate.may_announce();
}

}  // namespace landfall::membership
