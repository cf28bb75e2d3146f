#include "net/chain_watch.hpp"

#include <gtest/gtest.h>

#include "net/seat.hpp"

namespace landfall::net {
namespace {

using namespace std::chrono_literals;

class ChainWatchTest : public testing::Test {
 protected:
  /// Each time a message comes, and that core answers it with so many records.
  void answer(int times, unsigned core, int records = 1) {
    for (int time = 0; time < times; ++time) {
      now_ += 500us;
      watch_.note_delivery();
      for (int record = 0; record < records; ++record) watch_.note_post(core, now_);
    }
  }
  [[nodiscard]] std::optional<unsigned> core() const { return watch_.core(now_); }

  ChainWatch watch_;
  protocol::Time now_{1s};
};

TEST_F(ChainWatchTest, FindsAChainAndFollowsItToAnotherCore) {
  answer(100, 3);
  EXPECT_EQ(core(), 3);
  answer(10, 7);
  EXPECT_EQ(core(), 7);
}

TEST_F(ChainWatchTest, OverlooksTheOtherWorkersRarePosts) {
  answer(20, 3);
  for (unsigned other = 4; other < 40; ++other) {
    answer(1, other);
    EXPECT_EQ(core(), 3);
    answer(5, 3);
  }
}

TEST_F(ChainWatchTest, ForgetsAChainThatHasStopped) {
  answer(100, 3);
  now_ += 20ms;
  EXPECT_FALSE(core());
  answer(1, 3);
  EXPECT_FALSE(core());
}

TEST_F(ChainWatchTest, TakesNoSolverForAChain) {
  for (int step = 0; step < 100; ++step) {
    for (unsigned worker = 0; worker < 4; ++worker) answer(1, worker, 4);
    answer(4, 0);  // The sums between two exchanges.
    EXPECT_FALSE(core());
  }
}

TEST_F(ChainWatchTest, TakesNoWorkersThatAllAnswerForAChain) {
  for (unsigned task = 0; task < 100; ++task) {
    answer(2, task % 4);
    EXPECT_FALSE(core());
  }
}

TEST(Seats, LeaveTheChainsCoreUnlessMoversWouldHaveToShare) {
  const std::vector<unsigned> cores{0, 1, 2, 3, 4, 5};
  std::vector<unsigned> taken;
  for (unsigned mover = 0; mover < 4; ++mover)
    std::ranges::copy(part_of(cores, mover, 4, 1, 4), std::back_inserter(taken));
  EXPECT_EQ(taken, (std::vector<unsigned>{0, 2, 3, 5}));
  EXPECT_EQ(part_of(cores, 3, 5, 1, 4), std::vector<unsigned>{4});
}

}  // namespace
}  // namespace landfall::net
