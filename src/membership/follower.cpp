#include "membership/follower.hpp"

#include <algorithm>
#include <utility>

namespace landfall::membership {

Follower::Follower(const wire::Member& self, const std::vector<Entry>& entries)
    : self_(self),
      job_(entries.at(0).members, entries.at(0).number, entries.at(0).text),
      settled_(job_) {
  for (const Entry& entry : std::span(entries).subspan(1)) {
    job_.record(entry);
    if (own_change_ == 0 && job_.has_named(self.life)) own_change_ = job_.changes();
  }
}

wire::ViewReport Follower::blank_report() const {
  return {.changes = job_.changes(), .view = job_.view().number};
}

Request Follower::call_with(wire::ViewReport report) {
  const Transcript& copy = job_.transcript();
  if (const auto length = keepers_length_) {
    return request::Restore{self_.run, *length, keepers_digest_,
                            may_bring_ ? copy.bytes_from(*length) : ""};
  }
  report.keeper = keeper_;
  report.term = word_.term;
  report.knows_a_sure_keeper = knows_a_sure_keeper_;
  report.backed = backed_;
  if (!has_acted_) report.acknowledgement.reset();
  if (has_a_new_view()) {
    // The program has asked for that view, and not for the one after it.
    report.is_ready = false;
    report.is_settling = true;
  }
  return request::Report{self_, copy.length(), copy.digest(copy.length()), std::move(report)};
}

bool Follower::pledge(std::uint64_t keeper, const wire::KeepersWord& word) {
  if (word.term < word_.term + (keeper == keeper_ ? 0 : 1)) return false;
  owes_a_report_ = word.term != word_.term;
  keeper_ = keeper;
  word_ = word;
  return true;
}

Follower::Answer Follower::take_refusal(const reply::Mismatch& answer) {
  const Transcript& copy = job_.transcript();
  if (answer.length < copy.length() && copy.begins_with(answer.length, answer.digest)) {
    keepers_length_ = answer.length;
    keepers_digest_ = answer.digest;
    owes_a_report_ = true;
    return Answer::behind;
  }
  // A keeper that is sure has all that was ever backed or settled, and the rest has had no effect.
  if (answer.word.standing < wire::KeepersWord::Standing::cut_off ||
      copy.length() <= settled_length_)
    return Answer::refused;
  std::vector<Entry> entries = decode(copy.bytes_from(1, SIZE_MAX), "this process's memory");
  do {
    entries.pop_back();
  } while (!entries.empty() && entries.back().is_a_stand_in());
  Job shorter(job_.founders(), job_.stage(), job_.program());
  for (const Entry& entry : entries) shorter.record(entry);
  if (shorter.changes() < std::max(backed_, own_change_) || !pledge(answer.keeper, answer.word))
    return Answer::refused;
  job_ = std::move(shorter);
  return Answer::behind;
}

Follower::Answer Follower::take(const Reply& answer) {
  const Transcript& copy = job_.transcript();
  owes_a_report_ = false;
  if (keepers_length_) {
    const auto* const receipt = std::get_if<reply::Receipt>(&answer);
    owes_a_report_ = receipt != nullptr && !receipt->is_refused;
    may_bring_ = owes_a_report_ && !may_bring_;
    if (!may_bring_) keepers_length_.reset();
    return Answer::behind;
  }
  if (const auto* const mismatch = std::get_if<reply::Mismatch>(&answer))
    return take_refusal(*mismatch);
  const auto* const update = std::get_if<reply::Update>(&answer);
  if (update == nullptr) return Answer::refused;
  const std::vector<Entry> entries = decode(update->entries, "the keeper's answer");
  const wire::KeepersWord& word = update->word;
  if (!pledge(update->keeper, word)) return Answer::behind;

  for (const Entry& entry : entries) job_.record(entry);
  if (!entries.empty() && word.settled != copy.length()) owes_a_report_ = true;
  while (settled_length_ < std::min(word.settled, copy.length())) {
    const Entry entry = copy.at(settled_length_);
    settled_.follow(entry);
    settled_length_ =
        std::min(word.settled, settled_length_ + (entry.is_a_stand_in() ? entry.number : 1));
  }
  backed_ = std::max(backed_, std::min(word.backed, job_.changes()));
  // A replacement may be waiting for the acknowledgement.
  if (!std::exchange(has_acted_, is_backed()) && has_acted_ && backed_ > 0) owes_a_report_ = true;
  knows_a_sure_keeper_ |=
      word.standing >= wire::KeepersWord::Standing::cut_off && word.backed <= job_.changes();
  age_of_majority_.reset();
  if (update->age_of_majority_ms)
    age_of_majority_ = std::chrono::milliseconds(*update->age_of_majority_ms);
  joiners_ = update->joiners;
  ended_view_ = std::max(ended_view_, update->ended_view);
  return Answer::taken;
}

Roster Follower::places_to_act_on(Clock::time_point now) {
  constexpr std::chrono::milliseconds time_to_back{500};
  const wire::Member& own = job_.roster()[self_.rank];
  ousted_since_ = own.supersedes(self_) ? std::optional(ousted_since_.value_or(now)) : std::nullopt;
  if (is_backed()) return job_.places();
  return now - ousted_since_.value_or(now) > time_to_back ? Roster{own} : Roster{};
}

bool Follower::has_a_new_view() const {
  return job_.view().number > taken_view_ && job_.is_in_view(self_);
}

const ViewStart* Follower::take_new_view() {
  if (!has_a_new_view() || settled_.view().number != job_.view().number) return nullptr;
  taken_view_ = job_.view().number;
  return &job_.view();
}

Follower::Fate Follower::fate_of(const wire::Commit& commit) const {
  if (settled_.contradicts(commit)) return Fate::contradicted;
  const bool is_possible = job_.view().number == commit.view && job_.is_view_whole();
  if (settled_.has_committed(commit.view, commit.number)) {
    const std::optional<Checkpoint>& last = job_.checkpoint();
    const bool awaits_the_plan = commit.leaving && is_possible && ended_view_ < commit.view &&
                                 last && last->number == commit.number &&
                                 !job_.changes_allowed_by(commit).empty();
    return awaits_the_plan ? Fate::open : Fate::entered;
  }
  // The change that has ended the view here may yet be dropped.
  const bool is_open =
      is_possible || !is_backed() || job_.has_committed(commit.view, commit.number);
  return is_open ? Fate::open : Fate::too_late;
}

}  // namespace landfall::membership
