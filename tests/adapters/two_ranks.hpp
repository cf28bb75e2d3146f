#pragma once

#include <gmock/gmock.h>
#include <sched.h>

#include <array>
#include <numeric>
#include <thread>
#include <vector>

#include "landfall/landfall.hpp"

namespace landfall::test {

inline constexpr Tag many = 50'000;

using Block = std::array<std::uint64_t, 32>;

inline Block block_for(Tag tag) {
  Block block;
  std::iota(block.begin(), block.end(), tag * block.size());
  return block;
}

inline bool in_background() { return sched_getscheduler(0) == SCHED_IDLE; }

inline std::vector<unsigned> this_threads_cores() { return Options().worker_cores(); }

/// Waits for up to a minute.
inline bool comes_true(const auto& condition) {
  const auto deadline = Clock::now() + std::chrono::minutes(1);
  for (; Clock::now() < deadline; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
    if (condition()) return true;
  }
  return false;
}

/// Both ranks run every test, each test on a channel of its own.
class TwoRanks : public testing::Test {
 public:
  static int run_all(int argc, char** argv, ReadyQueue& queue) {
    testing::InitGoogleMock(&argc, argv);
    const Node joined = Node::join(Options::from_environment(), queue);
    node = &joined;
    return RUN_ALL_TESTS();
  }

 protected:
  void TearDown() override { barrier(); }

  static void barrier() {
    const Completion done = block_on([](Callback callback) { node->barrier(std::move(callback)); });
    EXPECT_TRUE(done.ok()) << done.error.message;
  }

  static std::uint64_t pending_operations() {
    return block_on<Snapshot>([](auto callback) { node->inspect(std::move(callback)); })
        .pending_operations;
  }

  /// Call before anything is sent. Returns when both ranks have `many` receives pending, which a
  /// runtime's tasks may still be posting.
  static void expect_many_pending() {
    const auto deadline = Clock::now() + std::chrono::minutes(1);
    while (pending_operations() < many && Clock::now() < deadline)
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    EXPECT_GE(pending_operations(), many);
    barrier();
  }

  static inline const Node* node = nullptr;
  static inline ChannelId channels_used = 0;

  const Channel channel = node->channel(++channels_used);
  const Rank peer = 1 - node->rank();
  std::vector<Block> inbox{many};
  std::vector<Block> outbox{many};
  std::atomic<Tag> intact = 0;
};

}  // namespace landfall::test
