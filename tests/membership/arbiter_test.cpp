// Whom the keeper blames for a cut, and when, if pauses have spread the ranks' reports of it.

#include "membership/arbiter.hpp"

#include <gmock/gmock.h>

namespace landfall::membership {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

/// From a rank's last sign of life to the verdict on it.
constexpr Clock::duration verdict = 7s;

/// The lowest `cut_off` ranks lose the rest at time 0.
struct Cut {
  Rank size = 0;
  Rank cut_off = 0;
  std::set<Rank> paused{};
  Clock::duration pause_begins{};
  Clock::duration pause_ends{};

  [[nodiscard]] wire::ViewReport report_of(Rank from, Clock::duration time) const {
    wire::ViewReport report{.peer_timeout_ms = 6000};
    for (Rank to = 0; to < size; ++to) {
      Clock::duration due = verdict;
      if (paused.contains(to) && pause_ends >= 0s)
        due += std::min<Clock::duration>(pause_begins, 0s);
      if (paused.contains(from) && pause_ends >= 0s && pause_begins <= verdict)
        due += pause_ends - std::max<Clock::duration>(pause_begins, 0s);
      if ((from < cut_off) != (to < cut_off) && time >= due) report.unreachable.push_back(to);
    }
    return report;
  }
};

struct Retirement {
  std::vector<Rank> ranks{};
  Clock::duration time{};
};

Retirement first_retirement(const Cut& cut) {
  Roster founders;
  for (Rank rank = 0; rank < cut.size; ++rank)
    founders.push_back({.life = 1 + rank, .rank = rank, .run = {1}});
  const Job job(founders);
  Arbiter arbiter(job);
  for (Clock::duration time = -30s; time < 30s; time += 100ms) {
    const Clock::time_point now = Clock::time_point(1h) + time;
    const bool is_pause = time >= cut.pause_begins && time < cut.pause_ends;
    for (const wire::Member& member : founders) {
      if (!is_pause || !cut.paused.contains(member.rank))
        arbiter.take(member, cut.report_of(member.rank, time), now);
    }
    if (const auto entry = arbiter.decide(now, {})) {
      Retirement retirement{.time = time};
      for (const wire::Member& member : entry->members) retirement.ranks.push_back(member.rank);
      return retirement;
    }
  }
  return {};
}

TEST(Blame, FallsOnceAReportHasStoodIfNoPauseIsRecent) {
  for (const Cut& cut : {Cut{5, 2}, Cut{5, 2, {2, 3}, -14s, -10s}}) {
    const Retirement retirement = first_retirement(cut);
    EXPECT_THAT(retirement.ranks, UnorderedElementsAre(0, 1));
    EXPECT_EQ(retirement.time, verdict + 1500ms);
  }
}

TEST(Blame, FallsOnTheSmallerSideWheneverTheLargerPauses) {
  for (const Clock::duration length : {1000ms, 1600ms, 3500ms, 4900ms}) {
    for (Clock::duration begins = -6s; begins < 10s; begins += 300ms) {
      SCOPED_TRACE(testing::Message() << length / 1ms << " ms from " << begins / 1ms << " ms");
      EXPECT_THAT(first_retirement({3, 1, {1}, begins, begins + length}).ranks, ElementsAre(0));
      const Retirement retirement = first_retirement({5, 2, {2, 3}, begins, begins + length});
      EXPECT_THAT(retirement.ranks, UnorderedElementsAre(0, 1));
      EXPECT_LE(retirement.time, verdict + length + 3200ms);
    }
  }
}

}  // namespace
}  // namespace landfall::membership
