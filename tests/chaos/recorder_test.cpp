#include "chaos/workload/recorder.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "chaos/workload/payload.hpp"
#include "landfall/thread_pool.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::chaos {
namespace {

using namespace std::chrono_literals;

class Recording : public testing::Test {
 protected:
  test::TemporaryFolder folder;
  IncarnationFiles files{folder.path(), 0, 0};
  ThreadPool unused_worker{1, WorkerClass::normal};
  Recorder recorder{files, unused_worker, 0};
};

TEST_F(Recording, KeepsALateTurnButNotTheTimeOfASleepingWorker) {
  recorder.begin_turn(1);
  for (const Micros end_us = now_us() + second; now_us() < end_us;) std::this_thread::yield();
  recorder.begin_turn(2);
  const Micros asleep_us = read_log<Turn>(files.turns).back().end_us + 200 * millisecond;
  std::this_thread::sleep_for(3s);
  recorder.begin_turn(3);

  const auto turns = read_log<Turn>(files.turns);
  ASSERT_GE(turns.size(), 2);
  EXPECT_TRUE(turns.front().is_late());
  EXPECT_EQ(turns.front().recorded_us, 1);
  EXPECT_EQ(turns.back().recorded_us, 3);
  for (const Turn& turn : turns) EXPECT_FALSE(turn.start_us < asleep_us && asleep_us < turn.end_us);
}

TEST_F(Recording, ShowsThatATilesBufferFills) {
  std::vector<std::byte> stuck(1 << 20);
  std::vector<std::byte> moving(1 << 20);
  const std::array<Operation, 2> receives{
      {{.peers = only(1), .size = 1 << 20}, {.peers = only(2), .size = 1 << 20}}};
  poison(stuck);
  poison(moving);
  recorder.growth_watch().watch(receives[0], stuck);
  recorder.growth_watch().watch(receives[1], moving);
  moving[0] = std::byte{1};
  while (read_log<Growth>(files.growths).empty()) std::this_thread::sleep_for(10ms);
  for (const Operation& receive : receives) recorder.growth_watch().forget(receive);

  const auto growths = read_log<Growth>(files.growths);
  ASSERT_EQ(growths.size(), 1);
  EXPECT_EQ(growths[0].source, 2);
}

}  // namespace
}  // namespace landfall::chaos
