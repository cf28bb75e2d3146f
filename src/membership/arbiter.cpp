#include "membership/arbiter.hpp"

#include <algorithm>
#include <utility>

#include "landfall/view.hpp"
#include "membership/removing_commit.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;

/// It outlasts a lost SYN, and the readmissions that follow the end of a cut.
constexpr Clock::duration patience = 1500ms;
constexpr std::size_t most_breaks_of_a_rank = 32;

bool is_waiting(const wire::ViewReport& report) {
  return report.is_ready || report.is_settling || report.commit;
}

}  // namespace

Clock::time_point Arbiter::awake_at(Clock::time_point wall) const {
  constexpr Clock::duration longest_turn = 500ms;
  return awake_ + std::min(wall - wall_, longest_turn);
}

Clock::time_point Arbiter::advance(Clock::time_point wall) {
  awake_ = awake_at(wall);
  wall_ = wall;
  return awake_;
}

const Arbiter::Reporter* Arbiter::reporter_of(Rank rank) const {
  const Reporter& reporter = reporters_[rank];
  return job_.is_held(rank) && reporter.life == job_.roster()[rank].life ? &reporter : nullptr;
}

Clock::duration Arbiter::longest_peer_timeout() const {
  std::uint32_t longest_ms = 0;
  for (Rank rank = 0; rank < job_.size(); ++rank) {
    if (const Reporter* const reporter = reporter_of(rank))
      longest_ms = std::max(longest_ms, reporter->report.peer_timeout_ms);
  }
  return longest_ms * 1ms;
}

Clock::duration Arbiter::longest_hiccup() const {
  return wire::time_to_return(longest_peer_timeout());
}

/// On a long path, a rank may spend the time of two calls between one report and the next.
bool Arbiter::is_heard(Rank rank, Clock::time_point now) const {
  const Clock::duration allowance = patience + reporters_[rank].report.call_ms * 2ms;
  return reporter_of(rank) != nullptr && now - reporters_[rank].heard_at < allowance;
}

bool Arbiter::runs(Rank rank, Clock::time_point now) const {
  return is_heard(rank, now) || now - last_sign_of(rank).value_or(Clock::time_point{}) < patience;
}

std::optional<Clock::time_point> Arbiter::last_sign_of(Rank rank) const {
  std::optional<Clock::time_point> sign;
  if (const Reporter* const reporter = reporter_of(rank)) sign = reporter->heard_at;
  const auto answer = answered_at_.find(job_.roster()[rank].life);
  return answer == answered_at_.end() ? sign : std::max(sign, std::optional(answer->second));
}

bool Arbiter::hears_half(Clock::time_point now) const {
  int heard_over_silent = 0;
  for (Rank rank = 0; rank < job_.size(); ++rank) {
    if (job_.is_held(rank)) heard_over_silent += is_heard(rank, now) ? 1 : -1;
  }
  return heard_over_silent >= 0;
}

const RankSet& Arbiter::held_since(std::uint64_t changes) {
  const auto [held, is_new] = held_since_.try_emplace(std::min(changes, job_.changes()));
  for (Rank rank = 0; is_new && rank < job_.size(); ++rank) {
    if (job_.is_held_since(rank, changes)) held->second.insert(rank);
  }
  return held->second;
}

void Arbiter::forget_the_changed() {
  if (changes_ == job_.changes()) return;
  held_since_.clear();
  const RankSet& same = held_since(std::exchange(changes_, job_.changes()));
  for (Rank rank = 0; rank < job_.size(); ++rank) {
    if (reporter_of(rank) == nullptr) gaps_[rank] = {};
    gaps_[rank].keep_only(same);
    reporters_[rank].report.closed &= same;
    reporters_[rank].report.broken &= same;
  }
}

Entry Arbiter::entry_for_job(Entry::Kind kind, std::uint64_t number) const {
  return {kind, {job_.founders().front()}, number};
}

/// If most ranks were silent, the keeper itself was probably cut off. The first to get through
/// again is then only the quickest: the others are still in calls that will time out. Each rank
/// counts once until half are heard, so that one on a bad link cannot put a retirement off for
/// good.
void Arbiter::note_return(Rank rank, Clock::time_point now) {
  const Reporter* const reporter = reporter_of(rank);
  // A shorter silence, as from lost reports, has made no rank lose another.
  if (reporter == nullptr || now - reporter->heard_at < reporter->report.peer_timeout_ms * 1ms)
    return;
  if (is_heard(rank, now - report_period) || hears_half(now - report_period)) return;
  if (returned_.insert(rank).second) awaits_returns_until_ = now + longest_silence;
}

/// The same, by the ranks' own word, since a keeper that an outage has brought in saw no silence.
/// A short one breaks no session. Those that are still missing have a hiccup's time from its end.
void Arbiter::note_outage(Clock::time_point now) {
  if (outage_in_view_ == job_.view().number) return;
  const RankSet& holders = held_since(job_.changes());
  const std::size_t count = holders.count_shared(holders);
  std::size_t heard = 0;
  std::size_t victims = 0;
  for (Rank rank = 0; rank < job_.size(); ++rank) {
    const wire::ViewReport& report = reporters_[rank].report;
    if (!is_heard(rank, now)) continue;
    ++heard;
    if (report.view == job_.view().number &&
        (report.has_missed_most || 2 * report.broken.count_shared(holders) > count))
      ++victims;
  }
  if (2 * heard < count || 2 * victims <= heard) return;
  outage_in_view_ = job_.view().number;
  awaits_returns_until_ = std::max(awaits_returns_until_, now + longest_hiccup());
}

void Arbiter::note_other_log(const wire::Member& process, Clock::time_point wall) {
  const Clock::time_point now = advance(wall);
  refused_since_.try_emplace(process.life, now);
}

/// An answer counts towards a majority, and may come before the rank's own report.
void Arbiter::note_answer(const wire::Member& process, Clock::time_point wall) {
  const Clock::time_point now = advance(wall);
  if (process.rank < job_.size() && job_.holds(process)) note_return(process.rank, now);
  answered_at_[process.life] = now;
}

void Arbiter::take(const wire::Member& sender, wire::ViewReport report, Clock::time_point wall) {
  if (sender.rank >= job_.size() || job_.roster()[sender.rank].life != sender.life) return;
  const Clock::time_point now = advance(wall);
  Reporter& reporter = reporters_[sender.rank];
  note_return(sender.rank, now);
  if (reporter.life != sender.life) reporter = {.life = sender.life};
  forget_the_changed();
  for (RankSet* const list : {&report.unreachable, &report.closed, &report.broken}) {
    if (!list->empty()) *list &= held_since(report.changes);
  }
  if (gaps_[sender.rank].note(std::exchange(report.unreachable, {}), now)) dispute_.note_change();
  if (report.is_over) ended_view_ = std::max(ended_view_, report.view);
  // The answer to this report lets the program work on, so a plan that comes later is too late.
  if (std::optional<wire::Commit>& commit = report.commit;
      commit && job_.has_committed(commit->view, commit->number) &&
      job_.changes_allowed_by(*commit).empty())
    commit->leaving.reset();
  const bool still_waits = is_heard(sender.rank, now) && is_waiting(reporter.report);
  reporter = {sender.life, now, std::move(report), still_waits ? reporter.waits_since : now};
}

std::optional<Entry> Arbiter::decide(Clock::time_point wall, Clock::duration replacement_time) {
  const Clock::time_point now = advance(wall);
  forget_the_changed();
  if (auto entry = finish_the_closed()) return entry;
  if (auto entry = commit()) return entry;
  if (auto entry = retire_the_crashed()) return entry;
  if (auto entry = apply_the_plan()) return entry;
  is_stuck_ = false;
  if (!returned_.empty() && hears_half(now)) returned_.clear();
  const RankSet open = accused();
  if (!open.empty()) note_outage(now);
  if (now >= awaits_returns_until_) {
    if (auto entry = retire_the_silent(open, now)) return entry;
    if (auto entry = retire_the_unheard(now)) return entry;
  }
  if (auto entry = settle_dispute(open, now)) return entry;
  if (expects_a_replacement(now, replacement_time) || !are_all_ready(now)) return std::nullopt;
  if (auto entry = retire_for_breaks(now)) return entry;
  return entry_for_job(Entry::Kind::view, job_.view().number + 1);
}

std::optional<Entry> Arbiter::commit() const {
  if (!job_.is_view_whole()) return std::nullopt;
  for (const Reporter& reporter : reporters_) {
    const std::optional<wire::Commit>& commit = reporter.report.commit;
    if (!commit || commit->view != job_.view().number) continue;
    if (job_.has_committed(commit->view, commit->number)) continue;
    if (commit->number >= removing_commit && may_finish_ && !may_finish_(job_)) continue;
    Entry entry = entry_for_job(Entry::Kind::commit, commit->number);
    entry.text = commit->note;
    return entry;
  }
  return std::nullopt;
}

/// Ranks leave only at a commit that does without them, and only while nothing has gone wrong,
/// since their copies may be needed after a fault. Others may come whenever the view is over
/// anyway.
std::optional<Entry> Arbiter::apply_the_plan() const {
  if (job_.plan().items().empty()) return std::nullopt;
  const std::optional<Checkpoint>& last = job_.checkpoint();
  const auto asks_for_it = [&](const Reporter& reporter) {
    const std::optional<wire::Commit>& commit = reporter.report.commit;
    return commit && commit->leaving && last && last->view == job_.view().number &&
           commit->view == last->view && commit->number == last->number &&
           commit->note == last->note;
  };
  Roster members;
  if (is_view_over()) {
    members = job_.changes_allowed_by({});
  } else if (const auto asker = std::ranges::find_if(reporters_, asks_for_it);
             asker != reporters_.end()) {
    members = job_.changes_allowed_by(asker->report.commit.value());
  }
  if (members.empty()) return std::nullopt;
  return Plan::entry_for(std::move(members), Plan::Step::applied);
}

std::optional<Entry> Arbiter::finish_the_closed() const {
  RankSet closed;
  for (const Reporter& reporter : reporters_) closed |= reporter.report.closed;
  // One that has been dismissed has not done its rank's work, so the view must wait for the next.
  Entry dismissed{Entry::Kind::retire};
  Entry entry{Entry::Kind::finish};
  for (const Rank rank : closed.ranks()) {
    const wire::Member& process = job_.roster()[rank];
    (job_.has_dismissed(process.life) ? dismissed : entry).members.push_back(process);
  }
  if (!dismissed.members.empty()) return dismissed;
  return entry.members.empty() ? std::nullopt : std::optional(entry);
}

std::optional<Entry> Arbiter::retire_the_crashed() {
  // In a job without views, that is left to the operator or to a restart.
  if (job_.view().number == 0 && std::ranges::none_of(reporters_, &Reporter::life))
    return std::nullopt;
  std::erase_if(crashed_, [this](const wire::Member& process) {
    return process.rank >= job_.size() || !job_.is_held(process.rank) ||
           job_.roster()[process.rank].life != process.life ||
           job_.roster()[process.rank].supersedes(process);
  });
  return crashed_.empty() ? std::nullopt : std::optional(Entry{Entry::Kind::retire, crashed_});
}

RankSet Arbiter::accused() const {
  RankSet accused;
  for (const Gaps& gaps : gaps_) accused |= gaps.all();
  return accused;
}

std::vector<wire::Member> Arbiter::doubts(Clock::time_point wall) const {
  // Early enough for the answer to be in before the silence counts.
  const Clock::time_point soon = awake_at(wall) + patience / 2;
  std::vector<wire::Member> doubts;
  for (const Rank rank : accused().ranks()) {
    if (job_.is_held(rank) && !is_heard(rank, soon)) doubts.push_back(job_.roster()[rank]);
  }
  return doubts;
}

/// A process that the keeper cannot reach either could join no view. But its accusers may be the
/// ones that are cut off. So the silence itself must outlast any hiccup, and half of the job, or
/// all that the keeper hears, must have lost the process.
std::optional<Entry> Arbiter::retire_the_silent(const RankSet& accused, Clock::time_point now) {
  std::vector<Rank> silent = accused.ranks();
  std::erase_if(silent, [&](Rank rank) { return runs(rank, now); });
  std::map<std::uint64_t, Clock::time_point> earlier = std::exchange(accused_since_, {});
  if (silent.empty()) return std::nullopt;
  // A few that have lost the many may be the ones that are cut off, and only the first to notice.
  const Clock::duration wait = hears_half(now) ? patience : 2 * patience;
  std::size_t holders = 0;
  std::vector<const RankSet*> lasting;
  for (Rank rank = 0; rank < job_.size(); ++rank) {
    holders += job_.is_held(rank) ? 1 : 0;
    if (is_heard(rank, now))
      lasting.push_back(&gaps_[rank].since(reporters_[rank].heard_at - wait));
  }
  const std::vector<std::uint32_t> accusers = RankSet::tally(lasting, job_.size());
  const std::size_t half = (holders + 1) / 2;
  const Clock::duration hiccup = longest_hiccup();
  Entry entry{Entry::Kind::retire};
  for (const Rank rank : silent) {
    if (accusers[rank] == 0) continue;
    const wire::Member& holder = job_.roster()[rank];
    std::optional<Clock::time_point> silent_since = last_sign_of(rank);
    if (!silent_since) {
      // The keeper has called it ever since it was accused. But half of the job may have seen it
      // fall silent before this keeper's time.
      accused_since_[holder.life] = earlier.try_emplace(holder.life, now - wait).first->second;
      silent_since = accusers[rank] >= half ? Clock::time_point{} : accused_since_[holder.life];
    }
    if (accusers[rank] >= std::min(half, lasting.size()) && now - *silent_since >= hiccup)
      entry.members.push_back(holder);
  }
  return entry.members.empty() ? std::nullopt : std::optional(entry);
}

/// No view can begin without any of these, so waiting for them costs the job nothing. A replacement
/// is different until it reports: its `join` may be waiting for this very decision.
bool Arbiter::have_all_answered() const {
  return std::ranges::all_of(job_.roster(), [this](const wire::Member& holder) {
    if (!job_.is_held(holder.rank)) return true;
    const Reporter* const reporter = reporter_of(holder.rank);
    return reporter != nullptr ? reporter->report.answered_round == dispute_.round()
                               : job_.has_named(holder.life) && !job_.is_in_view(holder);
  });
}

std::optional<Entry> Arbiter::settle_dispute(const RankSet& accused, Clock::time_point now) {
  // One that has never reported may be dead, which is none of its accusers' fault.
  RankSet reporting;
  for (Rank rank = 0; !accused.empty() && rank < job_.size(); ++rank) {
    if (reporter_of(rank) != nullptr) reporting.insert(rank);
  }
  const bool has_gaps = accused.intersects(reporting);
  const Dispute::Standing standing{
      .now = now,
      .fresh_name = static_cast<std::uint64_t>(wall_.time_since_epoch().count()),
      .has_gaps = has_gaps,
      .have_all_answered = has_gaps && have_all_answered(),
      .patience = patience};
  const auto choose = [&](Clock::time_point confirmed_since) {
    return fewest_to_retire(gaps_, reporting, confirmed_since,
                            [&](Rank rank) { return is_heard(rank, now); });
  };
  Entry entry{Entry::Kind::retire};
  for (const Rank rank : dispute_.settle(standing, choose))
    entry.members.push_back(job_.roster()[rank]);
  return entry.members.empty() ? std::nullopt : std::optional(entry);
}

/// One that has lost only the keeper would keep the others waiting for good. By now its own request
/// has failed. One that has had no view and has never reported may just not have asked yet.
std::optional<Entry> Arbiter::retire_the_unheard(Clock::time_point now) {
  Clock::time_point awaited_since = now;
  for (Rank rank = 0; rank < job_.size(); ++rank) {
    if (is_heard(rank, now) && is_waiting(reporters_[rank].report))
      awaited_since = std::min(awaited_since, reporters_[rank].waits_since);
  }
  const Clock::duration limit = 2 * longest_peer_timeout() + report_period + patience;
  Entry entry{Entry::Kind::retire};
  for (const wire::Member& holder : now - awaited_since > limit ? job_.holders() : Roster{}) {
    const Reporter* const reporter = reporter_of(holder.rank);
    const auto refused = refused_since_.find(holder.life);
    const bool is_refused = refused != refused_since_.end() && now - refused->second > limit;
    if (reporter != nullptr ? now - reporter->heard_at > limit
                            : job_.is_in_view(holder) || is_refused)
      entry.members.push_back(holder);
  }
  is_stuck_ = !entry.members.empty() && !hears_half(now);
  return entry.members.empty() || is_stuck_ ? std::nullopt : std::optional(entry);
}

/// Otherwise the job would shrink, only to grow again a moment later.
bool Arbiter::expects_a_replacement(Clock::time_point now, Clock::duration replacement_time) {
  if (job_.is_past_its_work()) return false;
  const auto vacant = std::ranges::count_if(job_.roster(), &wire::Member::is_vacancy);
  const bool is_too_small = job_.size() - vacant < min_ranks_;
  bool is_expected = false;
  for (Rank rank = 0; rank < job_.size(); ++rank) {
    if (!job_.is_open(rank)) {
      if (!vacancies_.empty()) vacancies_.erase(rank);  // A plan may open it again.
      continue;
    }
    const Vacancy fresh{{job_.changed_at(rank), job_.invited_in(rank)}, now};
    Vacancy& vacancy = vacancies_.try_emplace(rank, fresh).first->second;
    if (vacancy.opening != fresh.opening) vacancy = fresh;
    is_expected = is_expected || is_too_small || now - vacancy.since < replacement_time;
  }
  return is_expected;
}

bool Arbiter::are_all_ready(Clock::time_point now) const {
  bool has_a_member = false;
  for (Rank rank = 0; rank < job_.size(); ++rank) {
    if (!job_.is_held(rank)) continue;
    const wire::ViewReport& report = reporters_[rank].report;
    if (!is_heard(rank, now) || !report.is_ready) return false;
    if (job_.has_dismissed(job_.roster()[rank].life)) return false;
    if (report.view != job_.view().number || report.changes != job_.changes()) return false;
    has_a_member = true;
  }
  return has_a_member;
}

/// Once all are ready, so that every report is in, and is about the present holders.
std::optional<Entry> Arbiter::retire_for_breaks(Clock::time_point now) {
  std::vector<Suspicion::Break> breaks;
  for (Rank from = 0; from < job_.size(); ++from) {
    if (!job_.is_held(from)) continue;
    // After a cut, all pairs are too many. A culprit still has more than its partners, who name it.
    const std::vector<Rank> broken = reporters_[from].report.broken.ranks();
    const std::size_t count = std::min(broken.size(), most_breaks_of_a_rank);
    for (std::size_t i = 0; i < count; ++i)
      breaks.push_back({from, broken[(from + i * broken.size() / count) % broken.size()]});
  }
  Entry entry{Entry::Kind::retire, suspicion_.judge(job_, breaks, now, longest_peer_timeout() / 2)};
  return entry.members.empty() ? std::nullopt : std::optional(entry);
}

}  // namespace landfall::membership
