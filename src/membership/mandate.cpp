#include "membership/mandate.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "membership/arbiter.hpp"
#include "membership/last_copies.hpp"

namespace landfall::membership {

using namespace std::chrono_literals;
using Standing = wire::KeepersWord::Standing;
using Tie = wire::Majority::Tie;

Mandate::Mandate(const Job& job, std::uint64_t identity, Origin origin, OwnHost is_own)
    : job_(job),
      identity_(identity),
      is_launchers_(origin == Origin::launcher),
      is_own_(std::move(is_own)),
      is_sure_(origin != Origin::storage),
      has_had_a_keeper_(is_sure_) {}

/// The keeper that the rank follows may have taken over, so this one must win the ranks anew.
void Mandate::outbid(const wire::ViewReport& report, Clock::time_point now) {
  if (report.keeper == identity_ || report.term < term_) return;
  term_ = report.term + 1;
  is_sure_ = is_launchers_;
  sure_since_ = now;
  // One that has ended here has followed no other keeper since its pledge.
  absl::erase_if(pledges_, [](const auto& each) { return !each.second.is_final; });
  joining_.clear();
  next_count_ = {};
  answered_since_.reset();
}

/// The rank drops what sets it apart only for a keeper that is sure in a higher term than its own.
void Mandate::note_other_log(const wire::ViewReport& report, Clock::time_point now) {
  if (is_sure_) outbid(report, now);
}

bool Mandate::take(const wire::Member& sender, std::uint64_t length, const wire::ViewReport& report,
                   Clock::time_point now) {
  // A replacement may have met a keeper that the founders have never needed.
  const bool knows_another = report.keeper != identity_ && report.term > 0;
  has_had_a_keeper_ |= knows_another && (report.uses_views || sender.generation == 0);
  follows_a_sure_keeper_ |= report.knows_a_sure_keeper;
  backed_ = std::max(backed_, std::min(report.backed, job_.changes()));
  joining_.erase(sender.life);
  outbid(report, now);
  if (report.keeper != identity_ || report.term != term_) return false;
  // A command has written that to another copy of the folder, which may get a keeper too.
  if (!is_sure_ && report.knows_more && !report.knows_a_sure_keeper) return false;
  if (!pledges_.contains(sender.life)) next_count_ = {};
  Pledge& pledge = pledges_[sender.life];
  pledge = {length,          report.changes,       now,
            pledge.heard_at, report.call_ms * 1ms, report.knows_a_sure_keeper};
  if (alone_since_ && !is_own_(sender.endpoint.address)) alone_since_.reset();
  longest_timeout_ = std::max<Clock::duration>(longest_timeout_, report.peer_timeout_ms * 1ms);
  for (const Rank rank : report.closed.ranks()) {
    if (job_.is_held_since(rank, report.changes)) ended_.insert(job_.roster()[rank].life);
  }
  settle();
  return true;
}

void Mandate::note_end(const wire::Member& process) {
  ended_.insert(process.life);
  if (const auto pledge = pledges_.find(process.life); pledge != pledges_.end())
    pledge->second.is_final = true;
}

void Mandate::declare_dead(const wire::Member& process, bool is_excused) {
  Lives& lives = is_excused ? excused_ : declared_dead_;
  lives.insert(process.life);
  // The operator names a rank, and so speaks of its earlier processes too.
  const auto take_in = [&](const wire::Member& each) {
    if (each.rank == process.rank && process.supersedes(each)) lives.insert(each.life);
  };
  if (process.rank < job_.size()) take_in(job_.roster()[process.rank]);
  for (const Change& change : job_.changes_since(0)) take_in(change.gone);
}

void Mandate::note_call(const wire::Member& process, CallResult result, Clock::time_point now) {
  if (result == CallResult::gone_from_its_address) return void(refused_.insert(process.life));
  answers_[process.life] = {now, result == CallResult::joining};
  refused_.erase(process.life);
}

const Mandate::Pledge* Mandate::pledge_of(const wire::Member& process) const {
  const auto pledge = pledges_.find(process.life);
  return pledge == pledges_.end() ? nullptr : &pledge->second;
}

bool Mandate::is_dead(const wire::Member& process) const {
  const std::uint64_t life = process.life;
  const bool has_finished = job_.roster()[process.rank].life == life && !job_.holds(process);
  return has_finished || ended_.contains(life) || excused_.contains(life);
}

bool Mandate::is_gone(const wire::Member& process) const {
  const std::uint64_t life = process.life;
  // A refusal may be a firewall's, but not if that very host has called with a successor.
  return is_dead(process) || declared_dead_.contains(life) ||
         (refused_.contains(life) && succeeded_on_its_host_.contains(life));
}

bool Mandate::is_heard(const wire::Member& process, Clock::time_point now) const {
  const Pledge* const pledge = pledge_of(process);
  return pledge != nullptr && now - pledge->heard_at < longest_silence && job_.holds(process) &&
         !is_dead(process);
}

/// A replacement counts for nobody until it has reported, or it would wait for its own vote.
Vote Mandate::vote_of(const wire::Member& process, Test test) const {
  const Pledge* const pledge = pledge_of(process);
  const bool agrees = pledge != nullptr && job_.holds(process) && test(*pledge);
  // A pledge outlives its process, but the dead can carry no entry to the next keeper.
  if (joining_.contains(process.life) || (ended_.contains(process.life) && (is_sure_ || !agrees)))
    return Vote::none;
  if (excused_.contains(process.life)) return Vote::abstains;
  if (!agrees) return Vote::against;
  // The keeper that let it in may still be counting without it.
  const bool may_elect = process.generation == 0 || pledge->knows_a_sure_keeper;
  return is_sure_ || may_elect ? Vote::in_favour : Vote::abstains;
}

bool Mandate::hears_a_majority(Clock::time_point since, const Lives& going) const {
  const auto vote = [&](const wire::Member& process) {
    return vote_of(process, [&](const Pledge& pledge) {
      return pledge.heard_at > since && !going.contains(process.life);
    });
  };
  return is_launchers_ || carries(job_, backed_, job_.changes(), vote, Tie::wins);
}

/// A job's first keeper needs every holder, since a writer to a folder that names no keeper asks
/// only one whether it has had any. And each side of a cut may have ended the other's processes in
/// such a folder of its own, so a tie goes to the lowest rank, if no other keeper has its vote.
void Mandate::take_over(Clock::time_point now) {
  const auto vote = [this](const wire::Member& process) {
    // A rank that has yet to hear who the holders are could vote for others at the next keeper.
    return vote_of(process, [this](const Pledge& own) { return own.changes == job_.changes(); });
  };
  Roster missing = job_.holders();
  std::erase_if(missing, [&](const wire::Member& each) { return vote(each) != Vote::against; });
  awaits_a_member_ =
      missing.empty() || std::ranges::any_of(missing, std::bind_front(&Job::is_in_view, &job_));
  const bool is_first = !follows_a_sure_keeper_ && job_.view().number == 0;
  const auto lowest = std::ranges::find_if(job_.founders(), [&](const wire::Member& founder) {
    const bool has_closed = is_dead(founder) && !excused_.contains(founder.life);
    return !founder.is_vacancy() && !has_closed;
  });
  const bool wins_a_tie = is_first && !has_had_a_keeper_ && lowest != job_.founders().end() &&
                          vote(*lowest) == Vote::in_favour;
  is_sure_ = (!is_first || missing.empty()) &&
             carries(job_, backed_, job_.changes(), vote, wins_a_tie ? Tie::wins : Tie::loses);
  follows_a_sure_keeper_ |= is_sure_;
  sure_since_ = now;
  if (is_sure_) next_count_ = {};
}

void Mandate::back() {
  while (backed_ < job_.changes()) {
    if (next_backed_ <= backed_) next_backed_ = job_.changes();
    const auto vote = [this](const wire::Member& process) {
      return vote_of(process, [this](const Pledge& own) { return own.changes >= next_backed_; });
    };
    if (!is_launchers_ && !carries(job_, backed_, next_backed_, vote, Tie::wins)) return;
    backed_ = next_backed_;
  }
}

void Mandate::settle() {
  if (!is_sure_ || backed_ < job_.changes()) return;
  std::uint64_t held = job_.transcript().length();
  const std::uint64_t least = std::max(settled_ + 1, job_.length_at_last_change());
  // This runs for each report, so it begins with the rank that it waited for last time.
  for (Rank step = 0; step < job_.size(); ++step, awaited_ = (awaited_ + 1) % job_.size()) {
    const wire::Member& holder = job_.roster()[awaited_];
    if (const Pledge* const pledge = pledge_of(holder); job_.is_held(awaited_)) {
      if (pledge == nullptr && job_.is_in_view(holder)) return;
      if (pledge != nullptr) held = std::min(held, pledge->length);
    }
    if (held < least) return;
  }
  settled_ = held;
}

void Mandate::review(Clock::time_point now) {
  if (!is_sure_) take_over(now);
  if (is_sure_) back();
  settle();
  if (now >= next_count_) count_answers(now);
}

/// If only its own host is heard, that is probably the one that is cut off. To retire two
/// others would lose a checkpoint in memory, which outlives only one host.
bool Mandate::awaits_an_outages_end(Clock::time_point now) {
  std::set<wire::HostAddress> others;
  int elsewhere_over_here = 0;
  for (const wire::Member& holder : job_.holders()) {
    const bool is_here = is_own_(holder.endpoint.address);
    if (!is_here && is_heard(holder, now)) return false;
    elsewhere_over_here += is_here ? -1 : 1;
    if (!is_here) others.insert(holder.endpoint.address);
  }
  if (others.size() < 2 || elsewhere_over_here < 0) return false;
  alone_since_ = alone_since_.value_or(now);
  return now - *alone_since_ < longest_outage(longest_timeout_);
}

Stance::Kind Mandate::stance_of(const wire::Member& process, Clock::time_point now) const {
  if (is_gone(process)) return Stance::Kind::ended;
  const Clock::duration lately = 2 * report_period;
  const Pledge* const pledge = pledge_of(process);
  if (pledge != nullptr && now - pledge->heard_at < lately + 2 * pledge->call_time)
    return Stance::Kind::with_us;
  const auto answer = answers_.find(process.life);
  if (answer == answers_.end() || now - answer->second.at >= lately) return Stance::Kind::apart;
  return answer->second.is_joining ? Stance::Kind::joining : Stance::Kind::with_us;
}

/// A view is counted too, since ranks that made the majority for a retirement may have ended since,
/// before they could tell the retired.
bool Mandate::leaves_a_majority(const Entry& decision, const Lives& going,
                                Clock::time_point now) const {
  const bool is_view = decision.kind == Entry::Kind::view;
  if (job_.is_done() || (is_view ? job_.unwitnessed().empty() : going.empty())) return true;
  const auto stance_after = [&](const wire::Member& process) -> Stance {
    return {going.contains(process.life) ? Stance::Kind::apart : stance_of(process, now)};
  };
  return count_side(job_, stance_after).is_reached();
}

void Mandate::count_answers(Clock::time_point now) {
  next_count_ = now + 50ms;
  answered_since_.reset();
  heard_ = 0;
  std::uint64_t dead = 0;
  for (Rank rank = 0; rank < job_.size(); ++rank) {
    heard_ += is_heard(job_.roster()[rank], now) ? 1 : 0;
    dead += job_.is_held(rank) && ended_.contains(job_.roster()[rank].life) ? 1 : 0;
  }
  const bool is_followed = is_sure_ && heard_ > 0 && hears_a_majority(now - longest_silence);
  following_ = is_followed ? full_following : dead << 32 | heard_;
  if (!is_sure_) return;
  const auto heard_at = [this](const wire::Member& process) -> Stance {
    if (is_launchers_ ? is_gone(process) : is_dead(process)) return {Stance::Kind::ended};
    const Pledge* const pledge = pledge_of(process);
    return pledge == nullptr ? Stance{} : Stance{Stance::Kind::with_us, pledge->heard_before_at};
  };
  answered_since_ = count_side(job_, heard_at).heard_since();
}

std::vector<wire::Standing> Mandate::census(Clock::time_point heard_since) const {
  Roster processes = job_.holders();
  for (const Ousted& ousted : job_.unwitnessed()) processes.push_back(ousted.process);
  std::vector<wire::Standing> census;
  for (const wire::Member& process : processes) {
    const Pledge* const pledge = pledge_of(process);
    if (is_gone(process) || (pledge != nullptr && pledge->heard_at > heard_since))
      census.push_back({process, is_gone(process) ? 1U : 0U});
  }
  return census;
}

std::optional<Entry> Mandate::permit(std::optional<Entry> decision, Clock::time_point now) {
  lacks_a_majority_ = false;
  if (!decision) return decision;
  const bool retires = decision->kind == Entry::Kind::retire;
  Lives going;
  for (const wire::Member& member : retires ? decision->members : Roster{}) {
    if (!is_gone(member)) going.insert(member.life);
  }
  // Even an entry that is certainly true would only set this log apart from a successor's.
  lacks_a_majority_ =
      !leaves_a_majority(*decision, going, now) || !hears_a_majority(now - longest_silence, going);
  if (lacks_a_majority_ || (!going.empty() && awaits_an_outages_end(now))) return std::nullopt;
  if (retires && going.empty()) decision->number = Entry::witnessed;
  return decision;
}

/// The founders of a job that began without a keeper pledge only once they use views, and until
/// then their fences alone keep an old process out. But the log may be an early copy. A rank that
/// has had a keeper would soon report that, once calls get through to its host.
bool Mandate::is_unkept(Clock::time_point now) {
  const auto has_spoken = [this](const wire::Member& holder) {
    const auto answer = answers_.find(holder.life);
    return (answer != answers_.end() && !answer->second.is_joining) ||
           pledges_.contains(holder.life);
  };
  const auto is_in_reach = [&](const wire::Member& holder) {
    return has_spoken(holder) || is_gone(holder) || refused_.contains(holder.life);
  };
  if (has_had_a_keeper_ || follows_a_sure_keeper_ || job_.view().number > 0) return false;
  const Roster holders = job_.holders();
  if (!all_reached_at_ && std::ranges::all_of(holders, is_in_reach) &&
      std::ranges::any_of(holders, has_spoken)) {
    all_reached_at_ = now;
  }
  return now - all_reached_at_.value_or(now) > longest_silence;
}

bool Mandate::admit(const Entry& entry, Clock::time_point now) {
  if (is_launchers_) return true;
  const bool replaces = entry.kind == Entry::Kind::replace;
  Lives going;
  for (const wire::Member& member : entry.members) {
    const bool is_about_a_holder = entry.kind != Entry::Kind::abort &&
                                   entry.kind != Entry::Kind::plan && member.run == job_.run() &&
                                   member.rank < job_.size() && job_.is_held(member.rank);
    if (!is_about_a_holder) continue;
    const wire::Member& holder = job_.roster()[member.rank];
    going.insert(holder.life);
    if (replaces && member.endpoint.address == holder.endpoint.address)
      succeeded_on_its_host_.insert(holder.life);
  }
  review(now);

  const bool leaves_no_work =
      entry.kind == Entry::Kind::abort || job_.is_done() || going.size() == job_.holders().size();
  was_unkept_ = is_unkept(now);
  if (!was_unkept_ &&
      !(is_sure_ && (leaves_no_work || hears_a_majority(now - longest_silence, going)))) {
    doubts_until_ = now + 1s;
    return false;
  }
  for (const wire::Member& member : replaces&& is_sure_ ? entry.members : Roster{})
    joining_.insert(member.life);
  return true;
}

std::vector<wire::Member> Mandate::doubts(Clock::time_point now) const {
  if (!lacks_a_majority_ && now >= doubts_until_) return {};
  // They may have had no cause to report.
  Roster silent = job_.holders();
  std::erase_if(silent, [&](const wire::Member& holder) {
    return lacks_a_majority_ ? stance_of(holder, now + 1s) != Stance::Kind::apart
                             : is_dead(holder) || is_heard(holder, now);
  });
  return silent;
}

Backing Mandate::backing(Clock::time_point now) const {
  const Clock::time_point lease_ago = now - longest_timeout_ * 4 / 3;
  Backing backing;
  backing.are_the_ousted_silent =
      is_sure_ && sure_since_ < lease_ago &&
      std::ranges::none_of(job_.unwitnessed(), [&](const Ousted& ousted) {
        const Pledge* const pledge = pledge_of(ousted.process);
        return pledge != nullptr && pledge->heard_at > lease_ago;
      });
  // Replacements of several would otherwise wait for a whole lease, which is longer.
  if (is_launchers_ && sure_since_ >= lease_ago && job_.unwitnessed().size() > 1)
    backing.changes = 0;
  if (is_launchers_) return backing;
  if (!was_unkept_) backing.changes = is_sure_ ? backed_ : 0;
  for (const wire::Member& holder : job_.holders()) {
    backing.dead_holders += is_dead(holder) ? 1 : 0;
    if (!is_dead(holder) && !is_heard(holder, now) && !joining_.contains(holder.life))
      backing.unheard.push_back(holder);
  }
  if (is_sure_ || !awaits_a_member_) return backing;
  std::set<Rank> named;
  for (const Change& change : job_.changes_since(backed_)) {
    const wire::Member& rival = change.gone;
    if (!rival.is_vacancy() && !change.has_closed && !is_dead(rival) &&
        named.insert(rival.rank).second)
      backing.unheard.push_back(wire::vacancy_after(rival));
  }
  return backing;
}

/// Any rank obeys a fence. So one from a keeper that has been replaced would end healthy processes.
bool Mandate::may_announce() const {
  const bool has_no_followers = term_ == 1 && pledges_.empty();
  return is_launchers_ || has_no_followers || was_unkept_ || backed_ == job_.changes();
}

wire::KeepersWord Mandate::word() const {
  if (!is_sure_)
    return {.term = term_, .standing = awaits_a_member_ ? Standing::unsure : Standing::gathering};
  return {.term = term_,
          .backed = is_launchers_ ? job_.changes() : backed_,
          .settled = is_launchers_ ? job_.transcript().length() : settled_,
          .standing = lacks_a_majority_ ? Standing::cut_off : Standing::sure};
}

}  // namespace landfall::membership
