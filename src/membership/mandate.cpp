#include "membership/mandate.hpp"

#include <algorithm>
#include <utility>

#include "membership/arbiter.hpp"

namespace landfall::membership {

using namespace std::chrono_literals;
using Standing = wire::KeepersWord::Standing;

Mandate::Mandate(const Job& job, std::uint64_t identity, Origin origin, OwnHost is_own)
    : job_(job),
      identity_(identity),
      origin_(origin),
      is_own_(std::move(is_own)),
      is_sure_(origin == Origin::launcher || origin == Origin::founding) {
  choose_anchors();
}

bool Mandate::take(const wire::Member& sender, std::uint64_t length, const wire::ViewReport& report,
                   Clock::time_point now) {
  // A replacement may have met a keeper that the founders have never needed.
  const bool knows_another = report.keeper != identity_ && report.term > 0;
  has_had_a_keeper_ |= knows_another && (report.uses_views || sender.generation == 0);
  follows_a_sure_keeper_ |= report.knows_a_sure_keeper;
  vouched_changes_ = std::max(vouched_changes_.value_or(0), report.vouched_changes);
  if (report.keeper != identity_ && report.term >= term_) {
    // That keeper may have taken over, so this one must win the ranks anew.
    term_ = report.term + 1;
    is_sure_ = origin_ == Origin::launcher;
    pledges_.clear();
  }
  if (report.keeper != identity_ || report.term != term_) return false;
  // A command has written that to another copy of the folder, which may get a keeper too.
  if (!is_sure_ && report.knows_more && !report.knows_a_sure_keeper) return false;
  // One that has made this keeper sure before says nothing of the keepers since.
  const bool is_used_up = report.legacy.term < sure_term_;
  Pledge& pledge = pledges_[sender.life];
  pledge = {length, now, is_used_up ? wire::Legacy{} : report.legacy, pledge.heard_at,
            report.call_ms * 1ms};
  if (!is_own_(sender.endpoint.address)) alone_since_.reset();
  longest_outage_ = std::max<Clock::duration>(longest_outage_, report.peer_timeout_ms * 5ms);
  for (const Rank rank : report.closed.ranks()) {
    if (job_.is_held_since(rank, report.changes)) ended_.insert(job_.roster()[rank].life);
  }
  if (is_sure_) review();
  return true;
}

void Mandate::declare_dead(const wire::Member& process, bool is_excused) {
  std::set<std::uint64_t>& lives = is_excused ? excused_ : declared_dead_;
  lives.insert(process.life);
  // The operator names a rank, and so speaks of its earlier processes too.
  const Roster ousted = job_.ousted_since(0);
  for (const Roster* const earlier :
       {&std::as_const(anchors_), &std::as_const(spared_), &job_.founders(), &ousted}) {
    for (const wire::Member& each : *earlier) {
      if (each.rank == process.rank && process.supersedes(each)) lives.insert(each.life);
    }
  }
}

void Mandate::note_call(const wire::Member& process, CallResult result, Clock::time_point now) {
  if (result == CallResult::gone_from_its_address) return void(refused_.insert(process.life));
  answers_[process.life] = {now, result == CallResult::joining};
  refused_.erase(process.life);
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
  const auto pledge = pledges_.find(process.life);
  return pledge != pledges_.end() && now - pledge->second.heard_at < longest_silence &&
         job_.holds(process) && !is_dead(process);
}

bool Mandate::knows_the_holders(const wire::Member& process) const {
  const auto pledge = pledges_.find(process.life);
  return pledge != pledges_.end() && pledge->second.length >= job_.length_at_last_change();
}

bool Mandate::are_anchors_dead() const {
  return std::ranges::all_of(anchors_, std::bind_front(&Mandate::is_dead, this));
}

bool Mandate::has_an_anchor() const {
  return std::ranges::any_of(anchors_, std::bind_front(&Job::holds, &job_));
}

/// A successor can do without a host that has no anchor, but that host cannot do without the
/// others. That is too high a price if there is only one other, or if most ranks are here. Only the
/// log may decide it, so that an anchor which has reported the log knows the answer too.
bool Mandate::can_spare_its_host() const {
  std::set<wire::HostAddress> others;
  int elsewhere_over_here = 0;
  for (const wire::Member& holder : job_.holders()) {
    const bool is_here = is_own_(holder.endpoint.address);
    elsewhere_over_here += is_here ? -1 : 1;
    if (!is_here && others.size() < 2) others.insert(holder.endpoint.address);
  }
  return others.size() == 2 && elsewhere_over_here >= 0;
}

void Mandate::choose_anchors() {
  const bool spares = origin_ != Origin::launcher && can_spare_its_host();
  anchors_.clear();
  spared_.clear();
  for (const wire::Member& holder : job_.holders()) {
    if (is_dead(holder)) continue;
    (spares && is_own_(holder.endpoint.address) ? spared_ : anchors_).push_back(holder);
  }
  anchored_at_ = job_.changes();
  spared_host_ = spared_.empty() ? wire::HostAddress{} : spared_.back().endpoint.address;
}

/// A later keeper needs the pledge of every anchor, and so learns all that any one of them has.
void Mandate::renew_anchors() {
  if (anchored_at_ != job_.changes() &&
      std::ranges::any_of(anchors_, std::bind_front(&Mandate::knows_the_holders, this)))
    choose_anchors();
  // A replacement that is still in `join` has not been told that any host is spared.
  const auto could_leave_them_behind = [this](const wire::Member& anchor) {
    return !is_dead(anchor) &&
           (anchor.generation == 0 || job_.is_in_view(anchor) || told_.contains(anchor.life));
  };
  if (!spared_.empty() && std::ranges::none_of(anchors_, could_leave_them_behind)) {
    std::ranges::copy(std::exchange(spared_, {}), std::back_inserter(anchors_));
    spared_host_ = {};
  }
  if (are_anchors_dead()) choose_anchors();
}

/// One witness would show that the log was whole when the last keeper ended. It takes most of them
/// to show that no other keeper has inherited it since, or half if the rest are gone.
bool Mandate::has_witnesses(const Roster& pledged, const Roster& missing) const {
  const bool are_the_rest_gone =
      std::ranges::all_of(missing, std::bind_front(&Mandate::is_gone, this));
  std::map<std::uint64_t, std::uint64_t> witnesses;
  std::vector<wire::Legacy> of_anchors;
  for (const wire::Member& holder : pledged) {
    const wire::Legacy& legacy = pledges_.at(holder.life).legacy;
    if (legacy.length == 0 || !job_.transcript().begins_with(legacy.length, legacy.digest))
      continue;
    ++witnesses[legacy.digest];
    // Without one of its anchors, they could all have made another keeper sure.
    if (legacy.was_anchor != 0) of_anchors.push_back(legacy);
  }
  return std::ranges::any_of(of_anchors, [&](const wire::Legacy& legacy) {
    return 2 * witnesses[legacy.digest] + (are_the_rest_gone ? 1 : 0) > legacy.holders;
  });
}

/// Whether they shared the last keeper's host, and could settle nothing without the others.
bool Mandate::were_left_behind(const Roster& pledged, const Roster& missing) const {
  if (pledged.empty()) return false;
  const wire::HostAddress& host = pledges_.at(pledged.front().life).legacy.spared_host;
  const auto agrees = [&](const wire::Member& holder) {
    return pledges_.at(holder.life).legacy.spared_host == host;
  };
  const auto is_there = [&](const wire::Member& holder) { return holder.endpoint.address == host; };
  return host != wire::HostAddress{} && std::ranges::all_of(pledged, agrees) &&
         std::ranges::all_of(missing, is_there) && !std::ranges::all_of(pledged, is_there);
}

/// While a job has no keeper, each side of a cut can end the other's processes, in a copy of the
/// folder of its own. Only the side that has most of the founders may then get a sure keeper.
Roster Mandate::rival_founders() const {
  if (follows_a_sure_keeper_ || was_sure() || job_.view().number > 0) return {};
  Roster ours;
  Roster rivals;
  for (const wire::Member& founder : job_.founders()) {
    // A close counts for neither side. One that is excused may have made the other's keeper sure.
    const bool is_excused = excused_.contains(founder.life);
    if (founder.is_vacancy() || (is_dead(founder) && !is_excused)) continue;
    (job_.holds(founder) && !is_excused ? ours : rivals).push_back(founder);
  }
  const bool wins_a_tie = !ours.empty() && !rivals.empty() && ours[0].rank < rivals[0].rank;
  if (ours.size() + (wins_a_tie ? 1 : 0) > rivals.size()) return {};
  std::erase_if(rivals, std::bind_front(&Mandate::is_dead, this));
  return rivals;
}

/// The ranks that remain here may have made that keeper sure, and not know it.
Roster Mandate::ousted_in_secret() const {
  Roster ousted = job_.ousted_since(vouched_changes_.value_or(job_.changes()));
  std::erase_if(ousted, [this](const wire::Member& each) { return ended_.contains(each.life); });
  return ousted;
}

void Mandate::count_pledges() {
  lacks_only_the_excused_ = false;
  Roster pledged;
  Roster missing;
  for (const wire::Member& holder : job_.holders()) {
    // A rank that has yet to hear who the holders are could vouch for others to the next keeper.
    if (knows_the_holders(holder)) {
      pledged.push_back(holder);
    } else if (!ended_.contains(holder.life)) {
      missing.push_back(holder);
    }
  }
  awaits_a_member_ = std::ranges::any_of(missing, std::bind_front(&Job::is_in_view, &job_));
  if (!rival_founders().empty()) {
    awaits_a_member_ = missing.empty();
    return;
  }
  const auto is_excused = [this](const auto& each) { return excused_.contains(each.life); };
  Roster needed = ousted_in_secret();
  std::ranges::copy(missing, std::back_inserter(needed));
  lacks_only_the_excused_ = std::ranges::all_of(needed, is_excused);
  is_sure_ = (lacks_only_the_excused_ && missing.empty()) || has_witnesses(pledged, missing) ||
             were_left_behind(pledged, needed);
  if (!is_sure_) {
    awaits_a_member_ |= missing.empty();
    return;
  }
  sure_term_ = term_;
  choose_anchors();
}

/// One that is excused may have told another keeper of an ending that this log lacks. The rest
/// could make that one sure too, unless they first hold an entry that it cannot have.
std::optional<Entry> Mandate::retirement_of_the_excused() const {
  if (!lacks_only_the_excused_) return std::nullopt;
  Entry entry{Entry::Kind::retire, job_.holders(), Entry::declared};
  std::erase_if(entry.members, [this](const auto& each) { return !excused_.contains(each.life); });
  return entry.members.empty() ? std::nullopt : std::optional(entry);
}

void Mandate::settle() {
  std::uint64_t held = job_.transcript().length();
  const std::uint64_t least = std::max(settled_ + 1, job_.length_at_last_change());
  // This runs for each report, so it begins with the rank that it waited for last time.
  for (Rank step = 0; step < job_.size(); ++step, awaited_ = (awaited_ + 1) % job_.size()) {
    const wire::Member& holder = job_.roster()[awaited_];
    if (const auto pledge = pledges_.find(holder.life); job_.is_held(awaited_)) {
      if (pledge == pledges_.end() && job_.is_in_view(holder)) return;
      if (pledge != pledges_.end()) held = std::min(held, pledge->second.length);
    }
    if (held < least) return;
  }
  const auto has_it = [this](const wire::Member& anchor) {
    return job_.holds(anchor) && pledges_.contains(anchor.life);
  };
  if (std::ranges::any_of(anchors_, has_it)) settled_ = held;
}

void Mandate::review() {
  if (!is_sure_) count_pledges();
  if (!is_sure_ || origin_ == Origin::launcher) return;
  renew_anchors();
  settle();
}

/// If only its own host is heard, that is probably the one that is cut off. To retire the others
/// would lose a checkpoint in memory, which outlives only one host.
bool Mandate::awaits_an_outages_end(Clock::time_point now) {
  const auto is_heard_from_afar = [&](const wire::Member& holder) {
    return !is_own_(holder.endpoint.address) && is_heard(holder, now);
  };
  if (std::ranges::any_of(job_.holders(), is_heard_from_afar) || !can_spare_its_host())
    return false;
  alone_since_ = alone_since_.value_or(now);
  return now - *alone_since_ < longest_outage_;
}

Stance::Kind Mandate::stance_of(const wire::Member& process, Clock::time_point now) const {
  if (is_gone(process)) return Stance::Kind::ended;
  const Clock::duration lately = 2s;
  const auto pledge = pledges_.find(process.life);
  if (pledge != pledges_.end() &&
      now - pledge->second.heard_at < lately + 2 * pledge->second.call_time)
    return Stance::Kind::with_us;
  const auto answer = answers_.find(process.life);
  if (answer == answers_.end() || now - answer->second.at >= lately) return Stance::Kind::apart;
  return answer->second.is_joining ? Stance::Kind::joining : Stance::Kind::with_us;
}

/// A view is counted too, since ranks that made the majority for a retirement may have ended since,
/// before they could tell the retired.
bool Mandate::leaves_a_majority(const Entry& decision, Clock::time_point now) const {
  const bool is_view = decision.kind == Entry::Kind::view;
  if (job_.is_done() ||
      (is_view ? job_.unwitnessed().empty() : decision.kind != Entry::Kind::retire))
    return true;
  std::set<std::uint64_t> going;
  for (const wire::Member& member : is_view ? Roster{} : decision.members) {
    if (!is_gone(member)) going.insert(member.life);
  }
  const auto stance_after = [&](const wire::Member& process) -> Stance {
    return {going.contains(process.life) ? Stance::Kind::apart : stance_of(process, now)};
  };
  return (!is_view && going.empty()) || count_side(job_, stance_after).is_reached();
}

void Mandate::count_answers(Clock::time_point now) {
  if (now < next_count_) return;
  next_count_ = now + 50ms;
  answered_since_.reset();
  if (!is_sure_) return;
  const auto heard_at = [this](const wire::Member& process) -> Stance {
    if (is_gone(process)) return {Stance::Kind::ended};
    const auto pledge = pledges_.find(process.life);
    return pledge == pledges_.end() ? Stance{}
                                    : Stance{Stance::Kind::with_us, pledge->second.heard_before_at};
  };
  answered_since_ = count_side(job_, heard_at).heard_since();
  if (!answered_since_ || origin_ == Origin::launcher || are_anchors_dead()) return;
  // Half of the job may be on this host, and the other half have another keeper by now.
  Clock::time_point anchored_at{};
  for (const wire::Member& anchor : anchors_)
    anchored_at = std::max(anchored_at, heard_at(anchor).at);
  answered_since_ = std::min(*answered_since_, anchored_at);
}

std::vector<wire::Standing> Mandate::census(Clock::time_point heard_since) const {
  Roster processes = job_.holders();
  for (const Ousted& ousted : job_.unwitnessed()) processes.push_back(ousted.process);
  std::vector<wire::Standing> census;
  for (const wire::Member& process : processes) {
    const auto pledge = pledges_.find(process.life);
    if (is_gone(process) || (pledge != pledges_.end() && pledge->second.heard_at > heard_since))
      census.push_back({process, is_gone(process) ? 1U : 0U});
  }
  return census;
}

std::optional<Entry> Mandate::permit(std::optional<Entry> decision, Clock::time_point now) {
  is_held_back_ = false;
  lacks_a_majority_ = decision && !leaves_a_majority(*decision, now);
  if (lacks_a_majority_) return std::nullopt;
  decision = keep_an_anchor(std::move(decision), now);
  if (decision && decision->kind == Entry::Kind::retire &&
      std::ranges::all_of(decision->members, std::bind_front(&Mandate::is_gone, this))) {
    decision->number = Entry::witnessed;
  }
  return decision;
}

std::optional<Entry> Mandate::keep_an_anchor(std::optional<Entry> decision, Clock::time_point now) {
  const bool retires = decision && decision->kind == Entry::Kind::retire;
  if (origin_ == Origin::launcher && retires && awaits_an_outages_end(now)) return std::nullopt;
  if (origin_ == Origin::launcher || are_anchors_dead()) return decision;
  is_held_back_ = !has_an_anchor();
  if (!decision || decision->kind == Entry::Kind::finish) return decision;

  std::set<std::uint64_t> going;
  if (retires) {
    for (const wire::Member& member : decision->members) going.insert(member.life);
  }
  std::uint64_t last_anchor = 0;
  for (const wire::Member& anchor : anchors_) {
    if (!is_heard(anchor, now)) continue;
    if (!going.contains(anchor.life)) return decision;
    last_anchor = anchor.life;
  }
  // One anchor stays until it has heard that the others have gone. With none, only the dead go.
  std::erase_if(decision->members, [&](const wire::Member& member) {
    return last_anchor != 0 ? member.life == last_anchor : going.empty() || !is_dead(member);
  });
  if (!decision->members.empty()) return decision;
  is_held_back_ = true;
  return std::nullopt;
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
  if (has_had_a_keeper_ || was_sure() || job_.view().number > 0) return false;
  const Roster holders = job_.holders();
  if (!all_reached_at_ && std::ranges::all_of(holders, is_in_reach) &&
      std::ranges::any_of(holders, has_spoken)) {
    all_reached_at_ = now;
  }
  return now - all_reached_at_.value_or(now) > longest_silence;
}

bool Mandate::admit(const Entry& entry, Clock::time_point now) {
  if (origin_ == Origin::launcher) return true;
  std::set<std::uint64_t> going;
  for (const wire::Member& member : entry.members) {
    const bool is_about_a_holder = entry.kind != Entry::Kind::abort && member.run == job_.run() &&
                                   member.rank < job_.size() && job_.is_held(member.rank);
    if (!is_about_a_holder) continue;
    const wire::Member& holder = job_.roster()[member.rank];
    going.insert(holder.life);
    if (entry.kind == Entry::Kind::replace && member.endpoint.address == holder.endpoint.address)
      succeeded_on_its_host_.insert(holder.life);
  }
  review();

  const auto stays = [&](const wire::Member& anchor) {
    return !going.contains(anchor.life) && is_heard(anchor, now);
  };
  const bool leaves_no_work =
      entry.kind == Entry::Kind::abort || job_.is_done() || going.size() == job_.holders().size();
  was_unkept_ = is_unkept(now);
  if (was_unkept_ ||
      (is_sure_ && (leaves_no_work || are_anchors_dead() || std::ranges::any_of(anchors_, stays))))
    return true;
  doubts_until_ = now + 1s;
  return false;
}

Roster Mandate::unheard(Clock::time_point now) const {
  Roster unheard = is_sure_ ? anchors_ : job_.holders();
  std::erase_if(unheard, [&](const wire::Member& process) {
    return is_dead(process) || is_heard(process, now);
  });
  return unheard;
}

std::vector<wire::Member> Mandate::doubts(Clock::time_point now) const {
  if (!lacks_a_majority_) return now < doubts_until_ ? unheard(now) : Roster{};
  // They may have had no cause to report.
  Roster silent = job_.holders();
  std::erase_if(silent, [&](const wire::Member& holder) {
    return stance_of(holder, now + 1s) != Stance::Kind::apart;
  });
  return silent;
}

Backing Mandate::backing(Clock::time_point now) const {
  if (origin_ == Origin::launcher) return {};
  Backing backing{.unheard = unheard(now)};
  if (!was_unkept_) backing.changes = is_sure_ ? anchored_at_ : 0;
  if (is_sure_ || !awaits_a_member_) return backing;
  std::set<Rank> named;
  for (const Roster& rivals : {ousted_in_secret(), rival_founders()}) {
    for (const wire::Member& rival : rivals) {
      if (!is_dead(rival) && named.insert(rival.rank).second)
        backing.unheard.push_back(wire::vacancy_after(rival));
    }
  }
  return backing;
}

std::size_t Mandate::heard_ranks(Clock::time_point now) const {
  return std::ranges::count_if(job_.roster(),
                               [&](const wire::Member& each) { return is_heard(each, now); });
}

std::size_t Mandate::dead_holders() const {
  return std::ranges::count_if(job_.holders(), std::bind_front(&Mandate::is_dead, this));
}

std::uint64_t Mandate::settled() const {
  return origin_ == Origin::launcher ? job_.transcript().length() : settled_;
}

bool Mandate::is_followed(Clock::time_point now) const {
  return is_sure_ && std::ranges::any_of(anchors_, [&](const wire::Member& anchor) {
           return is_heard(anchor, now);
         });
}

/// Any rank obeys a fence. So one from a keeper that has been replaced would end healthy processes.
bool Mandate::may_announce() const {
  const bool has_no_followers = term_ == 1 && pledges_.empty();
  return has_no_followers || was_unkept_ || settled() >= job_.length_at_last_change();
}

wire::KeepersWord Mandate::word() const {
  if (!is_sure_)
    return {.term = term_, .standing = awaits_a_member_ ? Standing::unsure : Standing::gathering};
  return {.term = term_,
          .settled = settled(),
          .spared_host = spared_.empty() || anchored_at_ == job_.changes() || can_spare_its_host()
                             ? spared_host_
                             : wire::HostAddress{},
          .standing = is_held_back_ || lacks_a_majority_ ? Standing::cut_off : Standing::sure};
}

}  // namespace landfall::membership
