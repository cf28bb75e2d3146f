#include <gmock/gmock.h>

#include "cli/status/top_screen.hpp"

namespace landfall::cli::status {
namespace {

using testing::HasSubstr;

/// Eight ranks that all send to each other, at ease.
class Load : public testing::Test {
 protected:
  Load() {
    for (Rank rank = 0; rank < job.size; ++rank) {
      job.ranks.push_back({.rank = rank, .waiting = 0.6, .busy = 0.4, .messages_per_second = 9});
      for (Rank peer = 0; peer < job.size; ++peer) {
        if (peer != rank) job.links.push_back({rank, peer, 0.3, 0.002, 1e6});
      }
    }
  }

  void congest(auto is_chosen, double bytes_per_second = 1e6) {
    for (LinkLoad& link : job.links) {
      if (!is_chosen(link.from, link.to)) continue;
      link.congested = 0.9;
      link.bytes_per_second = bytes_per_second;
    }
  }

  /// All estimates are too high by half.
  void report_work() {
    job.seconds = 2;
    for (RankLoad& rank : job.ranks) rank.work = {2'000'000'000, 1'200'000'000, 800'000'000};
  }

  [[nodiscard]] std::string screen() const { return draw_top(job, find_slowness(job), 8); }

  JobLoad job{.size = 8};
};

constexpr const char* nothing_is_slow = "No rank or link is slower";

TEST_F(Load, ThatIsEvenBlamesNobodyHoweverHeavy) {
  EXPECT_THAT(screen(), HasSubstr(nothing_is_slow));
  congest([](Rank, Rank) { return true; });
  for (RankLoad& rank : job.ranks) rank.busy = 1;
  EXPECT_THAT(screen(), HasSubstr(nothing_is_slow));
}

TEST_F(Load, BlamesTheRankThatDoesNotWait) {
  job.ranks[3].waiting = 0.05;
  EXPECT_THAT(screen(), HasSubstr("Rank 3 is slow or has more work: it waits for others 5%"));
}

TEST_F(Load, SparesAHubWhoseTasksWaitOnlyForItsTransfers) {
  report_work();
  job.ranks[3].waiting = 0.05;
  job.ranks[3].work = {2'000'000'000, 1'500'000'000, 2'000'000'000, 1'000'000'000, 1'000'000'000};
  EXPECT_THAT(find_slowness(job).ranks, testing::IsEmpty());
  EXPECT_THAT(screen(), HasSubstr("Rank 3 keeps pace, but has more work"));
}

TEST_F(Load, AscribesNoMoreWorkToARankThatReportsAsMuchAsTheRest) {
  report_work();
  job.ranks[3].waiting = 0.05;
  EXPECT_THAT(screen(), HasSubstr("Rank 3 keeps pace, but spends time outside its tasks"));
}

TEST_F(Load, NamesTheRankWhoseTasksLagAndNotTheHub) {
  report_work();
  job.ranks[3].waiting = 0.05;
  job.ranks[5].work = {2'000'000'000, 900'000'000, 1'800'000'000, 1'200'000'000};
  const Json top = top_as_json(job, find_slowness(job), 8);
  ASSERT_EQ(top["slow_ranks"].size(), 1);
  EXPECT_DOUBLE_EQ(top["slow_ranks"][0]["slowdown"], 3);
  EXPECT_EQ(top["busy_ranks"][0]["rank"], 3);
  EXPECT_THAT(screen(), HasSubstr("Rank 5 is slow: its tasks take 3.0 times as long"));
}

TEST_F(Load, BlamesARankWhoseDelayHasReachedOnlyItsNeighbours) {
  for (RankLoad& rank : job.ranks) rank.waiting = rank.rank < 2 ? 0.5 : 0.05;
  for (LinkLoad& link : job.links) link.awaited = link.from < 2 && link.to == 3 ? 0.5 : 0.02;
  EXPECT_THAT(
      screen(),
      HasSubstr("Rank 3 is slow or has more work: it waits for others 5% of the time, against "
                "50% for ranks that wait for it"));
  EXPECT_EQ(find_slowness(job).ranks.size(), 1);
}

TEST_F(Load, SparesRanksThatCollectorsWaitForAlike) {
  for (RankLoad& rank : job.ranks) rank.waiting = rank.rank < 2 ? 1 : 0.05;
  for (LinkLoad& link : job.links) link.awaited = link.from < 2 && link.to >= 2 ? 0.9 : 0;
  EXPECT_THAT(screen(), HasSubstr(nothing_is_slow));
}

TEST_F(Load, SparesARankWhoseFewSamplesProveNothing) {
  job.ranks[3].waiting = 0.25;
  job.ranks[3].noise = 0.4;
  EXPECT_THAT(screen(), HasSubstr(nothing_is_slow));
}

TEST_F(Load, BlamesTheRankWithoutAFreeWorker) {
  job.ranks[3].busy = 1;
  EXPECT_THAT(screen(), HasSubstr("Rank 3 is slow or has more work: it has no free worker"));
}

TEST_F(Load, BlamesTheRankWhoseWorkersNeverSleep) {
  job.ranks[3].awake = 1;
  EXPECT_THAT(screen(), HasSubstr("Rank 3 is slow or has more work: its workers are awake"));
}

TEST_F(Load, BlamesALongRoundTripButNotADelayedAcknowledgement) {
  job.links[0].round_trip_s = 0.045;
  EXPECT_THAT(screen(), HasSubstr(nothing_is_slow));
  job.links[0].round_trip_s = 0.2;
  EXPECT_THAT(screen(), HasSubstr("between ranks 0 and 1 is slow"));
}

TEST_F(Load, SparesARankThatNobodyWaitsFor) {
  job.ranks[3].waiting = 0;
  std::erase_if(job.links, [](const LinkLoad& link) { return link.to == 3; });
  EXPECT_THAT(screen(), HasSubstr(nothing_is_slow));
}

TEST_F(Load, BlamesALinkOnceAndNotItsEnds) {
  congest([](Rank from, Rank to) { return std::min(from, to) == 3 && std::max(from, to) == 4; });
  job.ranks[3].waiting = 0;
  const Json top = top_as_json(job, find_slowness(job), 8);
  EXPECT_EQ(top["slow_ranks"], Json::array());
  EXPECT_EQ(top["slow_links"].size(), 1);
  EXPECT_THAT(screen(), HasSubstr("The link between ranks 3 and 4 is slow"));
}

TEST_F(Load, TellsASlowInterfaceFromAFullOne) {
  congest([](Rank, Rank to) { return to == 0; });
  EXPECT_EQ(find_slowness(job).links.size(), 7);
  congest([](Rank, Rank to) { return to == 0; }, 5e6);
  EXPECT_THAT(screen(), HasSubstr(nothing_is_slow));
}

TEST(Readings, MustBeAFewStepsApartIfRanksWait) {
  const auto covers = [](std::uint64_t waiting, std::uint64_t changes) {
    return covers_steps({{}},
                        {{.activity = {.samples = 200, .waiting = waiting, .changes = changes}}});
  };
  EXPECT_FALSE(covers(100, 2));
  EXPECT_TRUE(covers(100, 40));
  EXPECT_TRUE(covers(0, 0));
  EXPECT_TRUE(covers(200, 0));
}

TEST(Readings, WithinOneRanksTurnCoverNoStep) {
  EXPECT_FALSE(covers_steps(
      {{}, {}}, {{.activity = {.samples = 200, .waiting = 200}}, {.activity = {.samples = 200}}}));
}

TEST(Readings, OfTwoProcessesAreNotSubtracted) {
  const auto reading = [](std::uint64_t incarnation, std::uint64_t samples) {
    return std::vector<Reading>{
        {RankStatus::State::running, {.incarnation = incarnation, .samples = samples}}};
  };
  EXPECT_THAT(load_between(reading(1, 5), reading(2, 9)).ranks, testing::IsEmpty());
}

}  // namespace
}  // namespace landfall::cli::status
