#include "membership/follower.hpp"

#include <algorithm>
#include <utility>

#include "membership/request.hpp"

namespace landfall::membership {

Follower::Follower(const wire::Member& self, const std::vector<Entry>& entries)
    : self_(self),
      job_(entries.at(0).members, entries.at(0).number, entries.at(0).text),
      settled_(job_) {
  for (const Entry& entry : std::span(entries).subspan(1)) job_.record(entry);
}

wire::ViewReport Follower::blank_report() const {
  return {.changes = job_.changes(), .view = job_.view().number};
}

wire::Letter Follower::call_with(wire::ViewReport report) {
  report.keeper = keeper_;
  report.term = word_.term;
  report.legacy = legacy_;
  report.knows_a_sure_keeper = knows_a_sure_keeper_;
  report.vouched_changes = vouched_changes_;
  has_pledged_ |= keeper_ != 0 && (knows_a_sure_keeper_ || !report.knows_more);
  if (has_a_new_view()) {
    // The program has asked for that view, and not for the one after it.
    report.is_ready = false;
    report.is_settling = true;
  }
  const Transcript& copy = job_.transcript();
  const std::uint64_t length = keepers_length_.value_or(copy.length());
  wire::Letter call =
      make_request(keepers_length_ ? Request::restore : Request::report, length,
                   copy.digest(length), keepers_length_ ? copy.bytes_from(length) : encode(report));
  call.greeting.sender = self_;
  // To a relay, the keeper is the rank after the last.
  call.greeting.target_rank = call.greeting.job_size = job_.size();
  return call;
}

void Follower::note_end(const wire::Greeting& notice) {
  if (notice.sender.life != keeper_) return;
  // One that was never sure has decided nothing, so what it has inherited passes on.
  if (notice.verdict == wire::Verdict::not_yet) next_legacy_ = legacy_;
  if (notice.verdict != wire::Verdict::accepted) return;
  // Until its own entry is settled, no other rank need ever have heard of this process.
  const bool was_anchor =
      notice.sender.endpoint.address != self_.endpoint.address && settled_.holds(self_);
  next_legacy_ = {notice.session, notice.target_life, was_anchor, notice.job_size,
                  next_legacy_.spared_host};
}

bool Follower::pledge(std::uint64_t keeper, const wire::KeepersWord& word) {
  if (word.term < word_.term + (keeper == keeper_ ? 0 : 1)) return false;
  owes_a_report_ = word.term != word_.term;
  // That keeper may add to the log, unknown to this rank, so no later one can inherit the same.
  if (std::exchange(keeper_, keeper) != keeper) {
    has_left_a_keeper_ = has_pledged_;
    legacy_ = std::exchange(next_legacy_, {});
    // One that has been passed on keeps the term of the keeper that left it.
    if (legacy_.term == 0) legacy_.term = word_.term;
  }
  next_legacy_.spared_host = word.spared_host;
  knows_a_sure_keeper_ |= word.standing >= wire::KeepersWord::Standing::cut_off;
  word_ = word;
  return true;
}

/// A keeper that is not sure may hand out entries that are older than a pledge to another.
void Follower::vouch_for_changes() {
  was_ever_spared_ |= word_.spared_host == self_.endpoint.address;
  if (has_left_a_keeper_ && word_.standing < wire::KeepersWord::Standing::cut_off) return;
  const bool is_an_anchor = !was_ever_spared_ && settled_.holds(self_);
  vouched_changes_ = std::max(vouched_changes_, (is_an_anchor ? job_ : settled_).changes());
}

Follower::Answer Follower::take_refusal(const wire::Letter& answer) {
  const Transcript& copy = job_.transcript();
  const std::uint64_t length = answer.greeting.session;
  if (length < copy.length() && copy.digest(length) == answer.greeting.target_life) {
    keepers_length_ = length;
    return Answer::behind;
  }
  // A keeper may take over without a view or commit that was never settled, and so had no effect.
  const auto words = answer.enclosed<wire::KeepersWord>();
  if (words.empty() || words[0].standing < wire::KeepersWord::Standing::cut_off ||
      copy.length() <= std::max(settled_length_, job_.length_at_last_change()) ||
      !pledge(answer.greeting.sender.life, words[0])) {
    return Answer::refused;
  }
  Job shorter(job_.founders(), job_.stage(), job_.program());
  for (std::uint64_t index = 1; index + 1 < copy.length(); ++index) shorter.record(copy.at(index));
  job_ = std::move(shorter);
  return Answer::behind;
}

Follower::Answer Follower::take(const wire::Letter& answer) {
  const Transcript& copy = job_.transcript();
  owes_a_report_ = false;
  if (std::exchange(keepers_length_, std::nullopt)) return Answer::behind;
  if (answer.greeting.verdict != wire::Verdict::accepted) return take_refusal(answer);
  const std::string_view bytes = answer.report;
  if (bytes.size() < sizeof word_) return Answer::refused;
  const std::vector<Entry> entries = decode(bytes.substr(sizeof word_), "the keeper's answer");
  const auto word = wire::load<wire::KeepersWord>(std::as_bytes(std::span(bytes)));
  if (!pledge(answer.greeting.sender.life, word)) return Answer::behind;

  for (const Entry& entry : entries) job_.record(entry);
  if (!entries.empty() && word.settled != copy.length()) owes_a_report_ = true;
  while (settled_length_ < std::min(word.settled, copy.length()))
    settled_.follow(copy.at(settled_length_++));
  vouch_for_changes();
  age_of_majority_.reset();
  if (const std::chrono::milliseconds age(answer.greeting.target_life);
      age.count() > 0 && age < std::chrono::hours(24))
    age_of_majority_ = age;
  ended_view_ = std::max(ended_view_, answer.greeting.session);
  return Answer::taken;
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
  if (settled_.has_committed(commit.view, commit.number)) return Fate::entered;
  const bool is_possible = job_.view().number == commit.view && job_.is_view_whole();
  return is_possible || job_.has_committed(commit.view, commit.number) ? Fate::open
                                                                       : Fate::too_late;
}

}  // namespace landfall::membership
