#include "cli/status/activity.hpp"

#include <algorithm>
#include <cmath>

#include "wire/handshake.hpp"

namespace landfall::cli::status {
namespace {

using wire::Activity;
using wire::LinkActivity;

template <typename Counts>
double growth(const Counts& before, const Counts& after, auto Counts::*count) {
  return static_cast<double>(static_cast<std::uint64_t>(after.*count) - before.*count);
}

void add_rank(Rank rank, const Reading& before, const Reading& after, JobLoad& job) {
  const auto of_rank = [&](auto count) { return growth(before.activity, after.activity, count); };
  const double samples = of_rank(&Activity::samples);
  const double seconds = of_rank(&Activity::time_us) / 1e6;
  job.seconds = std::max(job.seconds, seconds);
  job.ranks.push_back({.rank = rank,
                       .waiting = of_rank(&Activity::waiting) / samples,
                       .busy = of_rank(&Activity::busy) / samples,
                       .awake = of_rank(&Activity::awake) / samples,
                       .active = of_rank(&Activity::active) / samples,
                       .messages_per_second = of_rank(&Activity::messages) / seconds,
                       .pending_operations = after.activity.pending_operations,
                       // Four standard deviations, at the worst.
                       .noise = 2 / std::sqrt(samples),
                       .work = after.activity.work - before.activity.work});
  for (const LinkActivity& link : after.links) {
    const auto found = std::ranges::lower_bound(before.links, link.peer, {}, &LinkActivity::peer);
    const LinkActivity earlier =
        found != before.links.end() && found->peer == link.peer ? *found : LinkActivity{};
    const auto of_link = [&](auto count) { return growth(earlier, link, count); };
    if (link.peer >= job.size || link.peer == rank) continue;
    // An idle pair keeps its detour, although its link may have healed long ago.
    if (link.is_detour != 0 && of_link(&LinkActivity::bytes) > 0)
      job.detours.push_back({rank, link.peer, link.relay});
    job.links.push_back({.from = rank,
                         .to = link.peer,
                         .awaited = of_link(&LinkActivity::awaited) / samples,
                         .congested = std::min(of_link(&LinkActivity::congested) / samples, 1.0),
                         .bytes_per_second = of_link(&LinkActivity::bytes) / seconds,
                         .round_trip_s = link.round_trip_us / 1e6,
                         .retransmitted = of_link(&LinkActivity::retransmissions) /
                                          std::max(of_link(&LinkActivity::segments), 1.0)});
  }
}

bool are_comparable(const Activity& first, const Activity& last) {
  return last.incarnation == first.incarnation && last.samples > first.samples;
}

}  // namespace

bool covers_steps(const std::vector<Reading>& before, const std::vector<Reading>& after) {
  constexpr double least_changes = 6;
  constexpr double least_share = 0.125;
  int enough = 0;
  int too_few = 0;
  // A turn that is longer than the time so far shows as both of these.
  bool has_one_long_wait = false;
  bool has_no_wait = false;
  for (std::size_t rank = 0; rank < std::min(before.size(), after.size()); ++rank) {
    if (!are_comparable(before[rank].activity, after[rank].activity)) continue;
    const auto of_rank = [&](auto count) {
      return growth(before[rank].activity, after[rank].activity, count);
    };
    const double waiting = of_rank(&Activity::waiting) / of_rank(&Activity::samples);
    if (std::min(waiting, 1 - waiting) >= least_share)
      ++(of_rank(&Activity::changes) >= least_changes ? enough : too_few);
    has_one_long_wait |=
        waiting > 1 - least_share && of_rank(&Activity::messages) < least_changes / 2;
    has_no_wait |= waiting < least_share;
  }
  return enough >= too_few && (enough > 0 || !has_one_long_wait || !has_no_wait);
}

std::vector<Reading> read_activity(const std::vector<RankStatus>& answers) {
  std::vector<Reading> readings;
  for (const RankStatus& answer : answers) {
    Reading& reading =
        readings.emplace_back(Reading{.state = answer.state, .is_retired = answer.is_retired});
    if (answer.report.size() < sizeof(Activity)) continue;
    reading.activity = wire::load<Activity>(std::as_bytes(std::span(answer.report)));
    reading.links =
        wire::Letter{.report = answer.report.substr(sizeof(Activity))}.enclosed<LinkActivity>();
  }
  return readings;
}

JobLoad load_between(const std::vector<Reading>& before, const std::vector<Reading>& after) {
  JobLoad job{.size = static_cast<Rank>(std::min(before.size(), after.size()))};
  for (Rank rank = 0; rank < job.size; ++rank) {
    if (after[rank].state == RankStatus::State::silent && !after[rank].is_retired)
      job.silent_ranks.push_back(rank);
    if (are_comparable(before[rank].activity, after[rank].activity))
      add_rank(rank, before[rank], after[rank], job);
  }
  return job;
}

}  // namespace landfall::cli::status
