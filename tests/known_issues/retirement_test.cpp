// Whom the keeper retires.

#include <gmock/gmock.h>

#include "membership/arbiter.hpp"
#include "tests/known_issues/known_issue.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

TEST(Retirement, SparesTheLastPeerToRegainARankThatWasCutOff) {
  constexpr Rank size = 4;
  constexpr Rank cut_off = 0;
  std::vector<wire::Member> roster(size);
  for (Rank rank = 0; rank < size; ++rank) roster[rank] = {.life = 1 + rank, .rank = rank};
  const membership::Job job(roster);
  membership::Arbiter arbiter(job, true);

  // The cut heals just before the keeper's patience ends, and one peer notices just after.
  constexpr auto healed = 1400ms;
  constexpr auto noticed_by_the_last = 1800ms;
  std::vector<Rank> retired;
  for (auto time = 0ms; time < 5s && retired.empty(); time += 100ms) {
    const Clock::time_point now(1h + time);
    for (Rank rank = 0; rank < size; ++rank) {
      if (rank == cut_off && time < healed) continue;
      wire::ViewReport report;
      if (time < (rank == size - 1 ? noticed_by_the_last : healed))
        report.unreachable.push_back(cut_off);
      arbiter.take(roster[rank], report, now);
    }
    if (const auto entry = arbiter.decide(now, 0s)) {
      for (const wire::Member& member : entry->members) retired.push_back(member.rank);
    }
  }

  const KnownIssue issue("Actual: \\{ 3 \\}");
  EXPECT_THAT(retired, testing::Each(cut_off));
}

}  // namespace
}  // namespace landfall::test
