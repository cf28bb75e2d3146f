// To a process, its host's suspension is a jump of some clock other than the steady one.

#include <thread>

#include "os/elapsed_clock.hpp"
#include "tests/clocks/moved_clocks.hpp"
#include "tests/support/payload.hpp"
#include "tests/support/scenario.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

constexpr Tag held_tag = 1;
constexpr Tag later_tag = 2;
constexpr std::size_t size = 100;

class Suspension : public testing::TestWithParam<clockid_t> {
 protected:
  static void move_clock(std::chrono::seconds by) { test::move_clock(GetParam(), by); }
};

INSTANTIATE_TEST_SUITE_P(, Suspension, testing::Values(CLOCK_BOOTTIME, CLOCK_REALTIME),
                         [](const auto& info) {
                           return info.param == CLOCK_BOOTTIME ? "boot_clock" : "wall_clock";
                         });

TEST_P(Suspension, CostsAHealthyJobOnlyTime) {
  Scenario job({.ranks = 2});
  job.start([&](Node& node) {
    const Rank other = 1 - node.rank();
    for (const std::chrono::seconds jump : {2s, 60s, -3600s, 100'000'000s}) {
      if (node.rank() == 0) move_clock(jump);
      const Clock::time_point began = Clock::now();
      const auto received = receive(node, other, held_tag, 1 << 20);
      EXPECT_TRUE(send(node, other, held_tag, pattern(1 << 20)).wait().ok());
      EXPECT_TRUE(received.wait().ok());
      EXPECT_GE(received.wait().ready_at, began);
      EXPECT_LE(received.wait().ready_at, Clock::now());
    }
  });
}

/// Another thread finds each jump, as the health thread may while receives are being completed.
TEST_P(Suspension, DatesNoCompletionBeforeItsPost) {
  Scenario job({.ranks = 1});
  job.start([&](Node& node) {
    const std::jthread jumping([](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        move_clock(7s);
        os::ElapsedClock::look_for_gaps();
        std::this_thread::sleep_for(100us);
      }
    });
    for (int round = 0; round < 50; ++round) {
      const Clock::time_point began = Clock::now();
      std::vector<Transfer> transfers;
      for (int i = 0; i < 200; ++i) {
        transfers.push_back(receive(node, 0, held_tag, 0));
        transfers.push_back(send(node, 0, held_tag, {}));
      }
      for (const Transfer& transfer : transfers) {
        ASSERT_THAT(transfer.wait(), Succeeded());
        ASSERT_GE(transfer.wait().ready_at, began);
      }
    }
  });
}

}  // namespace
}  // namespace landfall::test
