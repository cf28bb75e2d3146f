#include "tests/membership/scale/crowd.hpp"

#include <algorithm>

#include "membership/arbiter.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using namespace membership;

Roster founders_at(const wire::Endpoint& endpoint, Rank size) {
  Roster founders;
  for (Rank rank = 0; rank < size; ++rank)
    founders.push_back({.life = rank + 1ULL, .rank = rank, .endpoint = endpoint, .run = {1}});
  return founders;
}

}  // namespace

Crowd::Crowd(Rank size, Fault fault, const wire::Endpoint& endpoint)
    : fault_(fault), job_(founders_at(endpoint, size)) {
  for (Rank rank = 0; rank < size; ++rank) {
    const bool is_hit = fault == Fault::silent_host ? rank == size - 1 : rank % 4 == 3;
    (is_hit ? victims_ : others_).insert(rank);
  }
}

bool Crowd::is_heard(Rank rank, Clock::time_point now) const {
  if (now < fault_at_ || !victims_.contains(rank)) return true;
  return fault_ == Fault::audible_quarter && points_[ranks_[rank].length].changes == 0;
}

bool Crowd::is_due(Rank rank, Clock::time_point now) const {
  const Played& played = ranks_[rank];
  return is_heard(rank, now) &&
         (now >= played.next_report || played.has_told_of_fault != has_noticed(now));
}

const Crowd::Point& Crowd::settled_at(Rank rank) const {
  return points_[std::min(ranks_[rank].word.settled, ranks_[rank].length)];
}

request::Report Crowd::report_of(Rank rank, Clock::time_point now) {
  Played& played = ranks_[rank];
  const Point& point = points_[played.length];
  played.has_told_of_fault = has_noticed(now);
  played.next_report = Clock::time_point::max();
  wire::ViewReport report{.changes = point.changes,
                          .view = point.view,
                          .is_over = has_noticed(now) && point.view == 1,
                          .is_ready = point.view == 0 || (point.view == 1 && point.changes > 0),
                          .peer_timeout_ms = 6000,
                          .keeper = played.keeper,
                          .term = played.word.term,
                          .answered_round = played.word.round};
  if (has_noticed(now) && point.changes == 0)
    report.unreachable = victims_.contains(rank) ? others_ : victims_;
  if (rank == 0 && settled_at(rank).commit < commit_) report.commit = {point.view, commit_};
  return {job_.founders()[rank], played.length, job_.transcript().digest(played.length),
          std::move(report)};
}

void Crowd::take(Rank rank, const Reply& reply, Clock::time_point now) {
  Played& played = ranks_[rank];
  if (std::holds_alternative<reply::News>(reply)) {
    if (played.next_report != Clock::time_point::max()) played.next_report = now;
    return;
  }
  const auto& update = std::get<reply::Update>(reply);
  const std::size_t end = points_[played.length].bytes + update.entries.size();
  const std::size_t unseen = end - std::min(end, points_.back().bytes);
  for (const Entry& entry :
       decode(std::string_view(update.entries).substr(update.entries.size() - unseen), "a reply")) {
    job_.record(entry);
    points_.push_back({points_.back().bytes + encode(entry).size(), job_.changes(),
                       job_.view().number, job_.checkpoint().value_or(Checkpoint{}).number});
  }
  while (points_[played.length].bytes < end) ++played.length;
  const bool has_changed = !update.entries.empty() || update.word.term != played.word.term ||
                           update.word.round != played.word.round;
  played.keeper = update.keeper;
  played.word = update.word;
  const bool waits = settled_at(rank).view < (has_noticed(now) ? 2 : 1);
  const Clock::duration period = waits ? sign_of_life_period(job_.size()) : report_period;
  played.next_report = now + (has_changed ? 0s : period);
}

bool Crowd::is_in_view(std::uint64_t number) const {
  return std::ranges::all_of(others_.ranks(),
                             [&](Rank rank) { return settled_at(rank).view >= number; });
}

}  // namespace landfall::test
