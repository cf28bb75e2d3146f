#include "membership/follower.hpp"

#include <algorithm>
#include <utility>

#include "membership/request.hpp"

namespace landfall::membership {

wire::ViewReport Follower::blank_report() const {
  const Job* const known = job();
  if (known == nullptr) return {};
  return {.changes = known->changes(), .view = known->view().number};
}

/// As many as one call can carry.
std::string Follower::entries_from(std::uint64_t index) const {
  constexpr std::size_t enough_bytes = 16 << 20;
  std::string bytes;
  for (; index < entries_.size() && bytes.size() < enough_bytes; ++index)
    bytes += encode(entries_[index]);
  return bytes;
}

wire::Letter Follower::call_with(wire::ViewReport report) const {
  report.legacy = legacy_;
  const std::uint64_t length = keepers_length_.value_or(history_.length());
  wire::Letter call = make_request(keepers_length_ ? Request::restore : Request::report, length,
                                   history_.digest(length),
                                   keepers_length_ ? entries_from(length) : wire::encode(report));
  call.greeting.sender = self_;
  // To a relay, the keeper is the rank after the last.
  call.greeting.target_rank = call.greeting.job_size = job_size_;
  return call;
}

void Follower::note_end(const wire::Greeting& notice) {
  if (notice.sender.life == sure_keeper_)
    legacy_ = {.length = notice.session, .digest = notice.target_life, .holders = notice.job_size};
}

Follower::Answer Follower::take(const wire::Letter& answer) {
  // That keeper may add to the log, unknown to this rank, so no later one can inherit it.
  if (legacy_.length > 0 && legacy_.heir == 0 && answer.greeting.sender.life != sure_keeper_)
    legacy_.heir = answer.greeting.sender.life;
  sure_keeper_ = 0;
  if (std::exchange(keepers_length_, std::nullopt)) return Answer::behind;
  if (answer.greeting.verdict != wire::Verdict::accepted) {
    const std::uint64_t length = answer.greeting.session;
    if (length >= history_.length() || history_.digest(length) != answer.greeting.target_life)
      return Answer::refused;
    keepers_length_ = length;
    return Answer::behind;
  }
  for (Entry& entry : decode(answer.report, "the keeper's answer"))
    history_.apply(entries_.emplace_back(std::move(entry)));
  ended_view_ = std::max(ended_view_, answer.greeting.session);
  if (answer.greeting.is_retry != 0) return Answer::unsure;
  sure_keeper_ = answer.greeting.sender.life;
  return Answer::fine;
}

const ViewStart* Follower::take_new_view() {
  const Job* const known = job();
  if (known == nullptr || known->view().number <= taken_view_) return nullptr;
  if (known->view().places[self_.rank].life != self_.life) return nullptr;
  taken_view_ = known->view().number;
  return &known->view();
}

std::optional<bool> Follower::has_committed(std::uint64_t view, std::uint64_t number) const {
  if (job()->has_committed(view, number)) return true;
  if (job()->view().number != view || !job()->is_view_whole()) return false;
  return std::nullopt;
}

}  // namespace landfall::membership
