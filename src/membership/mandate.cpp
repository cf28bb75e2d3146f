#include "membership/mandate.hpp"

#include <algorithm>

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
  if (report.keeper != identity_ && report.term >= term_) {
    // That keeper may have taken over, so this one must win the ranks anew.
    term_ = report.term + 1;
    is_sure_ = origin_ == Origin::launcher;
    pledges_.clear();
  }
  if (report.keeper != identity_ || report.term != term_) return false;
  // One that has made this keeper sure before says nothing of the keepers since.
  const bool is_used_up = report.legacy.term < sure_term_;
  pledges_[sender.life] = {length, now, is_used_up ? wire::Legacy{} : report.legacy};
  for (const Rank rank : report.closed) {
    if (job_.is_held_since(rank, report.changes)) closed_.insert(job_.roster()[rank].life);
  }
  if (is_sure_) review();
  return true;
}

void Mandate::note_lost_entries() {
  if (origin_ == Origin::storage) origin_ = Origin::ranks;
}

void Mandate::note_death(const wire::Member& process, bool is_operators_word) {
  (is_operators_word ? declared_dead_ : crashed_).insert(process.life);
  // The operator names a rank, and so speaks of its earlier processes too.
  for (const wire::Member& anchor : is_operators_word ? anchors_ : Roster{}) {
    if (anchor.rank == process.rank && process.supersedes(anchor))
      declared_dead_.insert(anchor.life);
  }
}

void Mandate::note_call(const wire::Member& process, bool has_answered, Clock::time_point now) {
  if (!has_answered) return void(refused_.insert(process.life));
  refused_.erase(process.life);
  answered_at_[process.life] = now;
}

/// A refusal may be a firewall's, and a restart may be a guess, so it takes both.
bool Mandate::is_dead(const wire::Member& process) const {
  const std::uint64_t life = process.life;
  const bool has_finished = job_.roster()[process.rank].life == life && !job_.holds(process);
  return has_finished || closed_.contains(life) || crashed_.contains(life) ||
         declared_dead_.contains(life) || (refused_.contains(life) && given_up_.contains(life));
}

/// Of a rank that reports, and whose last call has timed out.
Clock::duration Mandate::longest_silence() const { return idle_report_period(job_.size()) + 3s; }

bool Mandate::is_heard(const wire::Member& anchor, Clock::time_point now) const {
  const Clock::time_point due = now - longest_silence();
  if (!job_.holds(anchor) || is_dead(anchor)) return false;
  if (const auto pledge = pledges_.find(anchor.life); pledge != pledges_.end())
    return pledge->second.heard_at > due;
  // It reports only once its program has asked for a view.
  const auto answer = answered_at_.find(anchor.life);
  return !job_.is_in_view(anchor) && answer != answered_at_.end() && answer->second > due;
}

bool Mandate::are_anchors_dead() const {
  return std::ranges::all_of(anchors_, std::bind_front(&Mandate::is_dead, this));
}

bool Mandate::has_an_anchor() const {
  return std::ranges::any_of(anchors_, std::bind_front(&Job::holds, &job_));
}

bool Mandate::spans_two_other_hosts() const {
  std::set<wire::HostAddress> others;
  for (const wire::Member& holder : job_.holders()) {
    if (!is_own_(holder.endpoint.address)) others.insert(holder.endpoint.address);
    if (others.size() == 2) return true;
  }
  return false;
}

/// The keeper's host is left out, so that a successor can do without it. That is not done in a job
/// with only one other host, which could then not outlive that one.
void Mandate::choose_anchors() {
  anchors_ = job_.holders();
  anchored_at_ = job_.changes();
  spared_host_ = {};
  if (origin_ == Origin::launcher || !spans_two_other_hosts()) return;
  std::erase_if(anchors_, [this](const wire::Member& holder) {
    if (is_own_(holder.endpoint.address)) spared_host_ = holder.endpoint.address;
    return is_own_(holder.endpoint.address);
  });
}

/// One witness would show that the log was whole when the last keeper ended. It takes most of them
/// to show that no other keeper has inherited it since, or half if the rest are dead.
bool Mandate::has_witnesses(const Roster& pledged, const Roster& missing) const {
  const bool are_the_rest_dead =
      std::ranges::all_of(missing, std::bind_front(&Mandate::is_dead, this));
  std::map<std::uint64_t, std::uint64_t> witnesses;
  std::vector<wire::Legacy> of_anchors;
  for (const wire::Member& holder : pledged) {
    const wire::Legacy& legacy = pledges_.at(holder.life).legacy;
    if (legacy.length == 0 || !job_.transcript().begins_with(legacy.length, legacy.digest))
      continue;
    ++witnesses[legacy.digest];
    // Without one of its anchors, they could all have made another keeper sure.
    if (legacy.was_spared == 0 || are_the_rest_dead) of_anchors.push_back(legacy);
  }
  return std::ranges::any_of(of_anchors, [&](const wire::Legacy& legacy) {
    return 2 * witnesses[legacy.digest] + (are_the_rest_dead ? 1 : 0) > legacy.holders;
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
         std::ranges::all_of(missing, is_there);
}

void Mandate::count_pledges() {
  Roster pledged;
  Roster missing;
  for (const wire::Member& holder : job_.holders()) {
    if (pledges_.contains(holder.life)) {
      pledged.push_back(holder);
    } else if (!closed_.contains(holder.life)) {
      missing.push_back(holder);
    }
  }
  awaits_a_member_ = std::ranges::any_of(missing, std::bind_front(&Job::is_in_view, &job_));
  const auto is_excused = [this](const auto& each) { return declared_dead_.contains(each.life); };
  is_sure_ = std::ranges::all_of(missing, is_excused) || has_witnesses(pledged, missing) ||
             were_left_behind(pledged, missing);
  if (!is_sure_) return;
  sure_term_ = term_;
  choose_anchors();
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
  if (std::ranges::none_of(anchors_, has_it) && !are_anchors_dead()) return;
  settled_ = held;
  if (anchored_at_ != job_.changes()) choose_anchors();
}

void Mandate::review() {
  if (!is_sure_) count_pledges();
  if (is_sure_ && origin_ != Origin::launcher) settle();
}

std::optional<Entry> Mandate::permit(std::optional<Entry> decision, Clock::time_point now) {
  is_held_back_ = false;
  if (origin_ == Origin::launcher || are_anchors_dead()) return decision;
  is_held_back_ = !has_an_anchor();
  if (!decision || decision->kind == Entry::Kind::finish) return decision;

  std::set<std::uint64_t> going;
  if (decision->kind == Entry::Kind::retire) {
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

/// Ranks that use no views never pledge, and their fences alone keep an old process out. But the
/// log may be a copy from before the first view. A rank that has had one would soon report that,
/// once calls get through to its host.
bool Mandate::has_had_no_views(Clock::time_point now) {
  const auto is_in_reach = [this](const wire::Member& holder) {
    return is_dead(holder) || refused_.contains(holder.life) ||
           answered_at_.contains(holder.life) || pledges_.contains(holder.life);
  };
  if (origin_ != Origin::storage || term_ > 1) return false;
  if (!all_reached_at_ && std::ranges::all_of(job_.holders(), is_in_reach)) all_reached_at_ = now;
  return now - all_reached_at_.value_or(now) > longest_silence();
}

bool Mandate::admit(const Entry& entry, Clock::time_point now) {
  if (origin_ == Origin::launcher) return true;
  std::set<std::uint64_t> going;
  for (const wire::Member& member : entry.members) {
    const bool is_about_a_holder = entry.kind != Entry::Kind::abort && member.run == job_.run() &&
                                   member.rank < job_.size() && job_.is_held(member.rank);
    if (is_about_a_holder) going.insert(job_.roster()[member.rank].life);
  }
  given_up_.insert(going.begin(), going.end());
  review();

  if (job_.view().number == 0 && (is_sure_ || has_had_no_views(now))) return true;
  const auto stays = [&](const wire::Member& anchor) {
    return !going.contains(anchor.life) && is_heard(anchor, now);
  };
  const auto is_gone = [&](const wire::Member& anchor) {
    return is_dead(anchor) || refused_.contains(anchor.life);
  };
  const bool is_harmless = going.empty() || std::ranges::any_of(anchors_, stays) ||
                           std::ranges::all_of(anchors_, is_gone) ||
                           going.size() == job_.holders().size();
  if (is_sure_ && is_harmless) return true;
  doubts_until_ = now + 1s;
  return false;
}

std::vector<wire::Member> Mandate::doubts(Clock::time_point now) const {
  if (now >= doubts_until_ && !(is_sure_ && is_held_back_)) return {};
  Roster doubts = is_sure_ ? anchors_ : job_.holders();
  std::erase_if(doubts, [&](const wire::Member& process) {
    return is_dead(process) || is_heard(process, now);
  });
  return doubts;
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
  return has_no_followers || settled() >= job_.length_at_last_change();
}

wire::KeepersWord Mandate::word() const {
  if (!is_sure_)
    return {.term = term_, .standing = awaits_a_member_ ? Standing::unsure : Standing::gathering};
  return {.term = term_,
          .settled = settled(),
          .spared_host = anchored_at_ == job_.changes() || spans_two_other_hosts()
                             ? spared_host_
                             : wire::HostAddress{},
          .standing = is_held_back_ ? Standing::cut_off : Standing::sure};
}

}  // namespace landfall::membership
