#include "membership/arbiter.hpp"

#include <algorithm>
#include <tuple>

#include "landfall/view.hpp"

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;

bool is_waiting(const wire::ViewReport& report) {
  return report.is_ready || report.is_settling || report.commit;
}

}  // namespace

Clock::duration busy_report_period(Rank job_size) {
  return std::max<Clock::duration>(20ms, job_size * 500us);
}

Clock::duration idle_report_period(Rank job_size) {
  return std::max<Clock::duration>(1s, job_size * 5ms);
}

Clock::duration longest_silence(Rank job_size) { return idle_report_period(job_size) + 3s; }

/// It outlasts a lost SYN, and the spread of the ranks' verdicts on one failure.
Clock::duration Arbiter::patience() const {
  return std::max<Clock::duration>(1500ms, 4 * busy_report_period(job_.size()));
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

/// On a long path, a rank may spend the time of two calls between one report and the next.
bool Arbiter::is_heard(Rank rank, Clock::time_point now) const {
  const Clock::duration allowance = patience() + reporters_[rank].report.call_ms * 2ms;
  return reporter_of(rank) != nullptr && now - reporters_[rank].heard_at < allowance;
}

bool Arbiter::runs(Rank rank, Clock::time_point now) const {
  const auto answer = answered_at_.find(job_.roster()[rank].life);
  return is_heard(rank, now) || (answer != answered_at_.end() && now - answer->second < patience());
}

bool Arbiter::hears_half(Clock::time_point now) const {
  int heard_over_silent = 0;
  for (Rank rank = 0; rank < job_.size(); ++rank) {
    if (job_.is_held(rank)) heard_over_silent += is_heard(rank, now) ? 1 : -1;
  }
  return heard_over_silent >= 0;
}

bool Arbiter::still_means(const wire::ViewReport& report, Rank rank) const {
  return job_.is_held_since(rank, report.changes);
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
  const Clock::duration period = idle_report_period(job_.size());
  if (reporter == nullptr || is_heard(rank, now - period) || hears_half(now - period)) return;
  // A shorter silence, as from lost reports, has made no rank lose another.
  if (now - reporter->heard_at < reporter->report.peer_timeout_ms * 1ms) return;
  if (returned_.insert(rank).second) awaits_returns_until_ = now + longest_silence(job_.size());
}

Arbiter::Silence Arbiter::silence_of(Rank rank, Clock::time_point now) const {
  const Reporter* const reporter = reporter_of(rank);
  if (reporter == nullptr) return {};
  Clock::duration length = now - reporter->heard_at;
  // In a large job, even punctual reports are too far apart for the rank to count as heard.
  if (is_heard(rank, now) || length < idle_report_period(job_.size()) + patience() / 3)
    return reporter->silence;
  const Clock::duration timeout = reporter->report.peer_timeout_ms * 1ms;
  if (reporter->heard_at - reporter->silence.ended_at < timeout) length += reporter->silence.length;
  return {std::min(length, timeout), now};
}

void Arbiter::take(const wire::Member& sender, wire::ViewReport report, Clock::time_point now) {
  if (sender.rank >= job_.size() || job_.roster()[sender.rank].life != sender.life) return;
  Reporter& reporter = reporters_[sender.rank];
  note_return(sender.rank, now);
  const Silence silence = silence_of(sender.rank, now);
  const Clock::time_point cut_since = reporter.lost_since.empty() ? now : reporter.cut_since;
  // After a silence, which may have been the keeper's own, the others must have time to speak too.
  if (!is_heard(sender.rank, now)) reporter = {.heard_since = now};
  std::map<Rank, Clock::time_point> lost_since;
  for (const Rank rank : report.unreachable) {
    const auto earlier = reporter.lost_since.find(rank);
    const bool goes_on = earlier != reporter.lost_since.end() && still_means(reporter.report, rank);
    lost_since.emplace_hint(lost_since.end(), rank, goes_on ? earlier->second : now);
  }
  if (report.is_over) ended_view_ = std::max(ended_view_, report.view);
  const Clock::time_point waits_since = is_waiting(reporter.report) ? reporter.waits_since : now;
  reporter = {sender.life,          now,     std::move(report), std::move(lost_since), waits_since,
              reporter.heard_since, silence, cut_since};
}

std::optional<Entry> Arbiter::decide(Clock::time_point now, Clock::duration replacement_time) {
  if (auto entry = finish_the_closed()) return entry;
  if (auto entry = commit()) return entry;
  if (auto entry = retire_the_crashed()) return entry;
  is_stuck_ = false;
  if (!returned_.empty() && hears_half(now)) returned_.clear();
  if (now >= awaits_returns_until_) {
    if (auto entry = retire_for_gaps(now)) return entry;
    if (auto entry = retire_the_unheard(now)) return entry;
  }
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
    if (commit->number == final_commit && may_finish_ && !may_finish_(job_)) continue;
    Entry entry = entry_for_job(Entry::Kind::commit, commit->number);
    entry.text = commit->note;
    return entry;
  }
  return std::nullopt;
}

std::optional<Entry> Arbiter::finish_the_closed() const {
  std::vector<bool> has_closed(job_.size());
  Entry entry{Entry::Kind::finish};
  for (const Reporter& reporter : reporters_) {
    for (const Rank rank : reporter.report.closed) {
      if (!still_means(reporter.report, rank) || has_closed[rank]) continue;
      has_closed[rank] = true;
      entry.members.push_back(job_.roster()[rank]);
    }
  }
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

std::vector<Arbiter::Gap> Arbiter::gaps(Clock::time_point now) const {
  // A few that have lost the many may be the ones that are cut off, and only the first to notice.
  const Clock::duration wait = hears_half(now) ? patience() : 2 * patience();
  const Clock::duration longest_timeout = longest_peer_timeout();

  const Silence longest =
      std::ranges::max(reporters_, {}, [&](const Reporter& each) {
        return now - each.silence.ended_at < 3 * longest_timeout ? each.silence.length : 0s;
      }).silence;
  const Clock::duration delay = now - longest.ended_at < 3 * longest_timeout ? longest.length : 0s;

  std::vector<Gap> gaps;
  for (Rank from = 0; from < job_.size(); ++from) {
    if (!is_heard(from, now)) continue;
    const Reporter& reporter = reporters_[from];
    const Clock::duration head_start = longest_timeout - reporter.report.peer_timeout_ms * 1ms;
    const Clock::duration hiccup = reporter.report.peer_timeout_ms * 1200us + patience();
    for (auto [to, since] : reporter.lost_since) {
      if (!still_means(reporter.report, to)) continue;
      // A pause brings the verdicts on a rank forward and puts its own off, by up to its length.
      const Silence& silence = reporters_[to].silence;
      const bool is_early = silence.length > 0s && since - silence.ended_at < hiccup &&
                            now - reporter.cut_since < head_start + silence.length + patience();
      // Of two that run, either may have to go. So ranks with a longer timeout get time to notice,
      // and one that has only just come back gets time to be found.
      if (is_heard(to, now)) since = std::max(since + head_start, reporters_[to].heard_since);
      // The loss may be older than this silence, or be the reporter's fault. So the silence gets
      // the time of any hiccup, but only once for a report, whose blame may have been put off.
      const bool is_spared = reporter_of(to) != nullptr && now - reporters_[to].heard_at < hiccup &&
                             now - since < hiccup + delay;
      const bool may_be_a_hiccup = is_heard(to, now) ? is_early : is_spared;
      gaps.push_back(
          {from, to, reporter.heard_at - since >= wait && !may_be_a_hiccup, may_be_a_hiccup});
    }
  }
  return gaps;
}

std::vector<wire::Member> Arbiter::doubts(Clock::time_point now) const {
  std::vector<bool> is_doubted(job_.size());
  std::vector<wire::Member> doubts;
  for (const Gap& gap : gaps(now)) {
    // Early enough for the answer to be in before the silence counts.
    if (is_doubted[gap.to] || is_heard(gap.to, now + patience() / 2)) continue;
    is_doubted[gap.to] = true;
    doubts.push_back(job_.roster()[gap.to]);
  }
  return doubts;
}

/// A process that the keeper cannot reach either could join no view, so those go first. Of the rest
/// it is the one with the most gaps, until no gap that has lasted is left.
std::optional<Entry> Arbiter::retire_for_gaps(Clock::time_point now) const {
  std::vector<Gap> open = gaps(now);
  Entry entry{Entry::Kind::retire};
  std::vector<bool> is_retired(job_.size());
  const auto retire = [&](Rank rank) {
    if (!is_retired[rank]) entry.members.push_back(job_.roster()[rank]);
    is_retired[rank] = true;
  };
  for (const Gap& gap : open) {
    if (gap.has_lasted && !runs(gap.to, now)) retire(gap.to);
  }
  // Without the gaps of a process that may come back, or has just done so, the wrong side could
  // seem the larger.
  const bool may_one_return = std::ranges::any_of(
      open, [&](const Gap& gap) { return gap.may_be_a_hiccup && !is_retired[gap.to]; });
  while (!may_one_return) {
    // A gap to a silent process is none of its reporter's fault, even before it has lasted.
    std::erase_if(open, [&](const Gap& gap) {
      return is_retired[gap.from] || is_retired[gap.to] || !runs(gap.to, now);
    });
    if (std::ranges::none_of(open, &Gap::has_lasted)) break;
    std::vector<unsigned> counts(job_.size());
    for (const Gap& gap : open) {
      ++counts[gap.from];
      ++counts[gap.to];
    }
    const auto case_against = [&](Rank rank) {
      return std::tuple(counts[rank], !is_heard(rank, now), rank);
    };
    decltype(case_against(0)) worst{};
    for (const Gap& gap : open) {
      if (gap.has_lasted) worst = std::max({worst, case_against(gap.from), case_against(gap.to)});
    }
    retire(std::get<2>(worst));
  }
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
  const Clock::duration limit =
      2 * longest_peer_timeout() + idle_report_period(job_.size()) + patience();
  Entry entry{Entry::Kind::retire};
  for (const wire::Member& holder : now - awaited_since > limit ? job_.holders() : Roster{}) {
    const Reporter* const reporter = reporter_of(holder.rank);
    if (reporter != nullptr ? now - reporter->heard_at > limit : job_.is_in_view(holder))
      entry.members.push_back(holder);
  }
  is_stuck_ = !entry.members.empty() && !hears_half(now);
  return entry.members.empty() || is_stuck_ ? std::nullopt : std::optional(entry);
}

/// Otherwise the job would shrink, only to grow again a moment later.
bool Arbiter::expects_a_replacement(Clock::time_point now, Clock::duration replacement_time) {
  if (job_.is_done()) return false;
  const auto vacant = std::ranges::count_if(job_.roster(), &wire::Member::is_vacancy);
  const bool is_too_small = job_.size() - vacant < min_ranks_;
  bool is_expected = false;
  for (Rank rank = 0; rank < job_.size(); ++rank) {
    if (!job_.is_open(rank)) continue;
    Vacancy& vacancy = vacancies_[rank];
    if (vacancy.change != job_.changed_at(rank)) vacancy = {job_.changed_at(rank), now};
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
    for (const Rank to : reporters_[from].report.broken) {
      if (still_means(reporters_[from].report, to)) breaks.push_back({from, to});
    }
  }
  Entry entry{Entry::Kind::retire, suspicion_.judge(job_, breaks, now, longest_peer_timeout() / 2)};
  return entry.members.empty() ? std::nullopt : std::optional(entry);
}

}  // namespace landfall::membership
