#include "membership/desk.hpp"

#include <algorithm>

#include "membership/removing_commit.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;
using Origin = Mandate::Origin;

/// A waiting spare calls several times in this time, and needs far less to take a rank.
constexpr auto time_for_a_spare = 1s;
/// Other ranks are asked for the same entries only after this time.
constexpr auto time_for_a_delivery = 500ms;

bool is_ordinary_commit(const Entry& entry) {
  return entry.is_a_stand_in() ||
         (entry.kind == Entry::Kind::commit && entry.number < removing_commit);
}

/// By which a new process says that it is up, or takes its rank.
bool is_arrival(const Entry& entry) {
  const bool is_due = entry.kind == Entry::Kind::plan &&
                      entry.number == static_cast<std::uint64_t>(Plan::Step::due);
  return entry.members.size() == 1 && (is_due || entry.kind == Entry::Kind::replace);
}

bool is_about_others(const Entry& entry, Rank rank) {
  using Kind = Entry::Kind;
  const bool is_about_its_members = entry.kind == Kind::replace || entry.kind == Kind::retire ||
                                    entry.kind == Kind::finish || entry.kind == Kind::plan;
  return is_about_its_members && std::ranges::count(entry.members, rank, &wire::Member::rank) == 0;
}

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
            Arbiter(*job, settings_.min_ranks, settings_.may_finish),
            RollBook(*job),
            LastCopies(*job)};
  seat.mandate.note_leases_until(settings_.succeeded_at);
  return &seats_.try_emplace(run, std::move(seat)).first->second;
}

Desk::Seat* Desk::seat_for(const wire::Run& run, std::uint64_t length, std::uint64_t digest) {
  const auto agrees = [&] {
    const Job* const job = log_.find(run);
    return job != nullptr && job->transcript().begins_with(length, digest);
  };
  return agrees() || (log_.refresh() && agrees()) ? seat_for(run) : nullptr;
}

Reply Desk::answer(Request request, Clock::time_point now) {
  return std::visit([&](auto& each) { return take(std::move(each), now); }, request);
}

Reply Desk::take(const request::Read& read, Clock::time_point now) {
  if (read.is_spare) has_spares_until_ = now + time_for_a_spare;
  std::string entries;
  std::uint64_t end = read.from;
  for (const Entry& entry : log_.storage().read(read.from)) {
    entries += encode(entry);
    end += entry.indices();
  }
  if (!entries.empty()) log_.refresh();
  return reply::Entries{std::move(entries), following(), end >= log_.length()};
}

Reply Desk::take(const request::Inquire& inquiry, Clock::time_point now) {
  const Seat* const seat = seat_for(inquiry.run);
  Backing backing = seat != nullptr ? seat->mandate.backing(now) : Backing{.changes = 0};
  backing.following = following();
  return backing;
}

Reply Desk::take(const request::Census& census, Clock::time_point now) {
  const Seat* const seat = seat_for(census.run);
  if (seat == nullptr) return reply::Standings{};
  return reply::Standings{seat->mandate.census(now - census.lately_ms * 1ms)};
}

Reply Desk::take(const request::Roll& question, Clock::time_point now) {
  Seat* const seat = seat_for(question.sender.run, question.length, question.digest);
  if (seat == nullptr || !seat->arbiter.job().holds(question.sender)) return reply::Roll{};
  return seat->roll_book.answer(question, now);
}

Reply Desk::take(const request::Ends& ends, Clock::time_point) {
  using Kind = request::Ends::Kind;
  log_.refresh();
  for (const wire::Member& process : ends.processes) {
    ends.kind == Kind::withdrawn ? note_end(process, /*is_to_be_retired=*/true)
                                 : declare_dead(process, ends.kind == Kind::excused);
  }
  return reply::Receipt{};
}

Reply Desk::take(request::Report report, Clock::time_point now) {
  const wire::Member& sender = report.sender;
  Seat* const seat = seat_for(sender.run, report.length, report.digest);
  if (seat == nullptr) {
    Seat* const other = seat_for(sender.run);
    if (other == nullptr) return reply::Mismatch{identity_};
    note_stranger(now);
    if (other->arbiter.job().holds(sender)) {
      watching(other->mandate, [&] {
        other->mandate.note_other_log(report.report, now);
        return true;
      });
      if (report.report.uses_views) other->arbiter.note_other_log(sender, now);
    }
    const Transcript& own = other->arbiter.job().transcript();
    return reply::Mismatch{identity_, own.length(), own.digest(own.length()),
                           other->mandate.word()};
  }
  bool is_pledge = false;
  if (seat->arbiter.job().holds(sender)) {
    strangers_since_.reset();
    seat->roll_book.take(sender, report.report);
    // The spares of an earlier keeper need a moment to find this one.
    if (!seat->mandate.is_sure()) has_spares_until_ = now + time_for_a_spare;
    is_pledge = watching(seat->mandate, [&] {
      return seat->mandate.take(sender, report.length, report.report, now);
    });
    if (is_pledge) seat->last_copies.take(sender, report.report, now, seat->arbiter.awake_at(now));
    if (is_pledge && report.report.uses_views)
      seat->arbiter.take(sender, std::move(report.report), now);
  }
  reply::Update update = update_for(report, *seat);
  const auto since = seat->mandate.answered_since();
  if (is_pledge && since && now - *since < 24h)
    update.age_of_majority_ms = (now - *since) / 1ms + 1;
  return update;
}

reply::Update Desk::update_for(const request::Report& report, const Seat& seat) const {
  const Job& job = seat.arbiter.job();
  reply::Update update{.keeper = identity_,
                       .word = seat.mandate.word(),
                       .following = seat.mandate.following(),
                       .entries = job.transcript().bytes_from(report.length),
                       .joiners = seat.roll_book.joiners()};
  if (seat.arbiter.is_view_over()) update.ended_view = job.view().number;
  if (seat.mandate.is_sure() && seat.arbiter.is_stuck())
    update.word.standing = wire::KeepersWord::Standing::cut_off;
  update.word.round = seat.arbiter.round();
  if (log_.abort()) update.word.abort_status = static_cast<std::uint32_t>(log_.abort()->number);
  return update;
}

/// A rank whose copy is only longer brings the rest well within this time.
void Desk::note_stranger(Clock::time_point now) {
  constexpr auto time_to_catch_up = 3s;
  const bool has_grown = std::exchange(length_at_strangers_, log_.length()) != log_.length();
  if (has_grown || !strangers_since_) strangers_since_ = now;
  const bool is_heard = std::ranges::any_of(
      seats_, [](const auto& each) { return each.second.mandate.hears_anybody(); });
  is_obsolete_ = now - *strangers_since_ > time_to_catch_up && !is_heard && !log_.abort();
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

Reply Desk::take(const request::Offer& offer, Clock::time_point now) {
  const std::vector<Entry> entries = decode(offer.entry, "a rank's offer");
  // What was meant for an earlier keeper was decided on that one's log.
  if (entries.size() != 1 || entries[0].is_a_stand_in() || offer.keeper != identity_)
    return reply::Receipt{.is_refused = true};
  if (entries[0].kind == Entry::Kind::abort) note_abort(entries[0]);
  log_.refresh();
  const bool is_current = offer.index == log_.length() || may_pass(offer, entries[0]);
  const std::uint64_t index = is_current ? log_.length() : offer.index;
  if (is_current) take_offer(entries[0], now);
  log_.refresh();
  return reply::Receipt{.is_refused = log_.length() <= index};
}

/// A new process need not have read what has no bearing on whether it may come in. Otherwise it
/// could lose every race to frequent commits, and a host's processes would get in one at a time,
/// each behind a report from every rank.
bool Desk::may_pass(const request::Offer& offer, const Entry& entry) const {
  if (!is_arrival(entry) || offer.index > log_.length()) return false;
  const wire::Member& own = entry.members[0];
  const Job* const job = log_.find(own.run);
  if (job == nullptr || own.rank >= job->size()) return false;
  // One that ends a holder has counted a majority. And each has seen that some holder is left.
  const bool has_counted =
      (entry.kind == Entry::Kind::replace && job->is_held(own.rank)) || job->holders().empty();
  const auto has_no_bearing = [&](const Entry& other) {
    return is_ordinary_commit(other) || (!has_counted && is_about_others(other, own.rank));
  };
  for (std::uint64_t index = offer.index; index < log_.length();) {
    const std::vector<Entry> later = log_.storage().read(index);
    if (later.empty() || !std::ranges::all_of(later, has_no_bearing)) return false;
    for (const Entry& each : later) index += each.indices();
  }
  return true;
}

void Desk::take_offer(const Entry& entry, Clock::time_point now) {
  if (entry.kind == Entry::Kind::summary) return;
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

Reply Desk::take(const request::Restore& restore, Clock::time_point now) {
  log_.refresh();
  const Job* const job = log_.find(restore.run);
  const bool follows_on = job == nullptr
                              ? restore.length == 0
                              : job->transcript().length() == restore.length &&
                                    job->transcript().begins_with(restore.length, restore.digest);
  if (!follows_on) return reply::Receipt{.is_refused = true};
  if (restore.entries.empty()) {
    Delivery& delivery = deliveries_[restore.run];
    const bool is_taken = delivery.index == restore.length && now < delivery.due;
    if (!is_taken) delivery = {restore.length, now + time_for_a_delivery};
    return reply::Receipt{is_taken};
  }
  // Each commit gets back its own index, since other files and keepers may still have the later
  // ones. The rank brings the rest next time.
  std::uint64_t room = volume_size;
  for (Entry& entry : decode(restore.entries, "a rank's copy")) {
    // A name is used once.
    if (entry.kind == Entry::Kind::summary ||
        (entry.kind == Entry::Kind::found && log_.job_of(entry.number) != nullptr))
      return reply::Receipt{.is_refused = true};
    std::uint64_t left = entry.is_a_stand_in() ? std::exchange(entry.number, 1) : 1;
    for (; left > 0 && room > 0 && store(entry); --left) --room;
    if (left > 0) break;
  }
  if (Seat* const seat = seat_for(restore.run)) seat->mandate.note_lost_entries();
  return reply::Receipt{};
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

/// Ranks restore the log of any other keeper, and could not bring a summary back.
void Desk::sum_up_old_stages() {
  if (!settings_.is_launchers || !log_.storage().takes_summaries() ||
      stages_seen_ == log_.jobs().size())
    return;
  stages_seen_ = log_.jobs().size();
  for (const Entry& summary : log_.due_summaries()) {
    // The next stage brings another try.
    if (!store(summary)) break;
  }
}

void Desk::decide(Clock::time_point now) {
  log_.refresh();
  sum_up_old_stages();
  const Clock::duration wait = std::max<Clock::duration>(
      settings_.replacement_time, now < has_spares_until_ ? time_for_a_spare : 0s);
  // Entries reach only the newest job of a run, so an older one's arbiter would repeat them for
  // ever.
  std::erase_if(seats_, [this](const auto& each) {
    return log_.find(each.first) != &each.second.arbiter.job();
  });
  log_.forget_details();
  for (auto& each : seats_) {
    Seat& seat = each.second;
    seat.roll_book.review(now);
    const auto next_entry = [&]() -> std::optional<Entry> {
      seat.mandate.review(now);
      if (auto abort = due_abort(seat)) {
        if (abort->members[0].is_vacancy() || seat.mandate.admit(*abort, now)) return abort;
      }
      if (!seat.mandate.is_sure()) return std::nullopt;
      std::optional<Entry> entry = seat.mandate.permit(seat.arbiter.decide(now, wait), now);
      if (!entry || !seat.last_copies.hold_back(*entry, now)) return entry;
      awaits_copies_until_ = now + longest_silence;
      return std::nullopt;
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

std::uint64_t Desk::following() const {
  std::uint64_t most = settings_.is_launchers ? full_following : 0;
  for (const Job& job : log_.newest_jobs()) {
    const auto seat = seats_.find(job.run());
    if (seat != seats_.end()) most = std::max(most, seat->second.mandate.following());
  }
  return most;
}

bool Desk::is_settled(const Job& job) const {
  const auto seat = seats_.find(job.run());
  return job.holders().empty() ||
         (seat != seats_.end() && seat->second.mandate.word().settled == job.transcript().length());
}

bool Desk::misses_a_part(Clock::time_point now) const {
  return std::ranges::any_of(
      seats_, [now](const auto& each) { return each.second.last_copies.may_miss_a_part(now); });
}

bool Desk::may_announce(const Job& job) const {
  const auto seat = seats_.find(job.run());
  return seat == seats_.end() || seat->second.mandate.may_announce();
}

}  // namespace landfall::membership
