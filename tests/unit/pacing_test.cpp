#include "protocol/bulk/pacing.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace landfall::protocol::test {
namespace {

/// A sender with endless bytes, whose windows let it queue so much before a link.
class PacedLink : public testing::Test {
 protected:
  struct Figures {
    double use = 0;
    double queued_part = 0;  ///< Of the time.
  };

  Figures run_for(Duration length) {
    constexpr Duration sample_time = 1ms;
    constexpr double most_queued_bytes = 400'000;
    const double capacity = link_rate_ * 1e-3;
    const auto samples = length / sample_time;
    Figures sums;
    for (int i = 0; i < samples; ++i) {
      const double limit = pacing_.bytes_per_second();
      queued_bytes_ += limit > 0 ? limit * 1e-3 : 2 * capacity;
      const double bytes = std::min(queued_bytes_, capacity);
      queued_bytes_ = std::min(queued_bytes_ - bytes, most_queued_bytes);
      const auto wait = std::chrono::duration_cast<Duration>(queued_bytes_ / link_rate_ * 1s);
      pacing_.note_sample(static_cast<std::uint64_t>(bytes), wait + other_wait_,
                          now_ += sample_time);
      sums.use += bytes / capacity;
      sums.queued_part += queued_bytes_ > 64'000 ? 1 : 0;
    }
    const auto count = static_cast<double>(samples);
    return {sums.use / count, sums.queued_part / count};
  }

  Pacing pacing_;
  double link_rate_ = 1.25e9;
  Duration other_wait_{};
  double queued_bytes_ = 0;
  Time now_{};
};

TEST_F(PacedLink, IsNearlyFullAndSeldomHasAQueue) {
  run_for(200ms);
  const Figures figures = run_for(10s);
  EXPECT_GT(figures.use, 0.96);
  EXPECT_LT(figures.queued_part, 0.04);
}

TEST_F(PacedLink, HasAQueueForLittleOfAStreamsStart) {
  const Figures figures = run_for(200ms);
  EXPECT_GT(figures.use, 0.96);
  EXPECT_LT(figures.queued_part, 0.2);
}

TEST_F(PacedLink, IsNotSlowedByTheQueuesThatStallsLeave) {
  for (int stall = 0; stall < 50; ++stall) {
    link_rate_ /= 100;
    run_for(6ms);
    link_rate_ *= 100;
    run_for(40ms);
  }
  EXPECT_GT(run_for(40ms).use, 0.95);
}

TEST_F(PacedLink, IsFollowedAsItSlowsAndRecovers) {
  run_for(1s);
  link_rate_ /= 4;
  run_for(5s);
  EXPECT_LT(run_for(5s).queued_part, 0.25);
  link_rate_ *= 4;
  run_for(1s);
  EXPECT_GT(run_for(1s).use, 0.95);
}

TEST_F(PacedLink, GetsNoLimitFromShortBursts) {
  for (int burst = 0; burst < 100; ++burst) {
    ASSERT_GT(run_for(15ms).use, 0.97);
    pacing_.note_pause();
    now_ += 30ms;
    ASSERT_EQ(pacing_.bytes_per_second(), 0);
  }
}

TEST_F(PacedLink, IsNotStarvedByADelayThatNoCutCures) {
  other_wait_ = 500us;
  run_for(20s);
  EXPECT_GT(run_for(20s).use, 0.8);
}

}  // namespace
}  // namespace landfall::protocol::test
